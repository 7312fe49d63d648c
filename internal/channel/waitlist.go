package channel

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const (
	// A member that has missed maxMissed settlements in a row holds up no more of them. For wakeFor
	// after the first, it is still woken ahead of the timer's.
	maxMissed = 3
	wakeFor   = 7 * 24 * time.Hour
)

// peerRequest is the hub's copy of the member's request. The member's own is the one that counts: it
// confirms or withdraws this one on each connection.
type peerRequest struct {
	ID       uint64    `cbor:"1,keyasint"`
	Amount   ln.Sat    `cbor:"2,keyasint"`
	FeeLimit ln.Sat    `cbor:"3,keyasint"`
	Inbound  ln.Sat    `cbor:"4,keyasint,omitzero"`
	Received time.Time `cbor:"5,keyasint"`
	// Unadmitted says that it buys capacity, from a peer that had not shown the token.
	Unadmitted bool `cbor:"6,keyasint,omitzero"`
	// LeftOut says why its last settlement, or replacement, went on without it.
	LeftOut string `cbor:"7,keyasint,omitzero"`
}

// missed counts the settlements that a member has slept through since it was last heard.
type missed struct {
	Count int       `cbor:"1,keyasint"`
	Since time.Time `cbor:"2,keyasint"`
}

// Waiting reports whether the channel has a request for the hub's next settlement.
func (c *Channel) Waiting() bool {
	return (c.peerRequestDue() || c.ownRequestDue()) && c.isHub() && c.part() == nil && c.cannotJoin() == ""
}

// WorthWaitingFor reports whether a settlement should wait for the member to be woken.
func (c *Channel) WorthWaitingFor() bool { return c.Missed.Count < maxMissed }

// WorthWaking reports whether the member should be woken ahead of a settlement.
func (c *Channel) WorthWaking() bool {
	return c.Missed.Count == 0 || c.env.Now.Before(c.Missed.Since.Add(wakeFor))
}

// withdraw forgets the member's request, if it is that one.
func (c *Channel) withdraw(id uint64) {
	if c.PeerRequest != nil && c.PeerRequest.ID == id {
		c.PeerRequest = nil
	}
}

// memberHeard notes that the member is running.
func (c *Channel) memberHeard() {
	if s := as[*hubSplice](c); s != nil {
		s.reportBack()
	}
	c.Missed = missed{}
}

// nextSettlement is zero if the channel has none, or the hub settles only on command.
func (c *Channel) nextSettlement() time.Time {
	switch {
	case c.isHub():
		return c.env.Schedule.Next(c.env.Now)
	case c.isMember():
		return c.Schedule.Next(c.env.Now)
	}
	return time.Time{}
}

// peerSplice describes the member's request, or returns nil.
func (c *Channel) peerSplice() *op.PeerSplice {
	r, p := c.PeerRequest, as[*hubSplice](c)
	if r == nil || c.Stage != active {
		return nil
	}
	v := &op.PeerSplice{Amount: r.Amount, FeeLimit: r.FeeLimit, Inbound: r.Inbound, Received: r.Received, Status: op.SpliceQueued, LeftOut: r.LeftOut, Missed: c.Missed.Count}
	if p != nil && p.PeerRequest == r.ID {
		v.Status, v.Settlement = op.SpliceNegotiating, p.Roll
		if slices.ContainsFunc(p.Candidates, func(k *settlementCandidate) bool { return k.Phase == memberSigned }) {
			v.Status = op.SplicePending
		}
	}
	return v
}
