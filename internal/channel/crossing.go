package channel

import (
	"errors"

	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/ln"
)

// The opener can spend down to its reserve while the other side's HTLCs, whose fee it also pays, are
// on their way. Neither end can take back what it has signed, so a commitment that one of them refuses
// stops the channel for good. These rules keep every commitment that can come about one that relays.
// With lnwire.SharedFee the other side's balance counts toward that. See journal/crossing-updates.md.

// spareForCrossing is the most that an opener may offer, on one funding, to a peer that neither shares
// the fee nor holds back: it keeps the fee for every HTLC that the peer could add.
func (c *Channel) spareForCrossing(s *stake, t *tally) ln.Msat {
	if c.SharesFee {
		return ln.MaxMoney.Msat()
	}
	peerCanSpend := c.Theirs + t.inFlight + (s.RemoteDelta - s.RemoteReserve).Msat()
	theirs := int(min(max(0, peerCanSpend.Sat()/dustLimit), ln.Sat(c.Local.MaxHTLCs)))
	return t.ours + (s.LocalDelta - commit.Cost(ln.MinFeeRate, t.offered+1+theirs)).Msat()
}

// worstShortfall is what an opening peer could lack, on one funding, if we offer one more HTLC while
// it spends all that it may.
func (c *Channel) worstShortfall(s *stake, t *tally) ln.Sat {
	rate := c.Rate
	for _, fee := range c.Fees {
		rate = min(rate, fee.Rate)
	}
	return max(commit.Shortfall(s.RemoteReserve+commit.Cost(rate, 0), t.crossed+1), commit.Shortfall(t.theirs.Sat()+s.RemoteDelta, t.outputs+1))
}

// mayHaveCrossed reports whether the peer may have sent its latest updates before it saw this HTLC of ours.
// Its revocation does not rule that out, since after a reconnection it repeats them in another order.
func (c *Channel) mayHaveCrossed(h *htlc) bool { return !h.Incoming && !h.addedBy(c.Held.Cut) }

// acceptedHTLCs is our limit for a channel that we open. Without a shared fee it is about what our
// reserve can pay for, so that spareForCrossing keeps little more.
func acceptedHTLCs(capacity ln.Sat, sharesFee bool) uint16 {
	const least, capacityForEach = 30, 4000
	if sharesFee {
		return maxHTLCs
	}
	return uint16(min(max(capacity/capacityForEach, least), maxHTLCs))
}

// checkRelays checks that our commitment v pays enough to relay on each funding.
func (c *Channel) checkRelays(v view, fundings []*funding) error {
	outputs := v.outputs(&c.Local.Party)
	for _, f := range fundings {
		opener, other := v.theirs.Sat()+f.Stake.RemoteDelta, v.ours.Sat()+f.Stake.LocalDelta
		if c.Opener {
			opener, other = other, opener
		}
		if missing := commit.Shortfall(opener, outputs); missing > 0 && (!c.SharesFee || missing > other) {
			return errors.New("the opener has too little left for a commitment that relays")
		}
	}
	return nil
}
