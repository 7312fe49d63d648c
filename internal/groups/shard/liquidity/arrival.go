package liquidity

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/channel/splicing"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/lsps"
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
// void once the order's parts or the shard's leader have changed.
type arrival struct {
	offer     lnwire.ArrivalOffer
	channel   ln.ShortID
	phase     arrivalPhase
	reofferAt time.Time
	// answer waits for the order's next review.
	answer *lnwire.ArrivalAnswer
}

type arrivalPhase uint8

const (
	checkingFunds arrivalPhase = iota
	offering
	// declined says that the wallet or the payee would not, so that the payment needs a channel of its own.
	declined
)

// maySplice reports whether an order's payment may be a push, given a channel for it.
func (s *Seller) maySplice(o *order, f *firstPayment) bool {
	conn := s.shard.Conn(o.Peer)
	return conn != nil && conn.Init.Has(lnwire.SpliceOnArrival) && s.shared.Sell != nil && (o.arrival == nil || o.arrival.phase != declined) &&
		lsps.Arrival.Covered(f.openingFee, s.chain.FeeRate()) == nil
}

// awaitsLock reports whether a payment should wait for its payee to lock a splice that confirmed while it slept.
func (s *Seller) awaitsLock(o *order, f *firstPayment) bool {
	return s.maySplice(o, f) && f.until.Sub(s.shared.Now) > timeToOpen &&
		slices.ContainsFunc(s.shard.ChannelsOf(o.Peer), func(e *channel.Channel) bool { return e.Splicer.AwaitsLock() })
}

// channelToSplice returns the largest channel that could bring a payment as a push, or nil.
func (s *Seller) channelToSplice(o *order, f *firstPayment) (best *channel.Channel) {
	if !s.maySplice(o, f) {
		return nil
	}
	a := o.arrival
	for _, e := range s.shard.ChannelsOf(o.Peer) {
		if e.Splicer.CanPush() && (a == nil || a.channel == e.Alias) && (best == nil || e.Funding.Capacity > best.Funding.Capacity) {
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
	case a.phase == checkingFunds:
	case a.answer == nil:
		s.sendOffer(o)
	case a.answer.Preimage != nil:
		s.collect(o, f)
	case len(a.answer.Failures) == f.parts && !slices.ContainsFunc(a.answer.Failures, func(reason []byte) bool { return len(reason) == 0 }):
		for i, p := range s.takeParts(o, f.members()) {
			s.htlcSwitch.Resolved(&p, htlc.Outcome{Reason: htlc.BoundReason(a.answer.Failures[i])})
		}
	default:
		a.phase = declined
	}
}

// prepareOffer asks the wallet first, so that we take no payment that we could not deliver.
func (s *Seller) prepareOffer(o *order, f *firstPayment, e *channel.Channel) {
	a := &arrival{channel: e.Alias}
	o.arrival = a
	m := &a.offer
	m.ArrivalID, m.Via = lnwire.ArrivalID{Order: o.ID, Number: s.env.Rand().Uint64(), Hash: f.hash}, e.ID
	m.Push = lsps.RoundUp(f.amount - f.openingFee)
	m.Added = m.Push + max(0, s.shared.Sell.Spare-e.SoonSpendable().Sat())
	member := f.members()
	for _, p := range o.Parts {
		if member(&p) {
			m.Parts = append(m.Parts, lnwire.ArrivalPart{Expiry: p.Expiry, Onion: p.Onion})
		}
	}
	amount := m.Added + lsps.Arrival.Cost(s.chain.FeeRate())
	s.shard.Tell(&letters.CheckFunds{Order: o.ID, Ticket: m.Number, Channel: e.Alias, Amount: amount})
}

// FundsChecked takes the control group's answer to a CheckFunds.
func (s *Seller) FundsChecked(m *letters.FundsChecked) {
	o := s.orders.byID[m.Order]
	if o == nil || o.arrival == nil || o.arrival.offer.Number != m.Ticket {
		return
	}
	o.arrival.phase = declined
	if m.Enough {
		o.arrival.phase = offering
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
	case o != nil && o.Peer == from && o.arrival != nil && o.arrival.phase == offering && o.arrival.offer.ArrivalID == m.ArrivalID:
		// The answer to a repeat may differ, and a payee that has accepted waits for the result.
		if o.arrival.answer == nil || m.Preimage != nil {
			o.arrival.answer = m
		}
		s.orders.activate(o, s.shared.Now)
	case m.Preimage != nil:
		send(s.shard, from, &lnwire.ArrivalResult{ArrivalID: m.ArrivalID, Collected: s.shard.Owes(from, m.Hash)})
	}
}

// collect settles with the payer, in the record that stores the debt to the payee.
func (s *Seller) collect(o *order, f *firstPayment) {
	a, now := o.arrival, s.shared.Now
	m := &a.offer
	o.arrival, o.Opened = nil, true
	for _, p := range s.takeParts(o, f.members()) {
		s.htlcSwitch.Resolved(&p, htlc.Outcome{Preimage: a.answer.Preimage})
	}
	feeLimit := max(splicing.DefaultFeeLimit(m.Added), pushFeeFactor*f.openingFee.Sat())
	s.shard.Use(a.channel).Splicer.Push(lnwire.Push{Hash: m.Hash, Amount: m.Push}, m.Added, feeLimit)
	s.feed.Post(ledger.Owed(now, a.channel, m.Hash, m.Push.Msat()))
	s.feed.Post(ledger.FeeKept(now, a.channel, m.Hash, f.amount-m.Push.Msat()))
	s.sendResult(o.Peer, m.ArrivalID, true)
}

// voidOffer ends an order's offer, if it has one, and tells a payee that has accepted it.
func (s *Seller) voidOffer(o *order) {
	if a := o.arrival; a != nil && a.answer != nil && a.answer.Preimage != nil {
		s.sendResult(o.Peer, a.offer.ArrivalID, false)
	}
	o.arrival = nil
}

// sendResult leaves a payee that is offline to ask again.
func (s *Seller) sendResult(payee ln.NodeID, id lnwire.ArrivalID, collected bool) {
	if s.shard.Conn(payee) != nil {
		send(s.shard, payee, &lnwire.ArrivalResult{ArrivalID: id, Collected: collected})
		s.shard.Flush(payee)
	}
}
