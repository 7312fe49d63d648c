package shard

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
)

// closeCosts is the service that tells a hub's wallet what it would cost to close the shard's channels all at once.
type closeCosts struct{ *host }

func (s closeCosts) block(b *chain.Block) (changed bool) {
	if !s.Coordinator || !s.KeepsReserve || b.Height < s.blocks.Tip() {
		return false
	}
	m := &letters.CloseCost{Amount: s.sum(), Slots: s.slots.Mine(), Height: b.Height}
	for _, e := range s.table.Active() {
		m.Timeouts += channel.ToTimeOut(e.Channel)
	}
	changed = m.Amount+m.Timeouts > 0
	if changed {
		s.tell(m)
	}
	return changed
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
