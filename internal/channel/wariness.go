package channel

import (
	"slices"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/risk"
)

// wariness is what a channel stores because its disk may be old.
type wariness struct {
	Spell *spell `cbor:"3,keyasint,omitzero"`
	// Doubted are offers that this disk has not signed, and that a later state, if we have lost one, may have.
	Doubted []*htlc.Offer `cbor:"4,keyasint,omitempty"`
	// Refunded are the forwards among them that have been given up, and are a loss if they were made.
	Refunded []*htlc.Offer `cbor:"10,keyasint,omitempty"`
	// Inherited is above the id of each incoming HTLC that such a disk had yet to give to the switch.
	Inherited uint64 `cbor:"5,keyasint,omitzero"`
	// Abandoned is above the id of each that was arriving as the node stopped. No later state forwards those.
	Abandoned uint64 `cbor:"6,keyasint,omitzero"`
	// Unanswered has the incoming HTLCs that it had not answered. A later state may have, and otherwise than we do.
	Unanswered []uint64 `cbor:"7,keyasint,omitempty"`
	// Started is the last load from such a disk, and Copied the last with a sign that it was old.
	Started *fork `cbor:"8,keyasint,omitzero"`
	Copied  *fork `cbor:"9,keyasint,omitzero"`
}

// Doubt takes an offer from before the restart, unless the channel knows that it never carried it. Cleared or Ended follows.
func (c *Channel) Doubt(o htlc.Offer) bool {
	if c.Stage == active && c.Closing.sealed() && !htlc.IsForward(o.Origin) {
		return false // No later state can have taken it.
	}
	return c.doubt(o)
}

func (c *Channel) doubt(o htlc.Offer) bool {
	closing := c.ClosesUnsure() && htlc.IsForward(o.Origin)
	if !closing && (!c.Guard.InDoubt() || c.Stage != active) {
		return false
	}
	o.Origin, o.Onion = htlc.ToStore(o.Origin, nil)
	c.Wariness.Doubted = append(c.Wariness.Doubted, &o)
	if closing {
		r := c.resolver
		r.frozen.HTLCs, r.unsavedFrozen = c.freezeDoubted(r.frozen.HTLCs), true
		r.closer.Extend()
	}
	return true
}

// MayHavePaid reports whether a channel was given an offer to Doubt, and has not ruled out that the peer is paid for it.
func MayHavePaid(c *Channel, origin []byte) bool {
	if r := c.resolver; r != nil {
		for i, h := range r.frozen.HTLCs {
			if h.ID >= onchain.UnrecordedID && h.Offered && htlc.SameOrigin(h.Origin, origin) && !r.closer.Failed(i) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.Wariness.Doubted, func(o *htlc.Offer) bool { return htlc.SameOrigin(o.Origin, origin) })
}

// Carries reports whether the channel has an offer with that origin, and has yet to say how it ended.
func (c *Channel) Carries(origin []byte) bool {
	return slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool {
		return !h.Incoming && h.Preimage == nil && htlc.SameOrigin(h.Origin, origin)
	})
}

// ClosesUnsure reports whether the channel has gone on chain with a state that is old, or may be.
func (c *Channel) ClosesUnsure() bool { return c.Stage == onChain && c.Guard.InDoubt() }

// MayHaveLostState reports whether the channel may carry, or have closed with, HTLCs that this disk lacks.
func (c *Channel) MayHaveLostState() bool {
	kind := c.Closing.Progress.Kind
	return kind == onchain.Unknown || kind == onchain.Lost || kind == onchain.Unspent && c.Guard.InDoubt()
}

// Inherited reports whether an incoming HTLC was loaded from a disk that may be old.
func (c *Channel) Inherited(id uint64) bool { return id < c.Wariness.Inherited }

// Abandoned reports whether an incoming HTLC is not to be forwarded. One that is inherited may have been.
func (c *Channel) Abandoned(id uint64) bool { return id < c.Wariness.Abandoned && !c.Inherited(id) }

// AbandonArrivals is for a node that is about to stop. It reports whether any HTLC is arriving.
func (c *Channel) AbandonArrivals() (some bool) {
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && !c.commits.Committed(h) {
			c.Wariness.Abandoned, some = max(c.Wariness.Abandoned, h.ID+1), true
		}
	}
	return some
}

// noteInherited follows the rewinding of a loaded channel. A peer's numbers are the same before and after it
// revokes, so they cannot show that a later state did not get that revocation, and forward these HTLCs.
func (c *Channel) noteInherited() {
	c.Wariness.Abandoned = min(c.Wariness.Abandoned, c.commits.NextIncoming()) // the ids of unsigned ones are used again
	for _, h := range c.commits.HTLCs() {
		switch w := &c.Wariness; {
		case !c.Guard.MayHaveForked() || !h.Incoming:
		case !c.commits.Committed(h) && c.Abandoned(h.ID):
		case !c.commits.Committed(h):
			w.Inherited = max(w.Inherited, h.ID+1)
		case h.Outcome() == nil && c.Stage == active && !slices.Contains(w.Unanswered, h.ID):
			w.Unanswered = append(w.Unanswered, h.ID)
		}
	}
}

// provedOld takes only what a peer cannot bring about on a current disk. A close that lacks HTLCs is not that,
// nor the spend of a funding that was never seen to need our signature.
func (c *Channel) provedOld() bool {
	cl, kind := &c.Closing, c.Closing.Progress.Kind
	unrecorded := kind == onchain.Unknown || kind == onchain.Lost || kind == onchain.Mutual && cl.RemoteScript == nil
	return c.Guard.Proved || unrecorded && c.Opening.Height != 0
}

// noteOutdated follows each Act.
func (r *resolver) noteOutdated() {
	if c := r.c; !r.outdated && c.provedOld() && !c.Recovers() && !c.Guard.RolledBack() {
		r.outdated = true
		c.raise(&events.Outdated{})
	}
}

// disownAnswers says, once the disk is proved old, whose fate it cannot know.
func (r *resolver) disownAnswers() {
	c := r.c
	if !r.closer.Behind() && !c.Guard.RolledBack() {
		return
	}
	for _, id := range c.Wariness.Unanswered {
		if h := c.commits.Find(true, id); h != nil {
			c.raise(&events.Untold{Channel: c.Alias, ID: id, Hash: h.Hash})
		}
	}
	c.Wariness.Unanswered = nil
}

// doubtUnsigned follows the rewinding of a loaded channel, which has taken back its unsigned offers.
func (c *Channel) doubtUnsigned() {
	c.Drain(func(event events.Event) {
		if ended, ok := event.(*events.Ended); !ok || ended.Unsigned == nil || ended.Unsigned.Bare() || !c.doubt(*ended.Unsigned) {
			c.raise(event)
		}
	})
}

// clearDoubts follows the peer's word that our state is current.
func (c *Channel) clearDoubts() {
	for _, o := range c.Wariness.Doubted {
		c.raise((*events.Cleared)(o))
	}
	c.Wariness.Doubted, c.Wariness.Refunded, c.Wariness.Unanswered = nil, nil, nil
}

// expireDoubted gives up the forwards of a peer that has stayed away, when a close would. A payment of ours can wait.
func (c *Channel) expireDoubted() {
	c.Wariness.Doubted = slices.DeleteFunc(c.Wariness.Doubted, func(o *htlc.Offer) bool {
		over := htlc.IsForward(o.Origin) && c.env.Height >= risk.UnrecordedForward(o.Expiry, htlc.Slack(o.Origin)).GiveUpAt() && !c.justResumed()
		if over {
			c.Wariness.Refunded = append(c.Wariness.Refunded, o)
			c.raise(&events.Ended{Origin: o.Origin, Outcome: Outcome{Local: op.Errorf(op.PeerOffline, "channel %v has been offline since a restart", c.Alias)}})
		}
		return over
	})
}

// freezeDoubted adds the doubted offers to a Closer's list, as HTLCs that are in none of the commitments that we know.
func (c *Channel) freezeDoubted(list []onchain.HTLC) []onchain.HTLC {
	for i, o := range slices.Concat(c.Wariness.Doubted, c.Wariness.Refunded) {
		list = append(list, onchain.HTLC{
			Offered: true, ID: onchain.UnrecordedID + uint64(len(list)), Amount: o.Amount, Hash: o.Hash, Expiry: o.Expiry, Origin: o.Origin, Own: !htlc.IsForward(o.Origin),
			Windowed: risk.UnrecordedForward(o.Expiry, htlc.Slack(o.Origin)).Windowed, Reported: i >= len(c.Wariness.Doubted),
		})
	}
	c.Wariness.Doubted, c.Wariness.Refunded = nil, nil
	return list
}

// learn takes the peer's word that it claims an HTLC of ours. Only the lost state knew the id of a doubted one.
func (r *resolver) learn(id uint64, preimage ln.Preimage) {
	if r.c.commits.Find(false, id) == nil {
		hash := preimage.Hash()
		for _, h := range r.frozen.HTLCs {
			if h.ID >= onchain.UnrecordedID && h.Hash == hash {
				r.closer.Learn(h.ID, preimage)
			}
		}
	}
	r.closer.Learn(id, preimage)
}
