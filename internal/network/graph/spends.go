package graph

import (
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

const (
	// spentDepth is how long a channel is still routed through after its funding is spent, in case that was a splice.
	spentDepth = 72
	// checkBatch is how many fundings one call to the chain server asks about.
	checkBatch = 1000
	pruneEvery = 10 * time.Minute
)

// provenance says how long ago a channel's funding may last have been seen unspent.
type provenance uint8

const (
	fromNetwork provenance = iota
	fromFile
)

// watchChain finds the spends of fundings in each new block. A channel may have been spent in a block that
// passed before it was added, so each is also looked up once, afterwards.
func (g *Graph) watchChain() {
	for g.cfg.Blocks.Tip() == (chain.Cursor{}) {
		if !sleep(g.ctx, time.Second) {
			return
		}
	}
	at, blocks := g.cfg.Blocks.Tip(), make(chan *chain.Block, 1)
	deliver := func(b *chain.Block) { blocks <- b }
	g.cfg.Blocks.Next(at, deliver)
	check, prune := time.Tick(time.Second), time.Tick(pruneEvery)
	for {
		select {
		case <-g.ctx.Done():
			return
		case b := <-blocks:
			if b.Height <= at.Height {
				g.store.Undo(b.Height)
			}
			g.store.Connect(b)
			at = b.Cursor
			g.cfg.Blocks.Next(at, deliver)
		case <-check:
			g.checkFundings(at.Height)
		case <-prune:
			g.store.Prune()
		}
	}
}

func (g *Graph) checkFundings(height int32) {
	ids, fundings := g.store.Unchecked(height)
	if len(ids) == 0 {
		return
	}
	outputs, err := g.cfg.Index.Outputs(g.ctx, fundings)
	if err != nil {
		g.counts.failedLookups.Add(1)
		return
	}
	for i, id := range ids {
		g.store.Checked(id, outputs[i].Unspent, height)
	}
}

// Unchecked returns some of the channels that have not been looked up since they were added, among those funded by a height.
func (s *store) Unchecked(height int32) (ids []ln.ShortID, fundings []wire.OutPoint) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id := range s.unchecked {
		if id.Height() <= height {
			ids, fundings = append(ids, id), append(fundings, s.channels[id].funding)
		}
		if len(ids) == checkBatch {
			break
		}
	}
	return ids, fundings
}

// Checked takes the chain's word on a funding, as of a height or later. The spend of one that was verified just now is recent,
// and may be a splice. A channel from the file may have closed long ago, and goes at once.
func (s *store) Checked(id ln.ShortID, unspent bool, height int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	provenance := s.unchecked[id]
	delete(s.unchecked, id)
	if unspent {
		if c := s.channels[id]; c != nil && c.spentAt != 0 && c.spentAt <= height { // A reorg has undone what the file says.
			s.unspend(c)
			s.closed = recentIDs{}
		}
		return
	}
	s.closed.add(id)
	if provenance == fromNetwork {
		s.spend(id, height, newOrigin())
	} else if c := s.channels[id]; c != nil && c.spentAt == 0 {
		s.remove(c)
	}
}

// Connect notes a block's spends, and removes the channels whose spends it buries.
func (s *store) Connect(b *chain.Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, tx := range b.Txs {
		for _, in := range tx.TxIn {
			if c := s.byFunding[in.PreviousOutPoint]; c != nil {
				s.unspend(c) // The chain overrules the file.
				s.spend(c.id, b.Height, newOrigin())
			}
		}
	}
	s.removeIf(func(c *channel) bool { return c.spentAt != 0 && b.Height-c.spentAt >= spentDepth })
}

// spend has the file and the other machines told too, since the chain server cannot say when an output was spent.
func (s *store) spend(id ln.ShortID, height int32, from origin) {
	if c := s.channels[id]; c != nil && c.spentAt == 0 {
		c.spentAt, c.spend.origin = height, from
		s.closed.add(id)
		s.sequence.set(&c.spend, []byte{})
		s.sequence.publish(&c.spend)
	}
}

func (s *store) unspend(c *channel) {
	c.spentAt = 0
	s.forget(&c.spend)
}

// Undo takes back the blocks from a height on.
func (s *store) Undo(height int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = recentIDs{}
	for _, c := range s.channels {
		if c.spentAt >= height {
			s.unspend(c)
		}
	}
	s.removeIf(func(c *channel) bool { return c.id.Height() >= height })
}
