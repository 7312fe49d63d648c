package shard

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
)

// feeUpdatesPerBlock paces the idle channels of a shard that follow a fee spike.
const feeUpdatesPerBlock = 64

func (s *shard) block(b *chain.Block) {
	s.checkReorg(b)
	s.shared.Pass(b.Height, s.blocks.News(b))
	changed := s.shared.Txs.Connect(b)
	feeUpdates := 0
	for e := range warmed(s.table.Concerned(b, s.shared.Estimate())) {
		if e.Block(b) {
			changed = true
			s.table.Touch(e)
		} else if feeUpdates < feeUpdatesPerBlock && e.FeeIsStale() {
			feeUpdates++
			s.table.Touch(e)
		}
	}
	if s.Skipped != nil {
		for e := range s.table.All() {
			if !e.isActive {
				s.Skipped(e.Channel, b)
			}
		}
	}
	s.table.RetireIdle()
	changed = s.makeRoom() || changed
	s.sweep()
	changed = s.services.Block(b) || changed
	s.htlcSwitch.Block(b.Height)
	s.blocks.Done(b, changed)
}

func (s *shard) sweep() {
	s.shared.Txs.Sweep(func(keep func(chainhash.Hash)) {
		for _, e := range s.table.Active() {
			e.Splicer.Watching(keep)
		}
	})
}
