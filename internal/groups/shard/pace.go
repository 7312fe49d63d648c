package shard

import (
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
)

// Some messages cost us far more than their sender, and can be sent again without end. A peer pays for those in
// time: once it owes more than paceCredit, nothing that it sends is read until it does not.
const (
	paceCredit = time.Second
	// repeatPrice is for each signature that a channel_reestablish may have us make again.
	repeatPrice = 100 * time.Microsecond
	// openPrice is for the keys of a channel that we accept.
	openPrice = time.Millisecond
	// refusalPrice is for an HTLC that overload has had us fail. A peer that runs out of credit by those rests for floodRest.
	refusalPrice, floodRest = 20 * time.Millisecond, 500 * time.Millisecond
	// A message costs messagePrice, searchPrice for each channel of its sender, and visitPrice for each that it
	// reaches. Each byte costs readPrice, or jsonPrice if it is parsed as JSON. They are several times the work.
	messagePrice, searchPrice, visitPrice = 25 * time.Microsecond, 100 * time.Nanosecond, 20 * time.Microsecond
	readPrice, jsonPrice                  = 20 * time.Nanosecond, 2 * time.Microsecond
	// A channel that is not funded costs greetPrice at each connection, and writePrice for each byte that is stored. So does what a service stores of a message.
	greetPrice, writePrice = 200 * time.Microsecond, 250 * time.Nanosecond
	// A Step that has charged stepPrice reads no more from strangers, so that their credit is not spent in one.
	stepPrice = 20 * time.Millisecond
	// quoteRest is how often a payment that waits for a fee estimate looks again.
	quoteRest = 100 * time.Millisecond
	// mostDebt bounds what a peer owes. A later time comes from a clock that has gone back.
	mostDebt = 2 * time.Second
	// crowdCredit and mostCrowdDebt are for all of a shard's peers together.
	crowdCredit, mostCrowdDebt = 5 * time.Second, 30 * time.Second
)

// pace is the time until which a peer's messages wait.
type pace struct{ until time.Time }

func (p *pace) charge(now time.Time, price time.Duration) {
	if least := now.Add(-paceCredit); p.until.Before(least) || p.until.Sub(now) > mostDebt {
		p.until = least
	}
	p.until = group.Sooner(p.until.Add(price), now.Add(mostDebt))
}

func (p *pace) chargeRefusal(now time.Time) {
	if p.owes(now) {
		return
	}
	p.charge(now, refusalPrice)
	if p.owes(now) {
		p.until = now.Add(floodRest)
	}
}

func (p *pace) owes(now time.Time) bool { return p.until.After(now) && p.until.Sub(now) <= mostDebt }

// resting reports whether a peer's messages wait, for its own debt or for its turn among the others.
func (r *remote) resting(now time.Time) bool {
	return r.pace.owes(now) || !r.customer() && r.turn.After(now) && r.turn.Sub(now) <= mostCrowdDebt
}

// charge has a peer pay for work that takes no funded channel to cause. Node ids are free, so all such work on a
// shard also has one pace. Once that is in debt, those that add to it are read in turn, a message at a time.
// A customer has only its own pace, or strangers could hold up its payments.
func (s *host) charge(r *remote, price time.Duration) {
	now := s.shared.Now
	r.pace.charge(now, price)
	if r.customer() {
		return
	}
	s.charged += price
	debt := s.crowdUntil.Sub(now)
	if debt > mostCrowdDebt { // The clock has gone back.
		debt = -crowdCredit
	}
	debt = min(max(debt, -crowdCredit)+price, mostCrowdDebt)
	if s.crowdUntil = now.Add(debt); debt > 0 {
		r.turn = s.crowdUntil
	}
}

// customer reports whether we dial a peer, or it has a channel that cost something.
func (r *remote) customer() bool { return r.vouched || r.cameFunded }

// visit touches a channel for a message that may be about any number of them.
func (s *host) visit(e *entry) {
	s.table.Touch(e)
	s.charge(e.remote, visitPrice)
}

// free reports whether a channel has cost its peer nothing.
func (e *entry) free() bool { return !e.Opener && !e.Recovers() && e.Opening.Unfunded() }

// affords reports whether this Step reads a peer's next message, and charges for it if so. Every message has a
// price, but for those about a funded channel and those that go with a customer's payments.
func (s *shard) affords(r *remote, message lnwire.Message) bool {
	if r.resting(s.shared.Now) || r.payer.waiting != nil || s.charged >= stepPrice && !r.customer() {
		return false
	}
	var e *entry
	if m, ok := message.(lnwire.ChannelMessage); ok {
		e = r.find(m.Channel())
	}
	if e == nil {
		if !r.vouched || !goesWithPayments(message) {
			s.charge(r, s.priceOf(r, message))
		}
		return true
	}
	if newHTLC(message) != nil && e.AwaitsQuote() {
		r.pace.until = s.shared.Now.Add(quoteRest)
		return false
	}
	work := e.Work(message)
	if !s.intake.strain.Admits(work) {
		s.intake.strained = true
		return false
	}
	if e.free() {
		s.charge(r, s.priceOf(r, message)+visitPrice)
	}
	if kind := message.Type(); kind == lnwire.TypeChannelReestablish || kind == lnwire.TypeAskCloseDetails || kind == lnwire.TypePaidHTLCs && !e.ExpectsList() {
		r.pace.charge(s.shared.Now, time.Duration(work)*repeatPrice)
	}
	if add := newHTLC(message); add != nil {
		return s.admitter.arrive(r, paymentKey{e.Alias, add.HTLC})
	}
	return true
}

func goesWithPayments(m lnwire.Message) bool {
	switch m.(type) {
	case *lnwire.AdmissionRequest, *lnwire.AdmissionReply, *lnwire.Overload:
		return true
	}
	return false
}

func (s *shard) priceOf(r *remote, m lnwire.Message) time.Duration {
	perByte := readPrice
	if m, isJSON := m.(*lnwire.LSPS); isJSON && len(m.JSON) <= lsps.MaxRequest { // A longer one is refused unread.
		perByte = jsonPrice
	}
	s.encoded = lnwire.Encode(s.encoded[:0], m)
	return messagePrice + time.Duration(len(r.channels))*searchPrice + time.Duration(len(s.encoded))*perByte
}

// meteredStore counts the bytes that are written through it.
type meteredStore struct {
	group.Store
	written int
}

func (m *meteredStore) Put(key, value []byte) {
	m.written += len(key) + len(value)
	m.Store.Put(key, value)
}

func (m *meteredStore) Create(key, value []byte) {
	m.written += len(key) + len(value)
	m.Store.Create(key, value)
}

// meteredEnv is for the services that store what peers' messages say. Its writes are counted by store.
type meteredEnv struct {
	group.Env
	store *meteredStore
}

func (m meteredEnv) Put(key, value []byte)    { m.store.Put(key, value) }
func (m meteredEnv) Create(key, value []byte) { m.store.Create(key, value) }

// serve gives a message to its service, and charges the sender for what that stores. It reports whether there is such a service.
func (s *shard) serve(r *remote, m lnwire.Message) bool {
	s.channelStore.written = 0
	taken := s.services.Message(r.id, m)
	if written := s.channelStore.written; written > 0 {
		s.charge(r, time.Duration(written)*writePrice)
	}
	return taken
}
