package shard

import (
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
)

const (
	// firstContactWithin allows for a dial, a handshake and channel_reestablish over a slow mobile link.
	firstContactWithin = 5 * time.Second
	maxAwaitingContact = 1024
)

// firstContact is the service that holds a phone's first payments after a start or a suspension, until its channels are online.
// Before then, an offline channel says nothing of the hub. The wait begins with the first payment, because a node
// re-establishes no channel while it catches up with the chain, however long that takes.
type firstContact struct {
	*host
	// dispatch takes a call that has waited.
	dispatch func(*group.Call)
	calls    []*group.Call
	until    time.Time
	// over says that there has been a wait, or no need of one, since the suspension that ended at awake.
	over  bool
	awake time.Time
}

func (s *firstContact) start(r *service.Registry) {
	if !s.Coordinator {
		r.OnStep(service.Prepare, s.release)
		r.OnStep(service.Review, s.due)
	}
}

// holds reports whether it has taken a call, which it will dispatch again.
func (s *firstContact) holds(call *group.Call) bool {
	request := call.Request
	if keyed, ok := request.(*op.Keyed); ok {
		request = keyed.Request
	}
	if _, pays := request.(*op.Pay); !pays || s.Coordinator || len(s.calls) >= maxAwaitingContact || !s.pending() {
		return false
	}
	if len(s.calls) == 0 {
		s.until = s.shared.Now.Add(firstContactWithin)
	}
	s.calls = append(s.calls, call)
	return true
}

// pending reports whether the open channels of a peer that we dial have yet to come online, and no other is online.
func (s *firstContact) pending() bool {
	if awake := s.blocks.Awake(); !awake.Equal(s.awake) {
		s.over, s.awake = false, awake
	}
	if s.over {
		return false
	}
	dialling := false
	for e := range s.table.All() {
		if e.Status() == op.ChannelOpen {
			s.over = s.over || e.Online()
			dialling = dialling || len(e.remote.addrs) > 0
		}
	}
	s.over = s.over || !dialling
	return !s.over
}

func (s *firstContact) release() (due time.Time) {
	if !s.pending() || len(s.calls) > 0 && !s.shared.Now.Before(s.until) {
		calls := s.calls
		s.calls, s.over = nil, true
		for _, call := range calls {
			s.dispatch(call)
		}
	}
	return due
}

func (s *firstContact) due() time.Time {
	switch {
	case len(s.calls) == 0:
		return time.Time{}
	case s.pending():
		return s.until
	}
	return s.shared.Now
}
