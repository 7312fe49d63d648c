package shard

import (
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// longestBackoff bounds the wait that a hub can impose.
const longestBackoff = admission.LongestRetry

// asker is the service that asks an overloaded hub before it sends a payment of ours. The payment is parked meanwhile.
type asker struct {
	*host
	parking    *parking
	htlcSwitch htlc.Router
	// answers have been read in this Step. The switch cannot be called while peers are read side by side.
	answers []answer
	// granted says that what is offered now has been admitted.
	granted bool
}

// answer is a hub's decision on a payment. retryAfter is zero if it was admitted.
type answer struct {
	*parked
	retryAfter time.Duration
}

func (s *asker) start(r *service.Registry) {
	service.OnMessage(r, s.told)
	service.OnMessage(r, s.answered)
}

func (s *asker) told(from ln.NodeID, m *lnwire.Overload) {
	r := s.peers[from]
	r.overload = nil
	if m.Active {
		r.overload = admission.NewBackoff(s.shared.Now)
	}
}

func errOverloaded(retryAfter time.Duration) *op.Error {
	return &op.Error{Code: op.Busy, Message: "the channel's peer is overloaded, and has asked for fewer payments", RetryAfter: retryAfter}
}

// errUnanswered has a payment wait as long again as it has been tried in this overload, which is exponential backoff. A hub
// that is too far behind to answer would otherwise get the most requests, and they would keep it there.
func errUnanswered(age time.Duration) *op.Error {
	return errOverloaded(min(max(age, answerWithin), longestBackoff))
}

// Bars implements htlcswitch.Channels.
func (l *links) Bars(channel ln.ShortID, peer ln.NodeID, age time.Duration) *op.Error {
	choices := l.choices(channel, peer)
	if len(choices) == 0 {
		return htlc.ErrNoChannel
	}
	o, now := choices[0].remote.overload, l.shared.Now
	if o == nil {
		return nil
	}
	if wait := o.Wait(now, age); wait > 0 {
		return errOverloaded(wait)
	}
	return nil
}

func (s *asker) mustAsk(r *remote, o *htlc.Outgoing) bool {
	return r.overload != nil && !s.granted && !htlc.IsForward(o.Origin)
}

func (s *asker) ask(e *entry, o htlc.Outgoing) *op.Error {
	parked := s.parking.park(e, o, time.Time{}, maxProbingOnChannel)
	if !parked {
		return errOverloaded(0)
	}
	r := e.remote
	p := r.parked[len(r.parked)-1]
	p.askedOn, p.begun = r.conn, r.overload.Begun(s.shared.Now, o.Age)
	r.conn.Out = append(r.conn.Out, &lnwire.AdmissionRequest{Request: p.serial, Next: o.Next, AgeMs: uint32(min(o.Age.Milliseconds(), math.MaxUint32))})
	s.flush(r)
	return nil
}

func (s *asker) answered(from ln.NodeID, m *lnwire.AdmissionReply) {
	r := s.peers[from]
	if i := slices.IndexFunc(r.parked, func(p *parked) bool { return p.serial == m.Request }); i >= 0 {
		s.answers = append(s.answers, answer{r.parked[i], min(time.Duration(m.RetryAfterMs)*time.Millisecond, longestBackoff)})
	}
}

// proceed sends or fails the payments that have been answered.
func (s *asker) proceed() {
	for _, a := range s.answers {
		switch {
		case !a.asking():
		case a.retryAfter == 0:
			s.granted = true
			s.htlcSwitch.AddHTLC(s.parking.unpark(a.parked))
			s.granted = false
		default:
			s.refuse(a.parked, a.retryAfter)
		}
	}
	s.answers = emptied(s.answers)
}

func (s *asker) refuse(p *parked, after time.Duration) {
	// Payers that were refused together should not come back together.
	after -= after * time.Duration(s.env.Rand().Uint64()%64) / 256
	if o := p.remote.overload; o != nil {
		o.Refused(s.shared.Now, p.begun, p.offer.Age == 0, after)
	}
	s.htlcSwitch.Resolved(s.parking.unpark(p), htlc.Outcome{Local: errOverloaded(after)})
}
