package channel

import (
	"slices"

	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
	htlcpkg "harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// Outcome is how an HTLC was removed.
type Outcome = htlcpkg.Outcome

// badOnion is the bit of a failure code that update_fail_malformed_htlc must set.
const badOnion = 0x8000

// cut is a point in both update logs: how many of our updates, and of the peer's, come before it.
type cut struct {
	Own, Peer uint64
}

// commitment is one side's commitment, on every funding.
type commitment struct {
	Number uint64
	Cut    cut
	Point  curve.Point
}

// feeUpdate is an update_fee that is not yet irrevocable. Seq counts in the opener's log.
type feeUpdate struct {
	Seq  uint64
	Rate ln.FeeRate
}

// round is the stored state that every commitment changes.
type round struct {
	// Ours and Theirs are the balances on the current funding, and Rate the fee rate, before any
	// update that is still listed.
	Ours, Theirs ln.Msat
	Rate         ln.FeeRate
	Fees         []feeUpdate
	// Next is the end of both logs, and NextID holds the ids of each side's next HTLC.
	Next, NextID cut

	// Held is our commitment. Acked is the peer's oldest unrevoked one, and Signed the one after
	// it, from when we sign it until the peer revokes Acked.
	Held, Acked commitment
	Signed      *commitment
	// The points of each side's commitment after Held and Acked.
	NextLocalPoint, NextRemotePoint curve.Point
	// RevokedLast says which of our last revocation and last signature was sent second.
	RevokedLast bool
}

// latest returns the last commitment that we signed for the peer.
func (r *round) latest() commitment {
	if r.Signed != nil {
		return *r.Signed
	}
	return r.Acked
}

// settled reports whether every update is irrevocable.
func (r *round) settled() bool {
	return r.Signed == nil && r.Held.Cut == r.Next && r.Acked.Cut == r.Next
}

// htlc is a payment from its addition until its removal is irrevocable.
type htlc struct {
	Incoming bool
	ID       uint64
	Amount   ln.Msat
	Hash     ln.Hash
	Expiry   uint32
	Fees     lnwire.ClaimFees
	// AddSeq counts in the log of the side that offered it.
	AddSeq uint64
	// Since is the first of the peer's commitments that could hold it.
	Since  uint64
	Origin []byte
	// Preimage outlives the removal that brought it, which a disconnection can take back.
	Preimage *ln.Preimage
	Removal  *removal

	// onion is kept until it has been forwarded or acknowledged. Dropping it is not worth a write.
	onion []byte
	// claimedAt is the tip when we got an incoming HTLC's preimage, or 0 if that was before a restart.
	claimedAt int32

	dirty, stored bool
}

// removal is an HTLC's end. One of ours waits, without a place in the log, while the channel is
// paused or offline.
type removal struct {
	Outcome Outcome
	Logged  bool
	// Seq counts in the log of the side that was offered the HTLC.
	Seq uint64
}

// ends returns the counts that an HTLC's addition and removal are compared with.
func (h *htlc) ends(at cut) (add, remove uint64) {
	if h.Incoming {
		return at.Peer, at.Own
	}
	return at.Own, at.Peer
}

func (h *htlc) addedBy(at cut) bool {
	add, _ := h.ends(at)
	return h.AddSeq < add
}

func (h *htlc) removedBy(at cut) bool {
	_, remove := h.ends(at)
	return h.Removal != nil && h.Removal.Logged && h.Removal.Seq < remove
}

// pay moves the amount of a removed HTLC to the side that won it.
func (h *htlc) pay(ours, theirs *ln.Msat) {
	if h.Removal.Outcome.Preimage == nil {
		return
	}
	amount := h.Amount
	if !h.Incoming {
		amount = -amount
	}
	*ours += amount
	*theirs -= amount
}

func (c *Channel) find(incoming bool, id uint64) *htlc {
	for _, h := range c.htlcs {
		if h.ID == id && h.Incoming == incoming {
			return h
		}
	}
	return nil
}

// view is what a commitment holds on the current funding.
type view struct {
	ours, theirs ln.Msat
	rate         ln.FeeRate
	htlcs        []*htlc
}

func (c *Channel) openerCount(at cut) uint64 {
	if c.Opener {
		return at.Own
	}
	return at.Peer
}

func (c *Channel) rateAt(at cut) ln.FeeRate {
	rate := c.Rate
	for _, fee := range c.Fees {
		if fee.Seq < c.openerCount(at) {
			rate = fee.Rate
		}
	}
	return rate
}

func (c *Channel) view(at cut) view {
	v := view{ours: c.Ours, theirs: c.Theirs, rate: c.rateAt(at), htlcs: make([]*htlc, 0, len(c.htlcs))}
	for _, h := range c.htlcs {
		switch {
		case !h.addedBy(at):
		case h.removedBy(at):
			h.pay(&v.ours, &v.theirs)
		case h.Incoming:
			v.theirs -= h.Amount
			v.htlcs = append(v.htlcs, h)
		default:
			v.ours -= h.Amount
			v.htlcs = append(v.htlcs, h)
		}
	}
	return v
}

// outputs counts the HTLCs that are big enough for an output in the owner's commitment.
func (v view) outputs(owner *commit.Party) (n int) {
	for _, h := range v.htlcs {
		if !owner.Trims(h.Amount) {
			n++
		}
	}
	return n
}

// fold retires the fee updates and removals that have become irrevocable.
func (c *Channel) fold() {
	final := cut{Own: c.Held.Cut.Own, Peer: c.Acked.Cut.Peer}
	c.Fees = slices.DeleteFunc(c.Fees, func(fee feeUpdate) bool {
		done := fee.Seq < c.openerCount(final)
		if done {
			c.Rate = fee.Rate
		}
		return done
	})
	c.htlcs = slices.DeleteFunc(c.htlcs, func(h *htlc) bool {
		if !h.removedBy(final) {
			return false
		}
		h.pay(&c.Ours, &c.Theirs)
		switch {
		case h.Incoming || h.Removal.Outcome.Preimage != nil:
		case h.Preimage == nil:
			c.raise(&Ended{Origin: h.Origin, Outcome: h.Removal.Outcome})
		default:
			c.raise((*Loss)(c.loss(h)))
		}
		c.retire(h)
		return true
	})
}

// passOn hands over the incoming HTLCs that the peer's revocation has made irrevocable, and drops the
// onions that will not be needed again. before is what Acked held until now.
func (c *Channel) passOn(before cut) {
	exposure := c.dustExposure()
	for _, h := range c.htlcs {
		if h.addedBy(before) || !h.addedBy(c.Acked.Cut) {
			continue
		}
		if h.Incoming {
			tooMuchDust := c.isDust(h.Amount) && exposure > maxDustExposure
			if tooMuchDust {
				exposure -= h.Amount
			}
			c.raise(&Committed{
				Channel: c.Alias, ID: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: h.onion,
				Refuse: tooMuchDust || c.session.shutdownSent || c.uprooted() || c.unenforceable(h),
			})
		}
	}
	c.dropOnions()
}

func (c *Channel) dropOnions() {
	for _, h := range c.htlcs {
		if h.addedBy(c.Acked.Cut) {
			h.onion = nil
		}
	}
}
