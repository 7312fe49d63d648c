package electrum

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// A coinbase proves what its block's transactions have paid. Spread over a full block, that is no less than it cost to get in.
// So where blocks are costly to forge, they bound what a server can say of the market. See journal/bidding-on-credit.md.

const (
	// paidBlocks is how many are read, since one may be empty, and a miner can pay itself any fee.
	paidBlocks = 3
	// maxOverPaid is how far an estimate may run ahead of the dearest of them.
	maxOverPaid = 4
)

// isChecked reports whether the server's estimates count, and can be checked.
func (s *session) isChecked() bool {
	return s.server.Independent && s.client.lookout.Floating && s.client.network.Costly()
}

// readQuote returns the server's estimate, within what its last blocks have paid. If it does not show that, only a modest one counts.
func (s *session) readQuote(height int32) (quote, error) {
	rate, err := s.readEstimate()
	q := quote{rate: rate, height: height}
	if err != nil || rate == 0 || !s.isChecked() || rate <= chain.UnsecondedRate && !s.client.mayBeAlone(s.server, height) {
		return q, err
	}
	paid, err := s.readPaid(height)
	if err != nil && s.ctx.Err() == nil { // It may have been between two blocks.
		paid, err = s.readPaid(height)
	}
	if err != nil {
		s.client.log.Info("Electrum server does not show the fees of its last blocks", "server", s.server.Addr, "error", err)
		return quote{rate: min(rate, chain.UnsecondedRate), height: height, unproved: true}, context.Cause(s.ctx)
	}
	q.rate, q.paid = min(rate, max(chain.UnsecondedRate, maxOverPaid*slices.Max(paid))), slices.Min(paid)
	return q, nil
}

// mayBeAlone reports whether other independent servers are listed, and none of them has just given an estimate.
func (c *Client) mayBeAlone(one *server, height int32) (alone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range c.servers {
		if other == one || !other.Independent {
			continue
		}
		if f := other.findings; f != nil && f.quote.rate != 0 && f.upTo.Height+1 >= height {
			return false
		}
		alone = true
	}
	return alone
}

// readPaid returns the mean rates of the last blocks up to a height, as if each were full.
func (s *session) readPaid(height int32) ([]ln.FeeRate, error) {
	best, paid := s.client.headers(), map[chain.Cursor]ln.FeeRate{}
	var unread []int32
	for at := height; at > height-paidBlocks; at-- {
		if !best.spans(at) {
			return nil, errors.New("there is no header for them")
		}
		if rate, read := s.server.paid[best.cursor(at)]; read {
			paid[best.cursor(at)] = rate
		} else {
			unread = append(unread, at)
		}
	}
	coinbases, err := s.readCoinbases(best, unread...)
	if err != nil {
		return nil, err
	}
	for i, at := range unread {
		paid[best.cursor(at)] = chain.MeanRate(coinbases[i], blockchain.CalcBlockSubsidy(at, s.client.network.Params), blockchain.MaxBlockWeight)
	}
	s.server.paid = paid
	return slices.Collect(maps.Values(paid)), nil
}

// readCoinbases downloads those of some blocks, and proves that each is in its block and names its height.
func (s *session) readCoinbases(in *headers, heights ...int32) ([]*wire.MsgTx, error) {
	proofs, requests := make([]coinbaseProof, len(heights)), make([]*request, len(heights))
	for i, height := range heights {
		requests[i] = newRequest(&proofs[i], "blockchain.transaction.id_from_pos", height, 0, true)
	}
	if err := s.demand(requests...); err != nil {
		return nil, err
	}
	ids := make([]chainhash.Hash, len(heights))
	for i, height := range heights {
		ids[i] = proofs[i].id()
		if err := (proof{Branch: proofs[i].Branch}).check(ids[i], in.at(height).MerkleRoot); err != nil {
			return nil, err
		}
	}
	txs, err := s.download(nil, ids...)
	if err != nil {
		return nil, err
	}
	coinbases := make([]*wire.MsgTx, len(heights))
	for i, height := range heights {
		if coinbases[i] = txs[ids[i]]; coinbases[i] == nil {
			return nil, fmt.Errorf("it does not give the coinbase of block %d", height)
		}
		if err := s.client.network.CheckHeight(coinbases[i], height); err != nil {
			return nil, err
		}
	}
	return coinbases, nil
}
