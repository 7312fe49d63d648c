package shard

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
)

const (
	// firstContactWithin allows for a dial, a handshake and channel_reestablish over a slow mobile link.
	firstContactWithin = 5 * time.Second
	maxAwaitingContact = 1024
)

// firstContact is the service that holds the calls whose answers depend on what a phone has missed, after a start or a suspension.
//
// Until a channel is online it says nothing of the hub, so payments that may need it wait for that. For a few round trips more its balance may be
// too low, since it has yet to hear that a payment has failed, or to lock a splice. What needs that money waits for those too.
// The wait begins with the first call, because a node re-establishes no channel while it catches up with the chain, however long that takes.
type firstContact struct {
	*host
	// dispatch takes a call that has waited.
	dispatch func(*group.Call)
	calls    []*group.Call
	// until is zero before the first call has waited, or the first channel is online.
	until time.Time
	// dialling and behind are the two waits. over says that both have ended, since the suspension that ended at awake.
	dialling, behind, over bool
	awake                  time.Time
}

func (s *firstContact) start(r *service.Registry) {
	if !s.Coordinator {
		r.OnStep(service.Prepare, s.release)
		r.OnStep(service.Review, s.due)
	}
}

// holds reports whether it has taken a call, which it will dispatch again.
func (s *firstContact) holds(call *group.Call) bool {
	if s.Coordinator {
		return false
	}
	s.review()
	if s.mustWait(call) && len(s.calls) < maxAwaitingContact {
		s.begin()
		s.calls = append(s.calls, call)
		return true
	}
	return false
}

func (s *firstContact) begin() {
	if s.until.IsZero() {
		s.until = s.shared.Now.Add(firstContactWithin)
	}
}

func (s *firstContact) mustWait(call *group.Call) bool {
	request := call.Request
	if keyed, ok := request.(*op.Keyed); ok {
		request = keyed.Request
	}
	switch r := request.(type) {
	case *op.Pay:
		return s.dialling && !s.affords(r.Amount, func(e *entry) bool { return e.Alias == r.Channel || leadsTo(e.Peer, r) }) ||
			s.behind && !s.affords(r.Amount+cmp.Or(r.FeeLimit, r.Amount/10), func(*entry) bool { return true })
	case *op.ListChannels:
		return s.behind && r.Current
	case *op.RequestSplice:
		return s.behind && (r.All || r.Amount < 0)
	case *op.QuoteSplice:
		return s.behind && (r.Request.All || r.Request.Amount < 0)
	}
	return false
}

// leadsTo reports whether a payment says that a peer is a way to its payee.
func leadsTo(peer ln.NodeID, pay *op.Pay) bool {
	return peer == pay.Payee || slices.ContainsFunc(pay.Hints, func(hint []ln.Hop) bool { return len(hint) > 0 && hint[0].Node == peer }) ||
		slices.ContainsFunc(pay.Paths, func(p ln.PaymentPath) bool { return p.Path.Introduction.Node == peer })
}

func (s *firstContact) affords(amount ln.Msat, by func(*entry) bool) bool {
	for e := range s.table.All() {
		if e.Online() && by(e) && e.SoonSpendable() >= amount {
			return true
		}
	}
	return false
}

// review looks at the open channels of the peers that we dial. Once one is online, only those that have money are waited for.
func (s *firstContact) review() {
	if awake := s.blocks.Awake(); !awake.Equal(s.awake) {
		s.over, s.until, s.awake = false, time.Time{}, awake
	}
	if s.dialling, s.behind = false, false; s.over {
		return
	}
	online, fundsAway := false, false
	for e := range s.table.All() {
		if e.Status() == op.ChannelOpen {
			dialled := len(e.remote.addrs) > 0
			online, s.dialling = online || e.Online(), s.dialling || dialled
			fundsAway = fundsAway || dialled && !e.Online() && e.SoonSpendable() > 0
			s.behind = s.behind || dialled && (e.Offering() || e.Splicer.Unlocked() > 0 || e.Splicing() && !e.Online())
		}
	}
	if online || len(s.calls) > 0 {
		s.begin()
	}
	s.dialling = s.dialling && !online || fundsAway
	if s.over = !s.dialling && !s.behind || !s.until.IsZero() && !s.shared.Now.Before(s.until); s.over {
		s.dialling, s.behind = false, false
	}
}

func (s *firstContact) release() (due time.Time) {
	s.review()
	calls := s.calls
	s.calls = nil
	for _, call := range calls {
		s.dispatch(call)
	}
	return due
}

func (s *firstContact) due() time.Time {
	if len(s.calls) == 0 {
		return time.Time{}
	}
	if s.review(); !slices.ContainsFunc(s.calls, func(call *group.Call) bool { return !s.mustWait(call) }) {
		return s.until
	}
	return s.shared.Now
}
