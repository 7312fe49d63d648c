package peers

import (
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/wan"
)

// blockStore is a chain client that keeps every block. A node that starts again reads all those that it has
// missed, and the client's own cache is too small for many that are each at another height.
type blockStore struct {
	chain.Source
	// after has the block that follows each cursor. Its key is that block's Prev.
	after sync.Map
}

// Next takes a block from the store only if that was final when it was stored, and so cannot have been replaced.
func (s *blockStore) Next(after chain.Cursor, deliver func(*chain.Block)) {
	if b, stored := s.after.Load(after.Hash); stored {
		deliver(b.(*chain.Block))
		return
	}
	if s.Tip().Height-after.Height <= chain.FinalDepth {
		s.Source.Next(after, deliver)
		return
	}
	s.Source.Next(after, func(b *chain.Block) {
		s.after.LoadOrStore(b.Prev, b)
		deliver(b)
	})
}

// blockSpread is the time over which a new block reaches the peers of a process. Real phones poll at their own times, and
// thousands that read it at once would hold up each other's payments.
const blockSpread = time.Second

// polled is the chain client of a peer that hears of each new block some time after its process does.
type polled struct {
	chain.Source
	peer *peer
}

func (s polled) Next(after chain.Cursor, deliver func(*chain.Block)) {
	p := s.peer
	if p.now() == 0 || after.Height < s.Tip().Height {
		s.Source.Next(after, deliver)
		return
	}
	s.Source.Next(after, func(b *chain.Block) {
		wan.After(blockSpread*time.Duration(p.place)/time.Duration(len(p.plan.Peers)), func() { deliver(b) })
	})
}

// subscription is one run of a node's use of the chain client. The client holds each request until the next
// block, and would so keep a node that has stopped in memory.
type subscription struct {
	chain.Source
	requests atomic.Uint64
	// waiting has the callback of each request, by its number.
	waiting sync.Map
}

func (s *subscription) Next(after chain.Cursor, deliver func(*chain.Block)) {
	if after.Height < s.Tip().Height {
		s.Source.Next(after, deliver)
		return
	}
	n := s.requests.Add(1)
	s.waiting.Store(n, deliver)
	s.Source.Next(after, func(b *chain.Block) {
		if waiter, wanted := s.waiting.LoadAndDelete(n); wanted {
			waiter.(func(*chain.Block))(b)
		}
	})
}

func (s *subscription) cancel() { s.waiting.Clear() }
