package shard

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/ln"
)

// closeCosts is the service that tells a hub's wallet what it would cost to close the shard's channels all at once.
type closeCosts struct{ *host }

func (s closeCosts) block(b *chain.Block) (changed bool) {
	if !s.Coordinator || !s.KeepsReserve || format.Active() < 8 || b.Height < s.blocks.Tip() {
		return false
	}
	sum := s.sum()
	if sum > 0 {
		s.tell(&letters.CloseCost{Amount: sum, Slots: s.slots.Mine(), Height: b.Height})
	}
	return sum > 0
}

func (s closeCosts) sum() (sum ln.Sat) {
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
