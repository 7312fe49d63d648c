package channel

import (
	"cmp"
	"fmt"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
)

// A peer can keep much in flight for days, and wait for fees to rise. What was within the limits on its outputs then is not.

// lapseBlocks is how long an honest peer's HTLCs can go on crossing a rise.
const lapseBlocks = 2

// rise has the heights since which that has been so, or zeros.
type rise struct {
	// Outgrown is for an allowance whose cut the peer has not answered, and Bloated for the outputs that there are, or a splice.
	Outgrown int32 `cbor:"1,keyasint"`
	Bloated  int32 `cbor:"2,keyasint"`
	// From is the lowest market since a node with no reserve has had over maxSmall of settled payments unsigned.
	From ln.FeeRate `cbor:"3,keyasint,omitzero"`
}

func (c *Channel) noteRise() {
	if len(c.commits.HTLCs()) == 0 {
		c.Rise = rise{}
		return
	}
	note := func(since *int32, holds bool) {
		if !holds {
			*since = 0
		} else if *since == 0 {
			*since = c.env.Tip
		}
	}
	note(&c.Rise.Outgrown, c.muchAtStake() && c.Local.MaxHTLCs > mostFixed && int(c.Allowed) > c.lapsedAllowance())
	note(&c.Rise.Bloated, c.closeOutgrown())
	if c.lasted(c.Rise.Bloated, 1) && c.nearlyOutpriced() { // the rest of the peer's time could lose it all
		c.Rise.Bloated = min(c.Rise.Bloated, c.env.Height-slipGrace)
	}
	if market := c.env.market(); c.needsPrepaid() && c.settledPassLimit(c.claimable) {
		c.Rise.From = min(cmp.Or(c.Rise.From, market), market)
	} else {
		c.Rise.From = 0
	}
}

// closeOutgrown reports whether a rise has taken a close past its limits, while it still has much to save.
func (c *Channel) closeOutgrown() bool {
	return c.bloated() && c.closeSaves(maxHeldUp) || c.spliceLags() && c.closeSaves(cloggedStake)
}

// closeSaves reports whether the HTLCs that may be ours, and are worth claiming, come to more than a sum.
func (c *Channel) closeSaves(sum ln.Sat) bool {
	saved := func(h *commitments.HTLC) bool {
		return c.letIn(h) && c.claimable(h.Amount) && c.hasDeadline(h.Incoming) && (h.Incoming || h.Preimage == nil)
	}
	return c.exposure(saved).staked > sum.Msat()
}

// closePrice is what a child pays for our commitment, or for what the peer would not forfeit of a parked one, and for a splice under it.
func (c *Channel) closePrice(outputs int) ln.Sat {
	market := c.env.market()
	weight := bolt3.CommitmentWeight + ln.Weight(outputs)*bolt3.FundingOutputWeight
	parked := -c.commits.ParkingSpare(c.letIn, market, 0).Sat()
	return max(0, (market-c.commits.LowestRate()).Fee(weight), parked) + onchain.ChildFee(market) + c.arrears()
}

// nearlyOutpriced reports whether a close can still be paid for, and could not after a rise of a half.
func (c *Channel) nearlyOutpriced() bool {
	price := c.closePrice(c.outputs().all())
	return c.closeSaves(price) && !c.closeSaves(3*price/2)
}

// spliceLags reports whether a standard splice under the commitment lacks more than it may, or could with other witnesses.
func (c *Channel) spliceLags() bool {
	for k := range as[*standardSplice](c).unmined {
		if c.mayLack(k) > cloggedStake/2 {
			return true
		}
	}
	return false
}

// bloated reports whether the outputs of an unrevoked commitment, or of one that the peer could park, lack more than they may.
func (c *Channel) bloated() bool {
	return c.holdsUpClose(c.outputs(), c.commits.LowestRate()) || c.commits.ParkingSpare(atStake, c.env.market(), c.env.parkedRoom()) < 0
}

func (c *Channel) lasted(since, blocks int32) bool { return since != 0 && c.env.Height >= since+blocks }

// lapsedAllowance is what is left of one that the market has outgrown.
func (c *Channel) lapsedAllowance() int { return max(c.lackRoom(c.lowestRate()), fewOutputs) }

// overLapsedAllowance judges the peer's newest HTLC.
func (c *Channel) overLapsedAllowance() bool {
	return c.lasted(c.Rise.Outgrown, lapseBlocks) && c.outputs().theirs > c.lapsedAllowance() && c.muchAtStake()
}

// bloatedTooLong reports whether we must close while we still can. The peer may hold the other end of a
// forward too, and settle it when that is too late. So may an app with a payment that it holds.
func (c *Channel) bloatedTooLong() bool { return c.lasted(c.Rise.Bloated, slipGrace) }

// risesPast reports whether a node that keeps a reserve would lose an HTLC to the market by waiting for its last blocks.
func (c *Channel) risesPast(h *commitments.HTLC) bool {
	return !c.env.unreserved() && (c.bloatedTooLong() || h.Preimage != nil && c.slipping(h))
}

func (c *Channel) bloatedAlarm() string {
	if c.Stage != active || c.Rise.Bloated == 0 {
		return ""
	}
	return fmt.Sprintf("%s; it closes by height %d unless they end or fees fall", outgrownReason, c.Rise.Bloated+slipGrace)
}

const outgrownReason = "a rise in fees is making a close too dear for the payments in flight"

// closeReason is for an HTLC that is due.
func (c *Channel) closeReason(h *commitments.HTLC) string {
	if c.bloatedTooLong() || h.Incoming && c.blocksLeft(h) > claimAhead+spliceLead {
		return outgrownReason
	}
	return fmt.Sprintf("the peer has not settled an HTLC that expires at height %d", h.Expiry)
}
