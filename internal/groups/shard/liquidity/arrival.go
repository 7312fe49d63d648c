package liquidity

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/lsps"
	"harborlane.example/spliced/internal/op"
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
		fits := s.shared.Accept.CheckSize(e.Funding.Capacity+f.push(), 1) == nil
		if fits && e.Splicer.CanPush() && (a == nil || a.channel == e.Alias) && (best == nil || e.Funding.Capacity > best.Funding.Capacity) {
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
		s.sendOffer(o)
	case a.phase == reserved && s.shared.Now.Before(a.collectBy):
		s.collect(o, f)
	case a.answer.Preimage != nil:
		a.phase, a.collectBy = reserving, s.shared.Now.Add(op.AdmittedFor)
		s.checkFunds(o)
	case len(a.answer.Failures) == f.parts && slices.ContainsFunc(a.answer.Failures, func(reason []byte) bool { return len(reason) > 0 }):
		s.failParts(o, f, a.answer.Failures)
	default:
		a.phase = declined
	}
}

// prepareOffer asks the wallet first, so that we take no preimage for a payment that we could not deliver.
func (s *Seller) prepareOffer(o *order, f *firstPayment, e *channel.Channel) {
	a := &arrival{channel: e.Alias}
	o.arrival = a
	m := &a.offer
	m.ArrivalID, m.Via = lnwire.ArrivalID{Order: o.ID, Number: s.env.Rand().Uint64(), Hash: f.hash}, e.ID
	m.Push = f.push()
	m.Added = s.withinLargest(e.Funding.Capacity+m.Push+max(0, f.spare-e.SoonSpendable().Sat())) - e.Funding.Capacity
	member := f.members()
	for _, p := range o.Parts {
		if member(&p) {
			m.Parts = append(m.Parts, lnwire.ArrivalPart{Expiry: p.Expiry, Onion: p.Onion})
			m.Sources = append(m.Sources, s.shared.TagOf(p.Origin, a.channel, m.Number, &f.hash))
		}
	}
	s.checkFunds(o)
}

// checkFunds has the money kept only once the payee has accepted, since a payment that is refused costs a stranger nothing.
func (s *Seller) checkFunds(o *order) {
	a := o.arrival
	amount := a.offer.Added + lsps.Arrival.Cost(s.chain.FeeRate())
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

func (s *Seller) sendOffer(o *order) {
	if a := o.arrival; !s.shared.Now.Before(a.reofferAt) {
		a.reofferAt = s.shared.Now.Add(reofferAfter)
		send(s.shard, o.Peer, &a.offer)
		s.shard.Flush(o.Peer)
	}
}

// receiveAnswer tells a payee that accepts a void offer at once whether it is owed that payment.
func (s *Seller) receiveAnswer(from ln.NodeID, m *lnwire.ArrivalAnswer) {
	switch o := s.orders.byID[m.Order]; {
	case m.Preimage != nil && m.Preimage.Hash() != m.Hash:
		s.shard.Complain(from, "ignoring an arrival_answer with a wrong preimage")
	case m.Note != nil:
		s.readNote(from, m)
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

// readNote looks for a push that a restore has made us forget. Its payer pays only if it has been delivered, or is owed again.
func (s *Seller) readNote(from ln.NodeID, m *lnwire.ArrivalAnswer) {
	paid := m.Note.IsReceipt()
	for _, e := range s.shard.ChannelsOf(from) {
		if channel.HasForgottenPush(e, m.Hash, m.Note) {
			s.log.Warn("a peer shows a debt that the backup lacks; it is paid if the channel closes on that funding",
				"channel", e.Alias, "hash", m.Hash, "owed_sat", m.Note.Amount, "funding", m.Note.Funding)
			s.shard.TakeDebtNote(e.Alias, m)
			paid = true
		}
	}
	if paid && m.Preimage != nil {
		s.shard.CollectPush(from, m)
	}
}

// collect settles with the payer, in the record that stores the debt to the payee.
func (s *Seller) collect(o *order, f *firstPayment) {
	a, now := o.arrival, s.shared.Now
	m := &a.offer
	o.arrival, o.Opened = nil, true
	for _, p := range s.takeParts(o, f.members()) {
		p.Channel = a.channel
		s.shard.CountPaidOut(a.channel, p.Origin)
		s.htlcSwitch.Resolved(&p, htlc.Outcome{Preimage: a.answer.Preimage})
	}
	feeLimit := max(op.DefaultChainFeeLimit(m.Added), pushFeeFactor*f.openingFee.Sat())
	s.shard.Use(a.channel).Splicer.Push(lnwire.Push{Hash: m.Hash, Amount: m.Push}, m.Added, feeLimit)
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
	if a := o.arrival; a != nil && a.kept > 0 && format.Active() >= 8 {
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
	for _, e := range s.shard.ChannelsOf(payee) {
		if collected && m.Note == nil {
			m.Note = e.Splicer.DebtNote(id.Hash)
		}
	}
	send(s.shard, payee, m)
	s.shard.Flush(payee)
}
