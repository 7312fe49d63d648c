package channel

import (
	"errors"

	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// dipHTLCs is how many HTLCs an opener may be sent while their fee takes it below its reserve.
// Otherwise a splice that raises the reserve could leave it unable ever to receive.
const dipHTLCs = 5

func (c *Channel) isDust(amount ln.Msat) bool { return c.Local.Trims(amount) || c.Remote.Trims(amount) }

// hasOutput reports whether an HTLC is big enough for an output in either commitment.
func (c *Channel) hasOutput(amount ln.Msat) bool {
	return !c.Local.Trims(amount) || !c.Remote.Trims(amount)
}

func (c *Channel) dustExposure() (total ln.Msat) {
	for _, h := range c.htlcs {
		if c.isDust(h.Amount) {
			total += h.Amount
		}
	}
	return total
}

// tally counts every HTLC that is listed against the side that offered it, and credits none, so it
// holds for every commitment that can come next.
type tally struct {
	ours, theirs ln.Msat
	// outputs counts those of both sides, and crossed those of ours that mayHaveCrossed.
	outputs, crossed int
	offered          int
	inFlight         ln.Msat
}

func (c *Channel) tally() tally {
	t := tally{ours: c.Ours, theirs: c.Theirs}
	for _, h := range c.htlcs {
		if h.Incoming {
			t.theirs -= h.Amount
		} else {
			t.ours -= h.Amount
			t.offered++
			t.inFlight += h.Amount
		}
		if c.hasOutput(h.Amount) {
			t.outputs++
			if c.mayHaveCrossed(h) {
				t.crossed++
			}
		}
	}
	return t
}

// room is what is left on the tightest funding.
type room struct {
	tally
	// send and receive are what each side can offer in one more HTLC. They may be negative.
	send, receive ln.Msat
	// peerCanPay says whether an opening peer can pay the fee for one more output.
	peerCanPay bool
	// spare is what we can offer and still make up for such a peer's shortfall.
	spare ln.Msat
}

// room works at the given commitment fee rate, or at a pending one that is higher.
func (c *Channel) room(rate ln.FeeRate) room {
	for _, fee := range c.Fees {
		rate = max(rate, fee.Rate)
	}
	all := ln.MaxMoney.Msat()
	r := room{tally: c.tally(), send: all, receive: all, spare: all, peerCanPay: true}
	// The opener keeps enough to take one more HTLC at twice the rate.
	buffer, cost := commit.Cost(2*rate, r.outputs+2).Msat(), commit.Cost(rate, r.outputs+1).Msat()
	c.eachStake(func(s *stake) {
		send := r.ours + (s.LocalDelta - s.LocalReserve).Msat()
		receive := r.theirs + (s.RemoteDelta - s.RemoteReserve).Msat()
		if c.Opener {
			send = min(send-buffer, c.spareForCrossing(s, &r.tally))
		} else {
			dips := r.outputs < dipHTLCs && receive+s.RemoteReserve.Msat() >= cost
			shortfall := c.worstShortfall(s, &r.tally)
			r.peerCanPay = r.peerCanPay && (receive >= cost || dips) && (shortfall == 0 || c.SharesFee)
			if c.SharesFee {
				r.spare = min(r.spare, r.ours+(s.LocalDelta-shortfall).Msat())
			}
			receive -= buffer
		}
		r.send, r.receive = min(r.send, send), min(r.receive, receive)
	})
	return r
}

// eachStake visits every funding that a payment must fit, also one that is only planned.
func (c *Channel) eachStake(on func(*stake)) {
	on(&c.Funding.Stake)
	for _, k := range c.Candidates {
		on(&k.Stake)
	}
	if c.Part != nil {
		on(&c.Part.Stake)
	}
	if s := c.queuedStake(); s != nil {
		on(s)
	}
}

func (c *Channel) canOffer(amount ln.Msat) *op.Error {
	r := c.room(c.Rate)
	switch {
	case amount < max(1, c.Remote.MinHTLC):
		return op.Errorf(op.Invalid, "channel %v carries no less than %d msat", c.Alias, max(1, c.Remote.MinHTLC))
	case amount > r.send && amount <= r.send+c.lingering():
		return op.Errorf(op.Busy, "channel %v is still settling the payments that it needs for this one", c.Alias)
	case amount > r.send:
		return op.Errorf(op.InsufficientFunds, "channel %v can send %d msat", c.Alias, max(0, r.send))
	case uint64(amount) > c.Remote.MaxInFlight:
		return op.Errorf(op.InsufficientFunds, "channel %v carries no more than %d msat", c.Alias, c.Remote.MaxInFlight)
	case r.offered >= int(c.Remote.MaxHTLCs) || uint64(r.inFlight+amount) > c.Remote.MaxInFlight:
		return op.Errorf(op.Busy, "channel %v has too many payments in flight", c.Alias)
	case c.isDust(amount) && c.dustExposure()+amount > maxDustExposure:
		return op.Errorf(op.Busy, "channel %v has too many small payments in flight", c.Alias)
	case !r.peerCanPay && c.hasOutput(amount), amount > r.spare:
		return op.Errorf(op.Busy, "the peer of channel %v cannot pay the fee for another payment", c.Alias)
	}
	return nil
}

func (c *Channel) checkPeerAdd(v view) error {
	count, total := 0, uint64(0)
	for _, h := range v.htlcs {
		if h.Incoming {
			count++
			total += uint64(h.Amount)
		}
	}
	if count > int(c.Local.MaxHTLCs) || total > c.Local.MaxInFlight {
		return errors.New("more HTLCs in flight than we accept")
	}
	return c.checkPeerBalance(v, true)
}

// checkPeerBalance checks that the peer can afford v on every funding, but for what it could not know of.
func (c *Channel) checkPeerBalance(v view, reserve bool) error {
	left := v.theirs
	if !c.Opener {
		known := 0
		for _, h := range v.htlcs {
			if !c.Local.Trims(h.Amount) && !c.mayHaveCrossed(h) {
				known++
			}
		}
		left -= commit.Cost(v.rate, known).Msat()
	}
	for _, f := range c.fundings(anyCandidate) {
		least := ln.Sat(0)
		if reserve {
			least = f.Stake.RemoteReserve
		}
		if left+(f.Stake.RemoteDelta-least).Msat() < 0 {
			return errors.New("the peer cannot afford its update")
		}
	}
	return nil
}

// checkStake checks a new funding against v: nobody takes more than they have, whoever takes money
// out keeps their reserve, and the opener can still pay for the commitment.
func (c *Channel) checkStake(s stake, v view) error {
	cost := commit.Cost(v.rate, max(v.outputs(&c.Local.Party), v.outputs(&c.Remote.Party)))
	fits := func(balance ln.Msat, delta, reserve ln.Sat, opener bool) bool {
		if delta >= 0 {
			return true
		}
		if opener {
			reserve += cost
		}
		return balance+(delta-reserve).Msat() >= 0
	}
	switch capacity := c.Funding.Capacity + s.LocalDelta + s.RemoteDelta; {
	case !fits(v.ours, s.LocalDelta, s.LocalReserve, c.Opener):
		return errors.New("the splice would take our balance below its reserve")
	case !fits(v.theirs, s.RemoteDelta, s.RemoteReserve, !c.Opener):
		return errors.New("the splice would take the peer's balance below its reserve")
	case capacity > ln.MaxMoney:
		return errors.New("the splice would make the channel impossibly large")
	}
	return nil
}
