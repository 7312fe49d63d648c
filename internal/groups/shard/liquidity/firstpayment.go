package liquidity

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file takes a payment from an order to the order's peer. Each review looks only at what is stored and
// at the peer's channels, so a new leader goes on from anywhere. See journal/first-payment.md.

const (
	// reopenAfter paces the tries at one order's channel.
	reopenAfter = time.Second
	// asksPerReview bounds the work that the orders which it refuses make for the control group.
	asksPerReview = 10
	// fundingMargin and a fiftieth of the rest pay for our reserve and the commitment's fee.
	fundingMargin ln.Sat = 30_000
	leastCapacity ln.Sat = 100_000
	// In a dear market those are the fees of these weights: what the opener keeps back for a rising commitment,
	// and the capacity within whose limit on fees a commitment can pay the market.
	marginWeight   ln.Weight = 6500
	capacityWeight ln.Weight = 10_000
	// roomPatience is how long a payment waits for another to pay for a channel. That one may be held for days.
	roomPatience = 5 * time.Second
)

// firstPayment is the parts of one hash that add up to an order's amount. Any that came later are another payer's, and
// the payee would not claim them.
type firstPayment struct {
	hash       ln.Hash
	amount     ln.Msat
	parts      int
	until      time.Time
	openingFee ln.Msat
	// spare is the further room that its fee buys. Overpaying uses that up, and can make it negative.
	spare ln.Sat
}

// members returns a match for its parts, which must be shown the order's in turn.
func (f *firstPayment) members() func(*orderPart) bool {
	seen := 0
	return func(p *orderPart) bool {
		if p.Hash == f.hash {
			seen++
		}
		return p.Hash == f.hash && seen <= f.parts
	}
}

// complete returns the payment that was the first to have all its parts, or nil. No later part can change the answer, so
// a payment that has been offered to its payee stays the order's until parts are taken away.
func (o *order) complete() *firstPayment {
	for i := range o.Parts {
		f := &firstPayment{hash: o.Parts[i].Hash}
		for _, p := range o.Parts[:i+1] {
			if p.Hash == f.hash {
				f.amount, f.parts, f.until = f.amount+p.Amount, f.parts+1, group.Sooner(f.until, p.Until)
			}
		}
		if f.amount >= o.Amount {
			return f
		}
	}
	return nil
}

// payer is the channel that brought the largest part of a payment, so that a token part cannot put it down to another.
func (o *order) payer(f *firstPayment) ln.ShortID {
	var largest orderPart
	member := f.members()
	for _, p := range o.Parts {
		if member(&p) && p.Amount > largest.Amount {
			largest = p
		}
	}
	return htlc.CameBy(largest.Origin)
}

// pursue takes from asks if it asks for a channel.
func (s *Seller) pursue(o *order, asks *int) {
	now, tip := s.shared.Now, int64(s.chain.Tip())
	if o.Standing == 0 && o.Opening == 0 && !o.Opened && !now.Before(o.Quote.Expires()) {
		s.refuseParts(o, htlc.ErrNoChannel, func(*orderPart) bool { return true })
	}
	f := o.complete()
	if f != nil && !now.Before(f.until) && o.withheld != "" {
		s.shard.Shortfall(o.Peer, o.ID, f.amount, o.withheld)
	}
	// No payee would take an HTLC with fewer blocks left, and its channel would have been opened for nothing.
	late := htlc.ErrAbsent(o.ID)
	switch {
	case s.shard.Conn(o.Peer) == nil:
	case f == nil:
		late = op.Errorf(op.Unavailable, "the payment's other parts did not come in time")
	case !o.woken:
		late = op.Errorf(op.Unavailable, "no channel could be opened in time")
	}
	s.refuseParts(o, late, func(p *orderPart) bool {
		return !now.Before(p.Until) || int64(p.Expiry)-tip < switchkit.MinFinalDelta
	})
	if conn := s.shard.Conn(o.Peer); conn != nil {
		s.refuseParts(o, channel.ErrShortDelta, func(p *orderPart) bool { return !s.shared.CoversDelta(conn.Init, &p.Outgoing) })
	}
	if o.unpriced() {
		s.pursuePrice(o)
	}
	if o.unpriced() {
		return
	}
	s.awaitResent(o)
	s.topUp(o)
	f = o.complete()
	if f == nil || s.chain.ChainUnsynced() != "" {
		o.hindered = time.Time{}
		return
	}
	ordered := cmp.Or(o.Amount, f.amount)
	fee, err := o.Quote.Fee(ordered)
	// The fee is for the order's amount, so no more may come than BOLT 4 lets a payee take: twice that.
	if err != nil || f.amount > 2*ordered || f.amount-fee < ln.Msat(f.parts) {
		s.refuseParts(o, htlc.ErrNoChannel, f.members())
		return
	}
	f.openingFee, f.spare = fee, min(f.amount, ordered+ordered/100).Sat()-f.amount.Sat()
	if s.shared.Sell != nil {
		f.spare += s.shared.Sell.Spare
	}
	paid, unpaid := s.channelsFor(o, f)
	// A channel that was opened for the order would never be paid for if its payment went another way.
	if o.Opening != 0 || o.Opened && unpaid != nil {
		paid = nil
	}
	spliced := s.channelToSplice(o, f)
	if o.arrival != nil && o.arrival.phase != declined && (spliced == nil || unpaid != nil) {
		s.voidOffer(o)
	}
	switch {
	case paid != nil:
		s.deliver(o, f, paid, min(fee, s.payeesFee(o, paid, f.amount)))
	case s.orders.opening[o.Peer]:
		s.rouse(o, f)
	case unpaid == nil && o.Opened:
		s.refuseParts(o, htlc.ErrNoChannel, f.members())
	case !s.rouse(o, f):
	case unpaid != nil && s.regroup(o, f, o.Amount): // The payee would fail a part too many, and so leave its share of the fee unpaid.
	case unpaid != nil:
		switch {
		case s.carrying(unpaid):
			o.hinder(now)
		case !unpaid.Online() || unpaid.Status() == op.ChannelOpening:
		// A sale raises the channel's price for good, and so can cost its former order another opening.
		case unpaid.Opening.ZeroConf.Order == o.ID || s.vetted(o, f):
			s.deliver(o, f, unpaid, s.resell(unpaid, o, fee))
		}
	case spliced != nil:
		s.pursueArrival(o, f, spliced)
	case s.queueIsFull(o, f):
		s.refuseParts(o, errQueueFull, f.members())
	case s.awaitsLock(o, f):
	case s.awaitsRoom(o, f):
		o.hinder(now)
	case f.spare < 0:
		s.unmix(o, f)
	case s.shared.Sell == nil:
	case s.shared.Sell.TokenKey != "" && slices.ContainsFunc(s.shard.ChannelsOf(o.Peer), stillUnpaid):
		o.withheld = "the buyer has a channel that it has not paid for"
	case !s.vetted(o, f):
	case *asks > 0 && !now.Before(o.retryAt):
		*asks--
		s.openFor(o, f)
	}
}

func stillUnpaid(e *channel.Channel) bool { return e.Opening.Unpaid() && !e.Closed() }

func (s *Seller) policyOf(e *channel.Channel) ln.Policy {
	if own := e.Routing.Policies(); own != nil {
		return own.Current
	}
	return s.shared.Policy
}

// Review has the orders that hold payments looked at in this Step.
func (s *Seller) Review() { s.orders.review = s.shared.Now }

func (o *order) hinder(now time.Time) {
	if o.hindered.IsZero() {
		o.hindered = now
	}
}

// carrying reports whether a channel has been given a payment that has yet to end. That may still be parked.
func (s *Seller) carrying(e *channel.Channel) bool { return e.Offering() || s.shard.Parks(e.Alias) }

// outwaited reports whether an order has waited long enough for the HTLC with which another pays for a channel.
func (s *Seller) outwaited(o *order, e *channel.Channel) bool {
	return s.carrying(e) && e.Opening.ZeroConf.Order != o.ID && !o.hindered.IsZero() && s.shared.Now.Sub(o.hindered) >= roomPatience
}

// resell has an order pay for a channel, and returns what is still owed. If that was opened for another, the other may have a new one.
func (s *Seller) resell(e *channel.Channel, o *order, fee ln.Msat) ln.Msat {
	if before := s.orders.byID[e.Opening.ZeroConf.Order]; before != nil {
		before.Opened = false
		s.saveOrder(before)
	}
	o.Opened = true
	s.saveOrder(o)
	z := e.Opening.ZeroConf
	// Format 5 kept what had been paid only in the books. It can be all of a smaller order's fee, which then pays what is owed.
	if z.Paid == 0 && e.View().Remote > 0 {
		if z.Paid = s.feed.FeesKept(e.Alias); z.Paid >= fee {
			z.Paid = fee - z.Owed
		}
	}
	s.shard.Use(e.Alias).Opening.Sell(o.ID, fee)
	return z.Owed
}

// channelsFor returns a channel that can carry a payment, and one that could if the order paid for it. None is
// sold for less than it is owed, or a peer would refuse a large payment and then take a small one.
func (s *Seller) channelsFor(o *order, f *firstPayment) (paid, unpaid *channel.Channel) {
	for _, e := range s.shard.ChannelsOf(o.Peer) {
		switch {
		case e.Closing.Wanted || !e.Stored() || e.Gone():
		case e.Opening.Unpaid():
			z := e.Opening.ZeroConf
			if f.openingFee >= z.Owed+z.Paid && !s.outwaited(o, e) && (z.Order == o.ID || !o.Opened && e.Funding.Capacity >= s.capacityFor(f.amount.Sat())) {
				unpaid = e
			}
		case e.SoonSpendable() >= f.amount && !e.PeerMayRefuse(f.amount):
			paid = e
		}
	}
	return paid, unpaid
}

// awaitsRoom reports whether another order is about to pay for a channel that may then carry this payment too, or be spliced for it.
func (s *Seller) awaitsRoom(o *order, f *firstPayment) bool {
	grows := s.queuesPushes(o) && s.maySplice(o, f)
	return slices.ContainsFunc(s.shard.ChannelsOf(o.Peer), func(e *channel.Channel) bool {
		if !e.Opening.Unpaid() || e.Closing.Wanted || e.Gone() || !grows && e.Funding.Capacity < s.capacityFor(f.amount.Sat()) || s.outwaited(o, e) {
			return false
		}
		buyer := s.orders.byID[e.Opening.ZeroConf.Order]
		return s.carrying(e) || buyer != nil && buyer.complete() != nil
	})
}

// rouse reports whether an order's peer is running, and has it woken if it is not.
func (s *Seller) rouse(o *order, f *firstPayment) bool {
	presence := s.shard.Probe(o.Peer)
	if presence == Absent && !o.woken {
		o.woken = true
		s.shard.Wake(&op.Wake{Reason: op.WakePayment, Peer: o.Peer, Channel: o.ID, Hash: f.hash, Amount: f.amount, Until: f.until})
	}
	return presence == Running
}

func (s *Seller) capacityFor(amount ln.Sat) ln.Sat { return CapacityFor(amount, s.chain.FeeRate()) }

// withinLargest cuts the spare room of a channel that would be larger than the operator allows.
func (s *Seller) withinLargest(capacity ln.Sat) ln.Sat {
	return min(capacity, cmp.Or(s.shared.Accept.MaxCapacity, capacity))
}

// CapacityFor is the size of a channel over which its opener can send an amount, at a feerate.
func CapacityFor(amount ln.Sat, market ln.FeeRate) ln.Sat {
	return max(amount+amount/50+max(fundingMargin, market.Fee(marginWeight)), leastCapacity, market.Fee(capacityWeight))
}

// Tag names an order, or another reason for a channel, in the request to open it.
func Tag(id ln.ShortID) (tag ln.Hash) {
	binary.BigEndian.PutUint64(tag[:], uint64(id))
	return tag
}

// openFor sizes the channel by the amount that its fee is for.
func (s *Seller) openFor(o *order, f *firstPayment) {
	size := f.amount.Sat() + f.spare
	if err := s.checkMarket(f.openingFee, size); err != nil {
		s.shard.Shortfall(o.Peer, o.ID, f.amount, err.Message)
		s.refuseParts(o, err, f.members())
		return
	}
	if err := s.shared.Accept.CheckSize(s.capacityFor(f.amount.Sat()), 1); err != nil {
		s.shard.Shortfall(o.Peer, o.ID, f.amount, err.Error())
		s.refuseParts(o, htlc.ErrNoChannel, f.members())
		return
	}
	// We open no channel for a forward that we would then refuse ourselves.
	if o.payer(f) != 0 && o.free == nil && !s.shard.Conn(o.Peer).Init.Has(lnwire.ClaimWindow) {
		verdict := s.shard.JudgeForward(o.Peer, f.amount-f.openingFee)
		if verdict == risk.Full {
			s.refuseParts(o, channel.ErrStrangersFull, f.members())
		}
		if verdict != risk.Fits {
			return
		}
		s.keepRoom(o, f.amount-f.openingFee)
	}
	sale := &letters.Sale{Payer: o.payer(f), MaxUnpaid: s.shared.Sell.MaxUnpaid, Price: f.openingFee.Sat()}
	s.shard.Tell(&letters.OpenChannel{
		Tag: Tag(o.ID), Channel: op.NewChannel{Peer: o.Peer, Capacity: s.withinLargest(s.capacityFor(size)), ZeroConf: true},
		Sale: sale,
	})
	o.Opening, s.orders.opening[o.Peer] = f.openingFee, true
	s.saveOrder(o)
}

// FirstPayment returns what a peer will get of the payment for which its channel is being opened, or zero.
func (s *Seller) FirstPayment(peer ln.NodeID) ln.Sat {
	for _, o := range s.orders.active {
		if f := o.complete(); o.Peer == peer && o.Opening != 0 && f != nil {
			return max(1, (f.amount - o.Opening).Sat())
		}
	}
	return 0
}

// checkMarket refuses a channel that the feerate has made too dear. The payer may try again when that has fallen.
func (s *Seller) checkMarket(fee ln.Msat, size ln.Sat) *op.Error {
	if err := lsps.FirstChannel.Covered(fee, s.chain.FeeRate()); err != nil {
		return op.Errorf(op.Unavailable, "%v", err)
	}
	return letters.CheckUnasked(s.chain.FeeRate(), max(size, leastCapacity))
}

// ChannelOpened takes the control group's one answer to an OpenChannel.
func (s *Seller) ChannelOpened(m *letters.ChannelOpened) {
	if e := s.shard.Get(m.Channel); m.Failure == nil && (e == nil || e.Closed()) {
		s.shard.Tell(&letters.Unpaid{Channel: m.Channel})
	}
	o := s.orders.byID[ln.ShortID(binary.BigEndian.Uint64(m.Tag[:]))]
	if o == nil { // an override has lost it, and the channel is closed as unpaid
		return
	}
	fee := o.Opening
	delete(s.orders.opening, o.Peer)
	o.Opening, o.Opened, o.retryAt = 0, m.Failure == nil, s.shared.Now.Add(reopenAfter)
	o.withheld = ""
	s.saveOrder(o)
	switch {
	case m.Withheld:
		o.withheld = m.Failure.Message
	case m.Failure == nil:
		if e := s.shard.Use(m.Channel); e != nil {
			e.Opening.Sell(o.ID, fee)
		}
	case m.Failure.Code.Retryable():
	case m.Failure.Code == op.InsufficientFunds:
		if f := o.complete(); f != nil {
			s.shard.Shortfall(o.Peer, o.ID, f.amount, "the wallet cannot fund a channel: "+m.Failure.Message)
		}
		s.refuseParts(o, op.Errorf(op.Unavailable, "the wallet cannot fund a channel"), everyPart)
	default:
		s.log.Warn("could not open a channel for a first payment", "peer", o.Peer, "reason", m.Failure.Message)
		s.refuseParts(o, htlc.ErrNoChannel, everyPart)
	}
}

// deliver offers a payment less a fee. Each part pays its share, since the peer may claim some and fail the rest.
func (s *Seller) deliver(o *order, f *firstPayment, e *channel.Channel, fee ln.Msat) {
	parts := s.takeParts(o, f.members())
	if !e.Opening.Unpaid() && !htlc.IsForward(parts[0].Origin) {
		fee = 0
	}
	left := f.amount
	for i := range parts {
		p, later := &parts[i], ln.Msat(len(parts)-1-i)
		// Each part passes on something and pays something, since an unpaid channel takes no other.
		least := max(1, fee-(left-p.Amount-later))
		p.ExtraFee = max(0, min(max(least, shareOf(fee, p.Amount, left)), p.Amount-1, fee-later))
		fee, left = fee-p.ExtraFee, left-p.Amount
		p.Channel, p.Amount = e.Alias, p.Amount-p.ExtraFee
		s.htlcSwitch.AddHTLC(p)
	}
}

// shareOf returns fee * part / whole, rounded down.
func shareOf(fee, part, whole ln.Msat) ln.Msat {
	hi, lo := bits.Mul64(uint64(fee), uint64(part))
	share, _ := bits.Div64(hi, lo, uint64(whole))
	return ln.Msat(share)
}
