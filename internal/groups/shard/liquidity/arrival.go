package liquidity

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
)

// This file is the hub's end of a payment by splice, for a peer whose channel is too small. The hub offers the
// payment, collects it with the peer's preimage, and from that record on owes the peer a push.

const (
	// reofferAfter paces the repeats of an offer. A payee ignores one that it cannot judge yet.
	reofferAfter = 2 * time.Second
	// timeToOpen is what a payment keeps of its hold for a new channel.
	timeToOpen = 20 * time.Second
	// pushFeeFactor is how many times its fee the hub will spend on the splice, should the feerate jump after it has collected.
	pushFeeFactor = 4
)

// arrival is the offer of an order's complete payment. It binds the hub to nothing, so it is not stored: it is
// void once the order has lost a part, or the shard's leader has changed.
type arrival struct {
	offer     lnwire.ArrivalOffer
	channel   ln.ShortID
	phase     arrivalPhase
	reofferAt time.Time
	// collectBy is until when the wallet is sure to keep the money.
	collectBy time.Time
	// kept is the most that the wallet has been asked to keep.
	kept ln.Sat
	// answer waits for the order's next review.
	answer *lnwire.ArrivalAnswer
}

type arrivalPhase uint8

const (
	checkingFunds arrivalPhase = iota
	offering
	// reserving says that the payee has accepted, and that the wallet has been asked to keep the money.
	reserving
	reserved
	// declined says that the wallet or the payee would not, so that the payment needs a channel of its own.
	declined
)

// stands reports whether we may yet collect on an offer that the payee has seen. It takes a nil arrival.
func (a *arrival) stands(id lnwire.ArrivalID) bool {
	return a != nil && a.offer.ArrivalID == id && a.phase != checkingFunds && a.phase != declined
}

// maySplice reports whether an order's payment may be a push, given a channel for it.
func (s *Seller) maySplice(o *order, f *firstPayment) bool {
	conn := s.shard.Conn(o.Peer)
	return conn != nil && conn.Init.Has(lnwire.SpliceOnArrival) && s.shared.Sell != nil && (o.arrival == nil || o.arrival.phase != declined) &&
		f.spare >= 0 && lsps.Arrival.Covered(f.openingFee, s.chain.FeeRate()) == nil
}

// queuesPushes reports whether an order's payee is connected, and would rather wait for its channel's earlier splices than have another channel.
func (s *Seller) queuesPushes(o *order) bool {
	conn := s.shard.Conn(o.Peer)
	return conn != nil && conn.Init.Has(lnwire.SpliceOnArrival) && conn.Init.Has(lnwire.QueuedPushes)
}

// queueIsFull reports whether a payment is no push only because its channel owes too many.
func (s *Seller) queueIsFull(o *order, f *firstPayment) bool {
	return s.queuesPushes(o) && s.maySplice(o, f) &&
		slices.ContainsFunc(s.shard.ChannelsOf(o.Peer), func(e *channel.Channel) bool { return e.Splicer.TakesPushes() && !e.Splicer.CanPush(true) })
}

var errQueueFull = op.Errorf(op.Unavailable, "too many payments are being spliced into the payee's channel")

// awaitsLock reports whether a payment should wait for its payee to lock a splice that confirmed while it slept.
func (s *Seller) awaitsLock(o *order, f *firstPayment) bool {
	return s.maySplice(o, f) && f.until.Sub(s.shared.Now) > timeToOpen &&
		slices.ContainsFunc(s.shard.ChannelsOf(o.Peer), func(e *channel.Channel) bool { return e.Splicer.AwaitsLock() })
}

func (f *firstPayment) push() ln.Sat { return lsps.RoundUp(f.amount - f.openingFee) }

// channelToSplice returns the largest channel that could bring a payment as a push, or nil.
func (s *Seller) channelToSplice(o *order, f *firstPayment) (best *channel.Channel) {
	if !s.maySplice(o, f) {
		return nil
	}
	a := o.arrival
	for _, e := range s.shard.ChannelsOf(o.Peer) {
		fits := s.shared.Accept.CheckSize(e.Funding.Capacity+e.Splicer.Pushing()+f.push(), 1) == nil
		if fits && e.Splicer.CanPush(s.queuesPushes(o)) && (a == nil || a.channel == e.Alias) && (best == nil || e.Funding.Capacity > best.Funding.Capacity) {
			best = e
		}
	}
	return best
}

// pursueArrival takes the next step toward a push over that channel.
func (s *Seller) pursueArrival(o *order, f *firstPayment, e *channel.Channel) {
	switch a := o.arrival; {
	case !e.Online(): // It is being re-established, which may show it to be stale.
	case a == nil:
		s.prepareOffer(o, f, e)
	case a.phase == checkingFunds || a.phase == reserving:
	case a.answer == nil:
		s.repeatOffer(o.Peer, &a.offer, &a.reofferAt)
	case a.phase == reserved && s.shared.Now.Before(a.collectBy):
		s.collect(o, f)
	case a.answer.Preimage != nil:
		a.phase, a.collectBy = reserving, s.shared.Now.Add(op.AdmittedFor)
		s.checkFunds(o)
	case f.refusedIn(a.answer):
		s.failParts(o, f, a.answer.Failures)
	default:
		a.phase = declined
	}
}

// refusedIn reports whether an answer fails any of the payment's parts.
func (f *firstPayment) refusedIn(m *lnwire.ArrivalAnswer) bool {
	return len(m.Failures) == f.parts && slices.ContainsFunc(m.Failures, func(reason []byte) bool { return len(reason) > 0 })
}

// offerOf describes a payment to its payee, and names no channel.
func (s *Seller) offerOf(o *order, f *firstPayment) lnwire.ArrivalOffer {
	m := lnwire.ArrivalOffer{ArrivalID: lnwire.ArrivalID{Order: o.ID, Number: s.env.Rand().Uint64(), Hash: f.hash}, Push: f.push()}
	member := f.members()
	for _, p := range o.Parts {
		if member(&p) {
			m.Parts = append(m.Parts, lnwire.ArrivalPart{Expiry: p.Expiry, Onion: p.Onion})
		}
	}
	return m
}

// prepareOffer asks the wallet first, so that we take no preimage for a payment that we could not deliver.
func (s *Seller) prepareOffer(o *order, f *firstPayment, e *channel.Channel) {
	a := &arrival{channel: e.Alias, offer: s.offerOf(o, f)}
	o.arrival = a
	m := &a.offer
	m.Via = e.ID
	m.Added = s.toAdd(e, f)
	member := f.members()
	for _, p := range o.Parts {
		if member(&p) {
			m.Sources = append(m.Sources, s.shared.TagOf(p.Origin, a.channel, m.Number, &f.hash))
		}
	}
	s.checkFunds(o)
}

// toAdd is a payment's push, with the spare room that its channel would lack once the earlier pushes have locked.
func (s *Seller) toAdd(e *channel.Channel, f *firstPayment) ln.Sat {
	capacity, room := e.Funding.Capacity+e.Splicer.Pushing(), e.SoonSpendable().Sat()+e.Splicer.ToppingUp()
	return s.withinLargest(capacity+f.push()+max(0, f.spare-room)) - capacity
}

// checkFunds has the money kept only once the payee has accepted, since a payment that is refused costs a stranger nothing.
func (s *Seller) checkFunds(o *order) {
	a := o.arrival
	amount := a.offer.Added + lsps.Arrival.Cost(s.chain.FeeRate())
	if e := s.shard.Get(a.channel); e != nil { // The wallet keeps one sum for each channel.
		amount += e.Splicer.Undrawn()
	}
	if a.phase == reserving {
		a.kept = max(a.kept, amount)
	}
	s.shard.Tell(&letters.CheckFunds{Order: o.ID, Ticket: a.offer.Number, Channel: a.channel, Amount: amount, Keep: a.phase == reserving})
}

// FundsChecked takes the control group's answer to a CheckFunds.
func (s *Seller) FundsChecked(m *letters.FundsChecked) {
	o := s.orders.byID[m.Order]
	if o == nil || o.arrival == nil || o.arrival.offer.Number != m.Ticket {
		return
	}
	switch a := o.arrival; {
	case !m.Enough:
		s.voidOffer(o)
		o.arrival = &arrival{phase: declined}
	case a.phase == reserving:
		a.phase = reserved
	default:
		a.phase = offering
	}
	s.orders.activate(o, s.shared.Now)
}

// repeatOffer sends an offer if next has come, and moves that on.
func (s *Seller) repeatOffer(payee ln.NodeID, m lnwire.Message, next *time.Time) {
	if !s.shared.Now.Before(*next) {
		*next = s.shared.Now.Add(reofferAfter)
		send(s.shard, payee, m)
		s.shard.Flush(payee)
	}
}

// receiveAnswer tells a payee that accepts a void offer at once whether it is owed that payment.
func (s *Seller) receiveAnswer(from ln.NodeID, m *lnwire.ArrivalAnswer) {
	switch o := s.orders.byID[m.Order]; {
	case m.Preimage != nil && m.Preimage.Hash() != m.Hash:
		s.shard.Complain(from, "ignoring an arrival_answer with a wrong preimage")
	case m.Note != nil:
		s.readNotes(from, m)
	case s.takeVerdict(from, m):
	case o != nil && o.Peer == from && o.arrival.stands(m.ArrivalID):
		// The answer to a repeat may differ, and a payee that has accepted waits for the result.
		if o.arrival.answer == nil || m.Preimage != nil {
			o.arrival.answer = m
		}
		s.orders.activate(o, s.shared.Now)
	case m.Preimage != nil:
		s.sendResult(from, m.ArrivalID, s.shard.Owes(from, m.Hash))
	}
}

// collect settles with the payer, in the record that stores the debt to the payee.
func (s *Seller) collect(o *order, f *firstPayment) {
	a, now := o.arrival, s.shared.Date()
	m := &a.offer
	o.arrival, o.Opened = nil, true
	for _, p := range s.takeParts(o, f.members()) {
		p.Channel = a.channel
		s.shard.CountPaidOut(a.channel, p.Origin)
		s.htlcSwitch.Resolved(&p, htlc.Outcome{Preimage: a.answer.Preimage})
	}
	e := s.shard.Use(a.channel)
	added := max(m.Push, min(m.Added, s.toAdd(e, f))) // An offer that was made beside this one may have brought the spare room.
	feeLimit := max(op.DefaultChainFeeLimit(added), pushFeeFactor*f.openingFee.Sat())
	e.Splicer.Push(lnwire.Push{Hash: m.Hash, Amount: m.Push}, added, feeLimit)
	s.feed.Post(ledger.Owed(now, a.channel, m.Hash, m.Push.Msat()))
	s.feed.Post(ledger.FeeKept(now, a.channel, m.Hash, f.amount-m.Push.Msat()))
	s.sendResult(o.Peer, m.ArrivalID, true)
}

// voidOffer ends an order's offer, if it has one, and tells a payee that has accepted it. The wallet keeps nothing for it
// from then on, or a stranger could tie that up by accepting and hanging up.
func (s *Seller) voidOffer(o *order) {
	if a := o.arrival; a != nil && a.answer != nil && a.answer.Preimage != nil {
		s.sendResult(o.Peer, a.offer.ArrivalID, false)
	}
	if a := o.arrival; a != nil && a.kept > 0 {
		s.shard.Tell(&letters.CheckFunds{Order: o.ID, Channel: a.channel, Amount: a.kept, Void: true})
	}
	o.arrival = nil
}

// sendResult leaves a payee that is offline to ask again.
func (s *Seller) sendResult(payee ln.NodeID, id lnwire.ArrivalID, collected bool) {
	if s.shard.Conn(payee) == nil {
		return
	}
	m := &lnwire.ArrivalResult{ArrivalID: id, Collected: collected}
	if notes := s.notesFor(payee, id.Hash); collected && len(notes) > 0 {
		m.Note, m.Others = &notes[0], notes[1:]
	}
	send(s.shard, payee, m)
	s.shard.Flush(payee)
}
