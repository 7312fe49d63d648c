package shard

import (
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/op"
)

// swapIns is the service that splices deposits into the node's largest open channel.
type swapIns struct{ *host }

func (s swapIns) offered(m *letters.SwapIn) {
	var largest *entry
	for e := range s.table.All() {
		if e.Status() == op.ChannelOpen && e.Splices && !e.Opening.SeemsUnpaid() && (largest == nil || e.Funding.Capacity > largest.Funding.Capacity) {
			largest = e
		}
	}
	if largest != nil && !s.trust.Halted {
		s.table.Touch(largest)
		largest.Splicer.SwapIn(m)
	}
}
