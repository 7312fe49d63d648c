package shard

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// A payment that the hub refuses has still cost it half of what one that it forwards does, and comes
// back as a retry. So a hub that falls behind asks its peers to refuse some of their own payments,
// which costs it nothing.
const (
	// adviceLasts is how long a peer keeps to its terms. The hub repeats them after half of that.
	adviceLasts = 10 * time.Second
	// Every peer is looked at once in each tourTakes, in this many slices.
	tourTakes    = 250 * time.Millisecond
	adviceSlices = 10
	// luckTurns is the time in which a peer is rounded up and down as much as any other.
	luckTurns = 30 * time.Second

	// The wait before a retry is the shortest divided by the spare room, up to the longest.
	shortestRetry, longestRetry = 250 * time.Millisecond, 4 * time.Second
	// A peer that has been told its rate is refused only past leeway times that, since its payments may bunch on the way.
	leeway = 2
	// A peer that sends floodRate payments a second past its rate is read only once in each floodRest.
	floodRate = 50
	floodRest = 500 * time.Millisecond
)

// terms are what one end of a connection lets the other send. The zero value lets it send anything.
type terms struct {
	lnwire.Ration
	share uint16
	given time.Time
}

func (t *terms) bind(now time.Time) bool {
	return !t.given.IsZero() && now.Sub(t.given).Abs() < adviceLasts
}

// termsOf reads a throttle. One without a Ration ends it.
func termsOf(m *lnwire.Throttle, now time.Time) terms {
	if m.Ration == nil {
		return terms{}
	}
	return terms{*m.Ration, m.Share, now}
}

// bucket counts a peer's payments against a rate. It lets a second's worth come at once.
type bucket struct {
	// used is in seconds of the rate, as of at.
	used float64
	at   time.Time
}

// full drains the bucket up to now, and reports whether it has no room.
func (b *bucket) full(now time.Time) bool {
	b.used, b.at = max(0, b.used-now.Sub(b.at).Abs().Seconds()), now
	return b.used >= 1
}

// mostOwed bounds what a bucket remembers, in seconds.
const mostOwed = 3

func (b *bucket) add(perSecond float64) { b.used = min(b.used+1/perSecond, mostOwed) }

// throttling is the state of both directions of a connection. It is made when either is first rationed.
type throttling struct {
	// allowed is what the peer lets us send, and advised what we let it.
	allowed, advised terms
	// sent counts our payments, received those of the peer that we took, and excess those past its rate.
	sent, received, excess bucket
	// restUntil is when its messages are next read, if it is flooding us.
	restUntil time.Time
}

func (r *remote) throttled() *throttling {
	if r.throttling == nil {
		r.throttling = new(throttling)
	}
	return r.throttling
}

// reconnected ends both ends' terms. What the peer has used stays, so that it gains nothing by hanging up.
func (t *throttling) reconnected() {
	if t != nil {
		t.allowed, t.advised = terms{}, terms{}
	}
}

// throttle is the service that limits the rate of payments: those that an overloaded hub takes, and those that we send to one.
type throttle struct {
	*host
	// intake tells how long input waits to be read.
	intake interface {
		wait(now time.Time) time.Duration
	}
	load gauge
	tour tour
	// connected lists the peers that have a link, in no order.
	connected []*remote
}

func (s *throttle) start(r *service.Registry) {
	if s.Load == nil {
		s.Load = NewLoad()
	}
	s.load.ration = wholeRation
	service.OnEvent(r, s.probeReturned)
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.Throttle) { s.peers[from].throttled().allowed = termsOf(m, s.shared.Now) })
	if s.Coordinator {
		r.OnStep(service.Finish, s.shedLoad)
	}
}

func (s *throttle) connect(r *remote) {
	r.place, s.connected = len(s.connected), append(s.connected, r)
	r.throttling.reconnected()
}

func (s *throttle) disconnect(r *remote) {
	last := len(s.connected) - 1
	s.connected[last].place, s.connected[r.place] = r.place, s.connected[last]
	s.connected = slices.Delete(s.connected, last, last+1)
}

// tour is a pass over the connected peers, to advise them.
type tour struct {
	next int
	due  time.Time
	// until is when the last advice lapses.
	until time.Time
}

// rounded returns one of the powers of two beside a share, so that the mean over all lucks from 0 to 1 is the share.
// A small change is then news to only a few peers, and yet has its whole effect at once.
func rounded(share, luck float64) float64 {
	fraction, exponent := math.Frexp(share)
	if luck >= 2*fraction-1 {
		exponent--
	}
	return math.Ldexp(1, exponent)
}

// terms returns the ration of a peer that has some luck.
func (r ration) terms(luck float64, now time.Time) terms {
	share, spare := rounded(r.share, luck), rounded(r.spare, luck)
	if share == 1 && spare == 1 {
		return terms{}
	}
	return terms{lnwire.Ration{
		RetryShare:   uint16(spare * lnwire.WholeShare),
		RetryAfterMs: uint16(min(time.Duration(float64(shortestRetry)/spare), longestRetry).Milliseconds()),
		PerSecond:    uint16(min(r.perPeer(spare), math.MaxUint16)),
	}, uint16(share * lnwire.WholeShare), now}
}

func (r ration) perPeer(spare float64) float64 { return max(r.peak*spare, leastPerPeer) }

func (r *remote) luck(now time.Time) float64 {
	own := float64(binary.BigEndian.Uint16(r.id[1:])) / (1 << 16)
	_, luck := math.Modf(own + float64(now.UnixMilli()%luckTurns.Milliseconds())/float64(luckTurns.Milliseconds()))
	return luck
}

func (r *remote) takesAdvice() bool { return r.conn != nil && r.conn.Init.Has(lnwire.Settlements) }

// advise queues a peer's terms, if they have changed or will soon lapse.
func (s *throttle) advise(r *remote) {
	if s.load.whole() && r.throttling == nil || !s.Coordinator || !r.takesAdvice() {
		return
	}
	now := s.shared.Now
	due := s.load.terms(r.luck(now), now)
	switch t := r.throttling; {
	case due.bind(now):
		told := &r.throttled().advised
		if told.share != due.share || told.RetryShare != due.RetryShare || now.Sub(told.given).Abs() > adviceLasts/2 {
			r.conn.Out = append(r.conn.Out, &lnwire.Throttle{Share: due.share, Ration: new(due.Ration)})
			*told, s.tour.until = due, now.Add(adviceLasts)
		}
	case t != nil && t.advised.bind(now):
		r.conn.Out = append(r.conn.Out, &lnwire.Throttle{Share: lnwire.WholeShare})
		t.advised = terms{}
	case t != nil && s.load.whole() && !t.allowed.bind(now):
		r.throttling = nil
	}
}

// shedLoad learns the ration, and tells the next slice of peers. It returns when to do so again.
func (s *throttle) shedLoad() (wake time.Time) {
	now, tour := s.shared.Now, &s.tour
	s.reportLoad()
	if s.load.whole() && !now.Before(tour.until) {
		return wake
	}
	if now.Before(tour.due) && tour.due.Sub(now) <= tourTakes {
		return tour.due
	}
	// A Step that comes late does the slices that it has missed.
	slices := 1 + int(min(now.Sub(tour.due).Abs(), tourTakes)/(tourTakes/adviceSlices))
	if tour.next >= len(s.connected) {
		tour.next = 0
	}
	part := s.connected[tour.next:min(tour.next+slices*len(s.connected)/adviceSlices+1, len(s.connected))]
	s.adviseAll(part)
	tour.next, tour.due = tour.next+len(part), now.Add(tourTakes/adviceSlices)
	return tour.due
}

// adviseAll runs when there is no time to spare, and most of these peers are in no cache.
func (s *throttle) adviseAll(list []*remote) {
	for _, r := range list {
		prefetch.Value(r)
	}
	for _, r := range list {
		prefetch.Value(r.conn)
		prefetch.Value(r.throttling)
	}
	for _, r := range list {
		if len(r.channels) > 0 {
			s.advise(r)
			s.flush(r)
		}
	}
}

// within draws whether a payment is among a share of them.
func (s *throttle) within(share float64) bool {
	return share >= 1 || float64(s.env.Rand().Uint64()) < share*math.MaxUint64
}

// admits reports whether a payment that a peer has sent us may go on.
func (s *throttle) admits(r *remote) bool {
	if !s.load.whole() && !s.withinRation(r) {
		return false
	}
	s.load.sample.admitted++
	return true
}

// withinRation holds every peer to its rate. One that takes advice has already refused its part of the share.
func (s *throttle) withinRation(r *remote) bool {
	now, t := s.shared.Now, r.throttled()
	rate, share := s.load.perPeer(s.load.spare), s.load.share
	if r.takesAdvice() {
		rate, share = leeway*max(rate, float64(t.advised.PerSecond)), 1
	}
	if t.received.full(now) {
		if t.excess.full(now) && !r.resting(now) {
			t.restUntil = now.Add(floodRest)
		}
		t.excess.add(floodRate)
		return false
	}
	if s.load.swamped || !s.within(share) {
		return false
	}
	t.received.add(rate)
	return true
}

// resting reports whether a peer's messages should wait. Refusals alone would not stop a flood from taking our time.
func (r *remote) resting(now time.Time) bool {
	t := r.throttling
	return t != nil && now.Before(t.restUntil) && t.restUntil.Sub(now) <= floodRest
}

// Bars implements htlcswitch.Channels.
func (l *links) Bars(channel ln.ShortID, peer ln.NodeID, retry bool) *op.Error {
	choices := l.choices(channel, peer)
	if len(choices) == 0 {
		return htlc.ErrNoChannel
	}
	return l.throttle.bars(choices[0].remote, retry)
}

// bars refuses a payment of ours that is past what its peer has asked for.
func (s *throttle) bars(r *remote, retry bool) *op.Error {
	now, t := s.shared.Now, r.throttling
	if t == nil || !t.allowed.bind(now) {
		return nil
	}
	share := float64(t.allowed.share) / lnwire.WholeShare
	if retry {
		share *= float64(t.allowed.RetryShare) / lnwire.WholeShare
	}
	if t.sent.full(now) || !s.within(share) {
		// Payers that were refused together should not come back together.
		after := time.Duration(t.allowed.RetryAfterMs) * time.Millisecond
		after += after * time.Duration(s.env.Rand().Uint64()%64) / 256
		return &op.Error{Code: op.Busy, Message: "the channel's peer is overloaded, and has asked for fewer payments", RetryAfter: after}
	}
	if t.allowed.PerSecond > 0 {
		t.sent.add(float64(t.allowed.PerSecond))
	}
	return nil
}
