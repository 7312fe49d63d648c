package shard

import (
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/wallet"
)

// closeCosts is the service that tells a hub's wallet what it would cost to close the shard's channels all at once.
type closeCosts struct {
	*host
	told    ln.Sat
	toldAt  int32
	toldFor slot.Set
}

// block tells of a new peak at once, and of a lower sum before the wallet forgets the last.
func (s *closeCosts) block(b *chain.Block) (changed bool) {
	if !s.Coordinator || !s.KeepsReserve || format.Active() < 8 || b.Height < s.blocks.Tip() {
		return false
	}
	if mine := s.slots.Mine(); !slices.Equal(mine, s.toldFor) {
		s.told, s.toldFor = 0, mine
	}
	if sum := s.sum(); sum > s.told || sum > 0 && b.Height >= s.toldAt+wallet.CloseCostLasts/2 {
		s.told, s.toldAt = sum, b.Height
		s.tell(&letters.CloseCost{Amount: sum, Slots: s.toldFor})
		return true
	}
	return false
}

func (s *closeCosts) sum() (sum ln.Sat) {
	for _, e := range s.table.Active() {
		if !s.Named.Routes(e.Peer) {
			sum += channel.ToClose(e.Channel)
		}
	}
	for _, id := range s.Named.Routing() {
		if r := s.peers[id]; r != nil {
			for _, e := range r.channels {
				sum += channel.ToClose(e.Channel)
			}
		}
	}
	return sum
}
