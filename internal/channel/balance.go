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

func (c *Channel) dustExposure() (total ln.Msat) {
	for _, h := range c.htlcs {
		if c.isDust(h.Amount) {
			total += h.Amount
		}
	}
	return total
}

// room is what is left on the tightest funding. It counts every HTLC that is listed against the
// side that offered it, and credits none, so it holds for every commitment that can come next.
type room struct {
	// send and receive are what each side can offer in one more HTLC. They may be negative.
	send, receive ln.Msat
	// peerCanPay says whether an opening peer can pay the fee for one more output.
	peerCanPay bool
	offered    int
	inFlight   ln.Msat
}

// room works at the given commitment fee rate, or at a pending one that is higher.
func (c *Channel) room(rate ln.FeeRate) room {
	for _, fee := range c.Fees {
		rate = max(rate, fee.Rate)
	}
	r := room{send: ln.MaxMoney.Msat(), receive: ln.MaxMoney.Msat(), peerCanPay: true}
	ours, theirs, outputs := c.Ours, c.Theirs, 0
	for _, h := range c.htlcs {
		if h.Incoming {
			theirs -= h.Amount
		} else {
			ours -= h.Amount
			r.offered++
			r.inFlight += h.Amount
		}
		if !c.Local.Trims(h.Amount) || !c.Remote.Trims(h.Amount) {
			outputs++
		}
	}
	// The opener keeps enough to take one more HTLC at twice the rate.
	buffer, cost := commit.Cost(2*rate, outputs+2).Msat(), commit.Cost(rate, outputs+1).Msat()
	on := func(s *stake) {
		send := ours + (s.LocalDelta - s.LocalReserve).Msat()
		receive := theirs + (s.RemoteDelta - s.RemoteReserve).Msat()
		if c.Opener {
			send -= buffer
		} else {
			dips := outputs < dipHTLCs && receive+s.RemoteReserve.Msat() >= cost
			r.peerCanPay = r.peerCanPay && (receive >= cost || dips)
			receive -= buffer
		}
		r.send, r.receive = min(r.send, send), min(r.receive, receive)
	}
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
	return r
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
	case !r.peerCanPay && (!c.Local.Trims(amount) || !c.Remote.Trims(amount)):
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

// checkPeerBalance checks that the peer can afford v on every funding.
func (c *Channel) checkPeerBalance(v view, reserve bool) error {
	left := v.theirs
	if !c.Opener {
		left -= commit.Cost(v.rate, v.outputs(&c.Local.Party)).Msat()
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

// checkRelays checks that our commitment v pays enough to relay on each funding. What the opener
// cannot afford comes off the fee, and updates that cross can each be affordable alone.
func (c *Channel) checkRelays(v view, fundings []*funding) error {
	least := commit.Cost(ln.MinFeeRate, v.outputs(&c.Local.Party))
	for _, f := range fundings {
		balance := v.theirs.Sat() + f.Stake.RemoteDelta
		if c.Opener {
			balance = v.ours.Sat() + f.Stake.LocalDelta
		}
		if balance < least {
			return errors.New("the opener has too little left for a commitment that relays")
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
