package electrum

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

const (
	// incomingPatience is how long Incoming waits for transactions that it has yet to download.
	incomingPatience = 250 * time.Millisecond
	// maxIncoming bounds the unconfirmed transactions that are looked at.
	maxIncoming = 32
)

var _ chain.MempoolIndex = (*Client)(nil)

// Incoming implements chain.MempoolIndex for scripts that a reader watches, by the word of the first independent server.
func (c *Client) Incoming(ctx context.Context, scripts [][]byte) (found []chain.Incoming) {
	s, waiting := c.firstIndependent()
	ours, ids := map[string]bool{}, map[chainhash.Hash]bool{}
	for _, script := range scripts {
		ours[string(script)] = true
		for _, id := range waiting[hashScript(script)] {
			if len(ids) < maxIncoming {
				ids[id] = true
			}
		}
	}
	if len(ids) > 0 {
		s.prefetch(ctx, slices.Collect(maps.Keys(ids)))
	}
	for id := range ids {
		tx := s.server.txs.get(id)
		if tx == nil {
			continue
		}
		for n, out := range tx.TxOut {
			if amount := ln.Sat(out.Value); ours[string(out.PkScript)] && amount > 0 && amount <= ln.MaxMoney {
				found = append(found, chain.Incoming{OutPoint: wire.OutPoint{Hash: id, Index: uint32(n)}, Script: out.PkScript, Amount: amount})
			}
		}
	}
	return found
}

func (c *Client) firstIndependent() (*session, map[scriptHash][]chainhash.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, one := range c.servers {
		if one.Independent && one.findings != nil {
			return one.session, one.findings.waiting
		}
	}
	return nil, nil
}

// prefetch brings transactions into the server's cache, and goes on doing so after its caller has stopped waiting.
func (s *session) prefetch(ctx context.Context, ids []chainhash.Hash) {
	select {
	case <-s.prefetching.DoChan("", func() (any, error) { return s.fetch(ids...) }):
	case <-ctx.Done():
	case <-time.After(incomingPatience):
	}
}

// listWaiting returns the unconfirmed transactions of each subscribed script that has any.
func (s *searcher) listWaiting() map[scriptHash][]chainhash.Hash {
	waiting := map[scriptHash][]chainhash.Hash{}
	for script, h := range s.histories {
		if ids := unconfirmed(h.entries); ids != nil {
			waiting[script] = ids
		}
	}
	return waiting
}
