package channel

import (
	"iter"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// Doubt takes an offer from before the restart, unless the channel knows that it never carried it. Cleared or Ended follows.
func (c *Channel) Doubt(o htlc.Outgoing) bool {
	if c.isOpen() && c.Closing.Sealed() && !htlc.IsForward(o.Origin) {
		return false // No later state can have taken it.
	}
	return c.doubt(o)
}

func (c *Channel) doubt(o htlc.Outgoing) bool {
	closing := c.onChain() && c.Guard.InDoubt() && htlc.IsForward(o.Origin)
	if !closing && (!c.Guard.InDoubt() || !c.isOpen()) {
		return false
	}
	c.Doubts.AddOffer(o)
	if closing {
		r := c.resolver()
		r.frozen.HTLCs, r.unsavedFrozen = freezeDoubted(r.frozen.HTLCs, &c.Doubts), true
		r.monitor.Extend()
	}
	return true
}

// MayHavePaid reports whether a channel was given an offer to Doubt, and has not ruled out that the peer is paid for it.
func MayHavePaid(c *Channel, origin []byte) bool {
	for i := range c.doubted(origin) {
		if !c.resolver().monitor.Failed(i) {
			return true
		}
	}
	return c.Doubts.HasOffer(origin)
}

// doubted lists a Monitor's doubted offers with an origin, or with any if that is nil.
func (c *Channel) doubted(origin []byte) iter.Seq2[int, *onchain.HTLC] {
	return func(yield func(int, *onchain.HTLC) bool) {
		for i, r := 0, c.resolver(); r != nil && i < len(r.frozen.HTLCs); i++ {
			h := &r.frozen.HTLCs[i]
			if h.ID >= onchain.UnrecordedID && h.Offered && (origin == nil || htlc.SameOrigin(h.Origin, origin)) && !yield(i, h) {
				return
			}
		}
	}
}

// DoubtedForwards lists those of a closing channel that wait for a payout of their own.
func DoubtedForwards(c *Channel) (offers []htlc.Outgoing) {
	for i, h := range c.doubted(nil) {
		if htlc.IsPlainForward(h.Origin) && c.resolver().monitor.Open(i) {
			offers = append(offers, htlc.Outgoing{Channel: c.Alias, Amount: h.Amount, ExtraFee: h.ExtraFee, Hash: h.Hash, Expiry: h.Expiry, Origin: h.Origin})
		}
	}
	return offers
}

// SettleDoubted has Ended follow for a doubted offer, if this channel has paid for its preimage, and reports whether so.
func SettleDoubted(c *Channel, origin []byte, preimage ln.Preimage) bool {
	for i, h := range c.doubted(origin) {
		if monitor := c.resolver().monitor; !monitor.Reported(i) && monitor.HasPaid(h.Hash) {
			monitor.Concede(i, preimage)
			return true
		}
	}
	return false
}

// DismissDoubted forgets a doubted offer that is booked elsewhere, and reports whether the channel had it.
// An Ended that it has raised for the offer in this Step must then be ignored.
func DismissDoubted(c *Channel, origin []byte) bool {
	if !MayHavePaid(c, origin) {
		return false
	}
	c.Doubts.Offers = slices.DeleteFunc(c.Doubts.Offers, func(o *htlc.Outgoing) bool { return htlc.SameOrigin(o.Origin, origin) })
	for i, h := range c.doubted(origin) {
		if r := c.resolver(); r.monitor.Dismiss(i) {
			r.Forfeited -= h.Amount
			r.dismissed = append(r.dismissed, h.Origin)
		}
	}
	return true
}

// Dismissed reports whether an Ended is such a one.
func Dismissed(c *Channel, origin []byte) bool {
	r := c.resolver()
	return r != nil && slices.ContainsFunc(r.dismissed, func(other []byte) bool { return htlc.SameOrigin(other, origin) })
}

// Carries reports whether the channel has an offer with that origin, and has yet to say how it ended.
func (c *Channel) Carries(origin []byte) bool {
	return slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool {
		return !h.Incoming && h.Preimage == nil && htlc.SameOrigin(h.Origin, origin)
	})
}

// MayHaveLostState reports whether the channel may carry, or have closed with, HTLCs that this disk lacks.
func (c *Channel) MayHaveLostState() bool {
	kind := c.Progress().Kind
	return kind == onchain.Unknown || kind == onchain.Lost || kind == onchain.Unspent && c.Guard.InDoubt()
}

// AbandonArrivals is for a node that is about to stop. It reports whether any HTLC is arriving.
func (c *Channel) AbandonArrivals() (some bool) {
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && !c.commits.Committed(h) {
			c.Doubts.Abandon(h.ID)
			some = true
		}
	}
	return some
}

// noteDoubts follows the rewinding of a loaded channel, which has taken back its unsigned offers.
func (c *Channel) noteDoubts() {
	c.Drain(func(event events.Event) {
		ended, _ := event.(*events.Ended)
		taken := ended != nil && ended.Unsigned != nil && !ended.Unsigned.Bare() && c.doubt(*ended.Unsigned)
		if !taken {
			c.raise(event)
		}
	})
	d := &c.Doubts
	d.Rewind(c.commits.NextIncoming())
	for _, h := range c.commits.HTLCs() {
		switch {
		case !c.Guard.MayHaveForked() || !h.Incoming:
		case !c.commits.Committed(h) && c.offChain() && c.Closing.Sealed() && c.Closing.Guarded: // any later state has refused it
		case !c.commits.Committed(h):
			d.Inherit(h.ID)
		case h.Outcome() == nil && c.isOpen():
			d.AddUnanswered(h.ID)
		}
	}
	// Once a cluster has gone back, its failovers count as starts too, so that a later loss that leaves no sign cannot reverse all that came between.
	if c.offChain() && (c.Guard.MayHaveForked() || d.Started != nil) {
		here := c.noteStart()
		if c.Guard.Restored() {
			d.Copied = &here
		}
	}
}

// noteWake comes before each offer of the peer's, since a connection can outlast a short suspension.
func (c *Channel) noteWake() {
	if c.Doubts.Slept(c.env.Runs()) {
		c.noteStart()
	}
}

func (c *Channel) noteStart() recovery.Fork {
	here := recovery.Fork{Number: c.commits.AckedNumber(), HTLC: c.commits.NextIncoming(), Ours: c.commits.Paid().Ours}
	earlier := c.Doubts.Start(here, c.env.Runs())
	if earlier != nil {
		receiptsOf(c).keepFork(earlier)
	}
	return here
}

// provedOld takes only what a peer cannot bring about on a current disk. A close that lacks HTLCs is not that,
// nor the spend of a funding that was never seen to need our signature, or that needs no other.
func (r *resolver) provedOld() bool {
	c := r.c
	cl, kind := &c.Closing, r.Progress.Kind
	unrecorded := kind == onchain.Unknown || kind == onchain.Lost || kind == onchain.Mutual && cl.RemoteScript == nil
	return c.Guard.Proved || unrecorded && c.Opening.Height != 0 && !c.bothEndsOurs()
}

// noteLostClose finds a cooperative close that only a later state can have signed. An HTLC alone is no sign of that,
// since the peer can add one while it holds our signature. But no such HTLC changes what the close pays us.
func (r *resolver) noteLostClose(b *chain.Block) {
	c, tx := r.c, b.Tx(r.monitor.ClosedBy())
	if tx == nil || r.monitor.ClosedAs() != onchain.Mutual {
		return
	}
	held := slices.ContainsFunc(c.commits.HTLCs(), c.commits.LetIn)
	if c.Closing.RemoteScript == nil || held && (c.Guard.RolledBack() || !c.coop.FitsBalance(tx)) {
		r.monitor.MarkBehind()
	}
}

// noteOutdated follows each Act.
func (r *resolver) noteOutdated() {
	if c := r.c; !r.outdated && r.provedOld() && !c.Recovers() && !c.Guard.RolledBack() {
		r.outdated = true
		c.raise(&events.Outdated{})
	}
}

// disownAnswers says, once the disk is proved old, whose fate it cannot know.
func (r *resolver) disownAnswers() {
	c := r.c
	if !r.monitor.Behind() && !c.Guard.RolledBack() {
		return
	}
	for _, id := range c.Doubts.TakeUnanswered() {
		if h := c.commits.Find(true, id); h != nil {
			c.raise(&events.Untold{Channel: c.Alias, ID: id, Hash: h.Hash})
		}
	}
}

func (c *Channel) expireDoubted() {
	if !c.Doubts.HasExpired(c.env.Height) || c.env.AwaitsResumption() {
		return
	}
	for _, o := range c.Doubts.Expire(c.env.Height) {
		c.raise(&events.Ended{Origin: o.Origin, Hash: o.Hash, Outcome: Outcome{Local: op.Errorf(op.PeerOffline, "channel %v has been offline since a restart", c.Alias)}})
	}
}

// freezeDoubted adds the doubted offers to a Monitor's list, as HTLCs that are in none of the commitments that we know.
func freezeDoubted(list []onchain.HTLC, d *recovery.Doubts) []onchain.HTLC {
	open, refunded := d.TakeOffers()
	for i, o := range slices.Concat(open, refunded) {
		list = append(list, onchain.HTLC{
			Offered: true, ID: onchain.UnrecordedID + uint64(len(list)), Amount: o.Amount, Hash: o.Hash, Expiry: o.Expiry, Origin: o.Origin, Own: !htlc.IsForward(o.Origin),
			Windowed: risk.UnrecordedForward(o.Expiry, htlc.Slack(o.Origin)).Windowed, Reported: i >= len(open), ExtraFee: o.ExtraFee,
		})
	}
	return list
}

// learn takes the peer's word that it claims an HTLC of ours. Only the lost state knew the id of a doubted one.
func (r *resolver) learn(id uint64, preimage ln.Preimage) {
	if r.c.commits.Find(false, id) == nil {
		r.monitor.LearnUnrecorded(id, preimage)
	}
	r.monitor.Learn(id, preimage)
}
