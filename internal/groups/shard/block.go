package shard

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel"
)

func (s *shard) block(b *chain.Block) {
	s.checkReorg(b)
	s.shared.Pass(b.Height, s.blocks.News(b))
	changed := s.shared.Txs.Connect(b)
	s.pager.loadConcerned(b)
	for e := range warmed(s.table.Concerned(b, s.shared.Estimate())) {
		if e.Block(b) {
			changed = true
			s.table.Touch(e)
		}
	}
	if s.Skipped != nil {
		s.showSkipped(b)
	}
	renewals{&s.host}.block()
	s.table.RetireIdle()
	changed = s.makeRoom() || changed
	s.sweep()
	changed = s.services.Block(b) || changed
	s.htlcSwitch.Block(b.Height)
	s.blocks.Done(b, changed)
}

// showSkipped finds the evicted channels by their own rows, so that it also covers one that every index has lost.
func (s *host) showSkipped(b *chain.Block) {
	for e := range s.table.All() {
		if !e.isActive {
			s.Skipped(e.Channel, b)
		}
	}
	for _, alias := range channel.Aliases(s.env) {
		if s.table.Loaded(alias) == nil {
			s.Skipped(s.pager.decode(alias), b)
		}
	}
}

func (s *shard) sweep() {
	s.shared.Txs.Sweep(func(keep func(chainhash.Hash)) {
		for _, e := range s.table.Active() {
			e.Splicer.Watching(keep)
		}
	})
}
