package channels

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A light phone's blocks hold only what it asks for. This file says what its shard asks for.

// Watch is the shard's blockcursor.Watch. A light phone evicts no channel, so all are in memory.
func (s *Service) Watch(f *chain.Filter, b *chain.Block) {
	for _, e := range s.host.Loaded() {
		channel.Watch(e.Channel, f)
	}
	if x := s.lost.search; x != nil && x.Behind == nil {
		s.lost.watch(f, b)
	}
	watchCloses(f, b)
}

// watchCloses follows a close within its block, which may also hold HTLC transactions and their spends.
func watchCloses(f *chain.Filter, b *chain.Block) {
	if b == nil {
		return
	}
	for _, tx := range b.Txs {
		if _, commitment := bolt3.ObscuredNumber(tx.MsgTx); commitment || slices.ContainsFunc(tx.TxIn, stray.SpendsHTLC) {
			f.AddParent(tx.ID)
		}
	}
}

// watch is the search's blockcursor.Watch.
func (s *lostChannels) watch(f *chain.Filter, b *chain.Block) {
	x := s.search
	for payout := range s.pool() {
		f.AddScript(payout.Output())
	}
	for _, d := range x.leads.byPeer {
		f.AddScript(d.Payout.Output())
		for _, lost := range d.Lost {
			if lost.marks == nil {
				lost.marks = lost.Backup.Marks(s.deriving(), lost.Keys, len(d.Lost))
			}
			for _, script := range lost.marks {
				f.AddScript(script)
			}
		}
	}
	for _, u := range x.Unexplained {
		f.AddWitnessed(u.Output)
	}
	x.strays.Watch(f)
	watchCloses(f, b)
}

// searchAgain follows a new lead. A full node's index has every commitment in the chain, but a light phone's has
// only those that it knew how to ask for.
func (s *lostChannels) searchAgain() {
	if x := s.search; chain.IsLight(s.Chain) && x.From <= s.Blocks.Height() {
		x.Behind = &blockcursor.Place{Cursor: chain.Cursor{Height: x.From - 1}}
		x.save(s.Env)
		s.rescan()
	}
}
