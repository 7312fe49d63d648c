package shard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
)

// The most payments that wait for one channel, and in one shard. Further ones are refused at once.
const (
	maxParkedOnChannel = 64
	// maxProbingOnChannel is all that a channel can carry, since most probes are answered.
	maxProbingOnChannel = 483
	maxParked           = 16_384
)

// leastHold is for a connected peer of a node that holds nothing: its answer may only be slow.
const leastHold = 5 * time.Second

// parked is a payment that waits for its payee: to answer a probe or a signature, or else to be woken.
type parked struct {
	serial uint64
	// until ends the hold. It is zero during the probe.
	until time.Time
	offer htlc.Outgoing

	// hinted is the channel that the payer named, which tells a new attempt from the next hint of the same one.
	hinted ln.ShortID
	due    time.Time
	remote *remote // nil once it is gone
	// askedOn is set for a payment of ours that waits to be admitted, and was first tried at begun.
	askedOn *channel.Conn
	begun   time.Time
}

// asking reports whether the answer to its request for admission may still come.
func (p *parked) asking() bool { return p.askedOn != nil && p.askedOn == p.remote.conn }

// mayTake reports whether a channel of its payee that has become ready ends its wait. Any does, once its own is no longer open.
func (p *parked) mayTake(e *entry) bool {
	waitsFor := func(own *entry) bool { return own.Alias == p.offer.Channel && own.Status() == op.ChannelOpen }
	return p.offer.Channel == e.Alias || !slices.ContainsFunc(e.remote.channels, waitsFor)
}

func (p *parked) Walk(w *codec.Walker) {
	codec.Number(w, &p.serial)
	w.Time(&p.until)
	p.offer.Walk(w)
	if w.More(p.hinted != p.offer.Channel) {
		codec.Number(w, &p.hinted)
	}
}

func (p *parked) key() []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 48), keyspace.Parked...), p.serial)
	if p.offer.Channel == 0 {
		return append(key, p.offer.Peer[:]...)
	}
	return binary.BigEndian.AppendUint64(key, uint64(p.offer.Channel))
}

// parking is the service that holds a payment, and does not offer it, while its payee may be asleep.
type parking struct {
	*host
	liveness   *liveness
	htlcSwitch htlc.Router
	// recall asks for the onion of an offer.
	recall func(channel ln.ShortID, origin []byte)
	// Each queue is in order of due. Those that are gone leave it when they reach its head.
	probing, held []*parked
	count         int
	next          uint64
	// releasing says that what is offered now has waited for its payee's answer.
	releasing bool
	// closed says that the node is about to stop.
	closed bool
}

func (s *parking) addParked(p *parked, r *remote) {
	if p.until.IsZero() {
		p.due, s.probing = s.shared.Now.Add(answerWithin), append(s.probing, p)
	} else {
		p.due, s.held = p.until, append(s.held, p)
	}
	p.remote, r.parked = r, append(r.parked, p)
	s.count, s.next = s.count+1, p.serial+1
}

// start follows the loading of the channels. doubt takes over the payments that may have been made in a state that we have lost.
func (s *parking) start(registry *service.Registry, doubt func([]*entry, htlc.Outgoing) bool) {
	registry.OnStep(service.Prepare, func() (due time.Time) {
		s.releaseParked(s.table.ready)
		s.expireParked()
		return due
	})
	registry.OnStep(service.Review, s.due)
	registry.OnRelease(s.release)
	for _, p := range group.All[parked](s.env, []byte(keyspace.Parked)) {
		r := new(remote) // for one whose channel has closed
		if choices := s.choices(p.offer.Channel, p.offer.Peer); doubt(choices, p.offer) {
			s.env.Delete(p.key())
			continue
		} else if len(choices) > 0 {
			r = choices[0].remote
		}
		// The last leader's clock may have been far ahead of ours.
		if latest := s.holdEnds(); p.until.After(latest) {
			p.until = latest
		}
		p.hinted = cmp.Or(p.hinted, p.offer.Channel)
		s.addParked(p, r)
	}
	// The serial numbers of two merged shards are in no common order.
	slices.SortStableFunc(s.held, func(a, b *parked) int { return a.due.Compare(b.due) })
}

func (s *parking) release() {
	for _, p := range s.all() {
		if _, at := keyspace.Place(p.key(), s.slots); p.remote != nil && !s.slots.Owns(at) {
			*p, s.count = parked{due: p.due}, s.count-1
		}
	}
}

// holdEnds is for a hold that begins now.
func (s *parking) holdEnds() time.Time {
	if s.HoldFor <= 0 {
		return s.shared.Now.Add(leastHold)
	}
	return s.shared.Now.Add(s.HoldFor)
}

// park stores a payment, unless that would make more than most for its channel. If the payment names a channel, it
// waits for this one instead.
func (s *parking) park(e *entry, o htlc.Outgoing, until time.Time, most int) bool {
	r, hinted := e.remote, o.Channel
	if hinted != 0 {
		o.Channel = e.Alias
	}
	for _, p := range r.parked {
		if p.offer.Channel == o.Channel {
			most--
		}
	}
	if most <= 0 || s.closed || s.count >= maxParked {
		return false
	}
	p := &parked{serial: s.next, until: until, offer: o, hinted: hinted}
	stored := *p
	stored.offer.Origin, stored.offer.Onion = htlc.ToStore(o.Origin, o.Onion)
	s.env.Create(p.key(), codec.Marshal(&stored))
	s.addParked(p, r)
	return true
}

// doubted returns a channel that would take a payment although its peer may be suspended, or nil. A phone
// takes its hub on trust: the link finds out about a silent machine, and each payment would pay for the probe.
func (s *parking) doubted(choices []*entry, o htlc.Outgoing, shortExpiry bool) *entry {
	r := choices[0].remote
	if !s.Coordinator && !htlc.IsForward(o.Origin) || r.link == nil || s.liveness.heardLately(r) && (!shortExpiry || s.releasing) {
		return nil
	}
	for _, e := range choices {
		if e.Online() && e.Status() == op.ChannelOpen {
			return e
		}
	}
	return nil
}

// awaitAnswer keeps a payment from being signed to a quiet peer, since it could not be taken back.
func (s *parking) awaitAnswer(e *entry, o htlc.Outgoing) *op.Error {
	s.liveness.probe(e.remote)
	switch {
	case s.liveness.silent(e.remote) && !s.hold(e, o):
		return htlc.ErrAbsent(e.Alias)
	case !s.liveness.silent(e.remote) && !s.park(e, o, time.Time{}, maxProbingOnChannel):
		return op.Errorf(op.Busy, "too many payments are waiting for channel %v", e.Alias)
	}
	return nil
}

// roomWithin is how long a forward may go on waiting for room. One that the peer leaves unanswered ends after answerWithin more.
const roomWithin = 400 * time.Millisecond

// awaitRoom keeps a forward for a full channel until the round of signatures that is under way has ended. It could not be
// signed sooner anyway, and each round makes room. A refusal would cost the payer two rounds and a new attempt.
func (s *parking) awaitRoom(e *entry, o htlc.Outgoing) bool {
	if o.WaitingSince.IsZero() {
		o.WaitingSince = s.shared.Now
	}
	patient := htlc.IsForward(o.Origin) && o.Quota == 0 && s.shared.Now.Sub(o.WaitingSince).Abs() < roomWithin
	return patient && s.park(e, o, time.Time{}, maxParkedOnChannel)
}

// hold keeps a payment for a peer that is asleep and raises a wake, if it may. A payer that retried
// instead would cost us a whole round of commitments each time.
func (s *parking) hold(e *entry, o htlc.Outgoing) bool {
	if e.Status() != op.ChannelOpen || !e.Online() && s.HoldFor <= 0 || !s.Coordinator && !htlc.IsForward(o.Origin) || s.hasWaited(e.remote, o) {
		return false
	}
	if s.Named.Routes(e.Peer) { // It cannot be woken, and the payer may have another route.
		return false
	}
	until := s.holdEnds()
	// A payment that may not wait still wakes its payee, for the payer's next attempt.
	waits := o.Quota == 0
	if waits && !s.park(e, o, until, maxParkedOnChannel) {
		return false
	}
	e.remote.lapses = slices.DeleteFunc(e.remote.lapses, func(l lapse) bool { return l.hash == o.Hash }) // They are of an earlier attempt.
	s.wake(e, op.Wake{Reason: op.WakePayment, Hash: o.Hash, Amount: o.Amount, Until: until})
	return waits
}

// takeBack reports whether an offer that was unsigned when its connection ended waits for the next one.
// A peer that hangs up again and again must not prolong the wait, and a first payment has its order's wait.
func (s *parking) takeBack(e *entry, o htlc.Outgoing) bool {
	mayWait := !o.Retaken && o.ExtraFee == 0
	o.Retaken = true
	waits := s.awaitReconnection(e, o) || mayWait && s.hold(e, o)
	if waits && o.Onion == nil { // The connection has ended with the last leader.
		s.recall(e.Alias, o.Origin)
	}
	return waits
}

func (s *parking) unpark(p *parked) *htlc.Outgoing {
	o, r := p.offer, p.remote
	s.env.Delete(p.key())
	r.parked = slices.DeleteFunc(r.parked, func(q *parked) bool { return q == p })
	s.count--
	*p = parked{due: p.due}
	return &o
}

// releaseParked offers again the payments of the given channels whose peers are awake. One that
// was loaded waits for its onion too.
func (s *parking) releaseParked(channels []*entry) {
	s.releasing = true
	defer func() { s.releasing = false }()
	for _, e := range channels {
		if len(e.remote.parked) == 0 || !e.Online() {
			continue
		}
		if !s.liveness.awake(e) {
			if slices.ContainsFunc(e.remote.parked, func(p *parked) bool { return !p.until.IsZero() }) {
				s.liveness.probe(e.remote) // Its return was read too late to vouch for it, and it may say nothing more.
			}
			continue
		}
		for _, p := range slices.Clone(e.remote.parked) {
			if p.offer.Onion != nil && !p.asking() && p.mayTake(e) {
				s.htlcSwitch.AddHTLC(s.unpark(p))
			}
		}
	}
}

// expireParked offers again the payments whose probe is unanswered, which has them held, and refuses
// those that have been held long enough.
func (s *parking) expireParked() {
	for p := s.overdue(&s.probing); p != nil; p = s.overdue(&s.probing) {
		switch {
		case p.asking():
			failure := errUnanswered(s.shared.Now.Sub(p.begun))
			s.htlcSwitch.Resolved(s.unpark(p), htlc.Outcome{Local: failure})
		case !p.offer.WaitingSince.IsZero():
			s.htlcSwitch.Resolved(s.unpark(p), htlc.Outcome{Local: op.Errorf(op.Busy, "the channel is full, and its peer does not answer")})
		default:
			hinted := p.hinted
			o := s.unpark(p) // Its row's key has the channel that it waited for.
			o.Channel = hinted
			s.htlcSwitch.AddHTLC(o)
		}
	}
	for p := s.overdue(&s.held); p != nil; p = s.overdue(&s.held) {
		r, hinted := p.remote, p.hinted
		o := s.unpark(p)
		s.noteLapse(r, o, hinted)
		s.htlcSwitch.Resolved(o, htlc.Outcome{Local: htlc.ErrAbsent(o.Channel)})
	}
}

// close refuses all that waits, and holds no more.
func (s *parking) close() {
	s.closed = true
	for _, p := range s.all() {
		if p.remote != nil {
			o := s.unpark(p)
			s.htlcSwitch.Resolved(o, htlc.Outcome{Local: htlc.ErrAbsent(o.Channel)})
		}
	}
}

// overdue returns the head of a queue if it is due.
func (s *parking) overdue(queue *[]*parked) *parked {
	for len(*queue) > 0 && (*queue)[0].remote == nil {
		*queue = (*queue)[1:]
	}
	if len(*queue) == 0 || s.shared.Now.Before((*queue)[0].due) {
		return nil
	}
	return (*queue)[0]
}

// due returns when the next payment has waited long enough.
func (s *parking) due() (at time.Time) {
	for _, queue := range [...][]*parked{s.probing, s.held} {
		if len(queue) > 0 {
			at = group.Sooner(at, queue[0].due)
		}
	}
	return at
}

func (s *parking) all() []*parked { return slices.Concat(s.probing, s.held) }
