package electrum

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
)

// A hub can flood every script by which its spend could be found, but it cannot take the spend out of its block. So when no list is left
// to sift, a session reads whole blocks by position, the newest first. That is megabytes for each.

const (
	// scanBatch is the most requests between two looks for news.
	scanBatch = 256
	// maxBlockTxs is how many of the smallest transactions fill a block.
	maxBlockTxs = blockchain.MaxBlockBaseSize / 60
)

// blockScan is a session's progress in one block.
type blockScan struct {
	block chain.Cursor
	root  chainhash.Hash
	// sought has the spender of each output, or zero while there is none.
	sought map[wire.OutPoint]chainhash.Hash
	ids    []chainhash.Hash
	// listed says that ids has them all, and read counts those that have been downloaded.
	listed bool
	read   int
	// partial says that the server has left one out. The rest may still have the spend.
	partial bool
}

// untraceable reports whether an output may have a spend that is in none of the server's lists. The hub's server could say so at no
// cost, and one that meters us gives blocks more slowly than they come, while it delays all else.
func (s *session) untraceable(at wire.OutPoint, script scriptHash, marks [][]byte) bool {
	// From a server that gives an empty list in place of a long one, a mark's empty history shows nothing.
	refused := func(mark []byte) bool {
		return s.understates(script) || s.listAside(listID{"get_history", hashScript(mark)}) == nil
	}
	return s.server.Independent && !s.server.meters && s.lacksHistory(script) && slices.ContainsFunc(marks, refused) &&
		!slices.ContainsFunc(s.unspentIn(script), func(e entry) bool { return e.ID.hash == at.Hash && e.Index == at.Index })
}

// scan looks for the spends of the last pass's untraceable outputs, until there is news or the time is up.
func (s *session) scan(until time.Time) error {
	sought, err := s.existing(slices.Collect(maps.Keys(s.untraced)))
	clear(s.untraced)
	for err == nil && len(sought) > 0 && len(s.news) == 0 && time.Now().Before(until) {
		if s.scanning == nil {
			if s.scanning, err = s.nextScan(sought); s.scanning == nil {
				break
			}
		}
		b := s.scanning
		switch err = s.advance(b); {
		case err != nil && s.ctx.Err() == nil:
			s.currentAside().unscannable[b.block.Height], s.scanning, err = true, nil, nil
		case err == nil && b.listed && b.read == len(b.ids):
			s.currentAside().unscannable[b.block.Height], s.scanning = b.partial, nil
			if s.client.scans.add(b) {
				s.news.Ring()
			}
		}
	}
	s.server.meters = s.server.meters || errors.Is(err, errThrottled)
	return err
}

// existing leaves out the outputs of transactions that the server does not know, such as a splice's other candidates.
func (s *session) existing(outputs []wire.OutPoint) ([]wire.OutPoint, error) {
	known := s.currentAside().known
	for _, at := range outputs {
		if _, asked := known[at.Hash]; !asked {
			txs, err := s.fetch(at.Hash)
			if err != nil {
				return nil, err
			}
			known[at.Hash] = txs[at.Hash] != nil || s.withholds(at.Hash)
		}
	}
	return slices.DeleteFunc(outputs, func(at wire.OutPoint) bool { return !known[at.Hash] }), nil
}

// nextScan returns nil if no block is left that may have a spend.
func (s *session) nextScan(outputs []wire.OutPoint) (*blockScan, error) {
	tip := min(s.client.Tip().Height, s.announced().Height)
	for height := tip; height > max(0, tip-chain.RecheckDepth); height-- {
		best, err := s.reach(height)
		if err != nil {
			return nil, err
		}
		if sought := s.client.scans.sought(outputs, best, height); len(sought) > 0 && best.spans(height) && !s.currentAside().unscannable[height] {
			s.client.log.Info("reading a whole block, since a flood may hide a channel's close", "server", s.server.Addr, "height", height)
			return &blockScan{block: best.cursor(height), root: best.at(height).MerkleRoot, sought: sought}, nil
		}
	}
	return nil, nil
}

var errPartialBlock = errors.New("it does not give the whole block")

func (s *session) advance(b *blockScan) error {
	if !b.listed {
		return s.listMore(b)
	}
	some := b.ids[b.read:min(len(b.ids), b.read+scanBatch)]
	txs, err := s.download(nil, some...)
	if err != nil {
		return err
	}
	for _, id := range some {
		// Inner nodes of the tree have the same root, and may pose as transactions, but not as a coinbase.
		if txs[id] == nil || id == b.ids[0] && !blockchain.IsCoinBaseTx(txs[id]) {
			b.partial = true
			continue
		}
		for _, in := range txs[id].TxIn {
			if _, sought := b.sought[in.PreviousOutPoint]; sought {
				b.sought[in.PreviousOutPoint] = id
			}
		}
	}
	b.read += len(some)
	return nil
}

// listMore asks for the next ids. No call gives their number, so the Merkle root shows when they are all there.
func (s *session) listMore(b *blockScan) error {
	ids := make([]positioned, min(scanBatch, max(1, len(b.ids))))
	requests := make([]*request, len(ids))
	for i := range ids {
		requests[i] = newRequest(&ids[i], "blockchain.transaction.id_from_pos", b.block.Height, len(b.ids)+i, false)
	}
	if err := s.batch(requests...); err != nil {
		return err
	}
	end := slices.IndexFunc(requests, func(r *request) bool { return r.refusal != nil })
	if end >= 0 {
		ids = ids[:end]
	}
	for _, id := range ids {
		b.ids = append(b.ids, id.hash)
	}
	if b.listed = consensus.MerkleRoot(b.ids) == b.root; !b.listed && (end >= 0 || len(b.ids) > maxBlockTxs) {
		return errPartialBlock
	}
	return nil
}
