package shard

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/letters"
)

// swapIns is the service that splices deposits into the node's largest open channel. If there is no channel, it has
// them open one to the hub of the policy for receiving.
type swapIns struct {
	*host
	policy func() *op.Receiving
	// homeless is an offer that found no channel, and waits for a policy or for its hub to connect.
	homeless *letters.SwapIn
	// told is the reason that the control group has for the last offer.
	told string
}

func (s *swapIns) start(r *service.Registry) {
	r.OnStep(service.Prepare, func() (due time.Time) {
		if s.homeless != nil {
			s.place(s.homeless)
		}
		return due
	})
}

func (s *swapIns) offered(m *letters.SwapIn) {
	s.told = ""
	s.place(m)
}

func (s *swapIns) place(m *letters.SwapIn) {
	s.homeless = nil
	var largest *entry
	coming := false
	for e := range s.table.All() {
		switch {
		case e.Status() == op.ChannelOpening:
			coming = true
		case e.Status() != op.ChannelOpen || !e.Splices || e.Opening.SeemsUnpaid():
		case largest == nil || e.Funding.Capacity > largest.Funding.Capacity:
			largest = e
		}
	}
	switch hub := s.policy().Hub; {
	case s.trust.Halted:
	case largest != nil:
		s.table.Touch(largest)
		s.explain(largest.Splicer.SwapIn(m))
	case coming:
		s.explain("a channel is being opened, and they join it once it is open")
	case hub == ln.NodeID{}:
		s.homeless = m
		s.explain("no channel is open, and no policy for receiving names a hub with which to open one")
	case s.peers[hub] == nil || s.peers[hub].conn == nil:
		s.homeless = m
		s.explain("no channel is open, and the hub is not connected")
	default:
		s.tell(&letters.SwapInAnswer{OpenWith: hub})
	}
}

func (s *swapIns) explain(reason string) {
	if reason != s.told {
		s.told = reason
		s.tell(&letters.SwapInAnswer{Reason: reason})
	}
}
