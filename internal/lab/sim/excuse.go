package sim

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/recovery"
)

// excuse is a reason for which no Lightning node could have kept an HTLC's money. A loss without one fails the run.
// Each is worked out from the chain, the market and the faults, and never from what a node says.
type excuse string

const (
	inexcusable excuse = ""
	tooSmall    excuse = "not worth its claim"
	wasAway     excuse = "the node was away"
	heldUp      excuse = "the close was held up"
	feesRose    excuse = "fees outran it"
	underbid    excuse = "its estimate was too low"
)

const (
	// successWeight is BOLT 3's for an HTLC-success transaction. claimWeight adds a coin and its change, and is
	// the 280 vB of docs/internals/exposure.md. childWeight is a little more than that of a commitment's CPFP child.
	successWeight, claimWeight, childWeight ln.Weight = 706, 1120, 800
	// fixedKeysWeight is what fixed keys add to an HTLC's script.
	fixedKeysWeight ln.Weight = 24

	// unenforced is the most that a hub does not go on chain for: twice the fee of a close, in the dearest usual market.
	unenforced ln.Sat = 12_000
	// givenUpAfter is how long after its timeout became valid the hub may refund such a forward.
	givenUpAfter = 12
)

// claimWeight is that of a claim on the commitment that has closed the channel.
func (c *channel) claimWeight() ln.Weight {
	_, tx := c.current()
	if owner := c.ownerOf(tx); owner != nil && bolt3.SchemeOf(owner.points[owner.numbers[tx.TxHash()]]).Fixed() {
		return claimWeight + fixedKeysWeight
	}
	return claimWeight
}

// payeeExcuse says why the receiver of an HTLC, which had the preimage from a height on, did not get the money.
func (l leg) payeeExcuse(preimageAt int32) excuse {
	switch {
	case l.amount.Sat() <= uneconomic && l.wasSmall():
		return tooSmall
	case l.payee().node.wasGone:
		return wasAway
	case l.payer.windowed():
		return l.windowedExcuse(preimageAt)
	}
	return l.plainExcuse(preimageAt)
}

// wasSmall reports whether an HTLC was dust, or its claim would have cost over half of it in some block of its life.
func (l leg) wasSmall() bool {
	dear := func(h int32) bool { return l.payee().node.priceAt(h).Fee(l.payer.claimWeight()) > l.amount.Sat()/2 }
	return l.amount.Sat() < l.payer.proposal.DustLimit || countBlocks(l.payer.byHash[l.hash].orderedBy(l.deadline()), l.deadline(), dear) > 0
}

// orderedBy is the height of the payment's last order that was not after a block. A later one cannot have made an HTLC that ended there.
func (p *payment) orderedBy(height int32) int32 {
	if p.height > height {
		for _, o := range slices.Backward(p.orders) {
			if o.height <= height {
				return o.height
			}
		}
	}
	return p.height
}

// plainExcuse looks at the HTLC's last 18 blocks, in which a close and a claim must be mined. A third may be lost.
func (l leg) plainExcuse(preimageAt int32) excuse {
	n, from := l.payee().node, l.expiry-claimAhead
	idle := func(h int32) bool { return n.hindered.idle[h] }
	censored := func(h int32) bool { return idle(h) || l.payer.censored[h] && h < l.closedAt }
	spiked := func(h int32) bool {
		return censored(h) || n.spiked(h) && (!l.canClaim(h, l.owner) || h < l.closedAt && !l.canEnforce(h))
	}
	switch {
	case countBlocks(from, l.expiry, idle) > claimAhead/3:
		return wasAway
	case countBlocks(from, l.expiry, censored) > claimAhead/3:
		return heldUp
	case countBlocks(from, l.expiry, spiked) > claimAhead/3, n.coinless && (n.standard || l.outbid()):
		return feesRose
	case l.pricedOut(preimageAt):
		return tooSmall
	}
	return inexcusable
}

// windowedExcuse holds a payee to both of its chances. It must close as it would without the window, and it must
// claim within the window, however late the commitment was mined. So a close that was held up is no excuse.
func (l leg) windowedExcuse(preimageAt int32) excuse {
	// The blocks that it takes to close, to claim, and to claim when the first fee was too low.
	const toClose, toClaim, toOutbid = 24, 6, 18
	n := l.payee().node
	couldClose := func(h int32) bool {
		return n.evidence == recovery.Current && !n.hindered.idle[h] && !l.payer.censored[h] && l.canEnforce(h)
	}
	bidsEnough := func(h int32) bool { return l.canClaim(h, l.owner) && l.firstBid(h) >= n.market[h] }
	running := func(h int32) bool { return !n.hindered.idle[h] }
	from, to := max(l.closedAt, preimageAt)+1, l.deadline()
	switch {
	case l.closedAt == 0,
		hasRun(max(l.expiry-claimAhead, preimageAt), l.closedAt-1, toClose, couldClose),
		hasRun(from, to, 1, func(h int32) bool { return n.hindered.ranBefore[h] && bidsEnough(h) }),
		hasRun(from, to, toClaim, func(h int32) bool { return running(h) && bidsEnough(h) }),
		hasRun(from, to, toOutbid, func(h int32) bool { return running(h) && l.canClaim(h, l.owner) }):
		return inexcusable
	case countBlocks(from, to, func(h int32) bool { return n.hindered.ranBefore[h] && l.canClaim(h, l.owner) }) > 0:
		return underbid
	case countBlocks(from, to, func(h int32) bool { return !l.canClaim(h, l.owner) }) > 0:
		return feesRose
	}
	return wasAway
}

// forwardExcuse says why the hub paid for a forward and did not collect it.
func forwardExcuse(in, out leg) excuse {
	hub := in.payer.hub
	preimageAt := min(out.spentAt, in.deadline()-claimAhead)
	switch undecided := undecidedExcuse(in, out); {
	case hub.missed(out.expiry-claimAhead, in.expiry) >= claimAhead && !hadTime(in, out):
		return wasAway
	case undecided != inexcusable:
		return undecided
	case in.closedAt > in.expiry && out.spentAt <= in.expiry-claimAhead && in.payeeExcuse(preimageAt) == heldUp:
		return heldUp // It had not refunded the payer, and had the preimage in time.
	case out.amount.Sat() <= unenforced && out.claimedLate():
		return tooSmall
	case in.closedAt == 0:
		return inexcusable
	}
	return in.payeeExcuse(preimageAt)
}

// hadTime reports whether a hub that has missed blocks still ran for the incoming HTLC's last, and for enough before them to decide the outgoing one.
func hadTime(in, out leg) bool {
	const toDecide = 24
	hub, last := in.payer.hub, in.expiry-claimAhead
	unhindered := func(h int32) bool { return !hub.hindered.idle[h] && !out.payer.censored[h] && !hub.spiked(h) }
	stretch := toDecide
	if out.payer.windowed() {
		stretch += claimWindow
	}
	return hub.missed(last, in.expiry) == 0 && hasRun(out.expiry, last, stretch, unhindered)
}

// undecidedExcuse says why the outgoing HTLC was still open when the incoming one ran out. The hub must have lost
// nearly all the blocks that it has for that: its expiry delta, and what the incoming HTLC's window adds.
func undecidedExcuse(in, out leg) excuse {
	// What it takes with nothing in the way: to close, to time out, and to enforce the incoming HTLC.
	const needed = 12 + claimAhead
	hub := in.payer.hub
	deadline := in.deadline()
	if in.payer.windowed() && in.closedAt == 0 && in.amount.Sat() > unenforced {
		deadline += claimWindow - 1 // It has refunded the payer, and could have held on.
	}
	spare := int(hub.policy.ExpiryDelta) + int(min(deadline-in.expiry, claimWindow)) - needed
	censored := func(h int32) bool { return out.payer.censored[h] && h < out.closedAt }
	tooDear := func(h int32) bool {
		worthTimeout := hub.priceAt(h).Fee(out.payer.claimWeight()) <= out.amount.Sat()/2
		return h < out.closedAt && (!out.canClose(out.payer, h) || !worthTimeout) || h > out.deadline() && !worthTimeout
	}
	switch {
	case countBlocks(out.expiry, deadline, censored) >= spare:
		return heldUp
	case countBlocks(out.expiry, deadline, func(h int32) bool { return censored(h) || tooDear(h) }) >= spare:
		return feesRose
	}
	return inexcusable
}

// claimedLate reports whether the payee took an HTLC on chain only after the hub may have given it up.
func (l leg) claimedLate() bool { return l.fate == delivered && l.spentAt > l.deadline()+givenUpAfter }

// spiked reports whether fees at a block were beyond those of a usual storm, or seemed so to the node.
func (n *node) spiked(height int32) bool { return n.priceAt(height) > slices.Max(usualRates) }

// canEnforce reports whether the payee could pay for a close of its own in a block, and for its claim on that.
func (l leg) canEnforce(height int32) bool {
	return l.canClose(l.payee(), height) && l.canClaim(height, l.payee())
}

// canClaim reports whether the payee could pay for a claim in a block, on one end's commitment, with half of the HTLC.
func (l leg) canClaim(height int32, owner *end) bool {
	n := l.payee().node
	if n.coinless && owner == l.payee() && !l.bonded && l.prepaid < n.priceAt(height).Fee(successWeight) {
		return false
	}
	return n.priceAt(height).Fee(l.payer.claimWeight()) <= l.amount.Sat()/2
}

// firstBid is the least feerate at which the payee begins a claim. One with no reserve may not run again to raise
// it, so it bids twice its estimate, within a twentieth of the HTLC and what was prepaid.
func (l leg) firstBid(height int32) ln.FeeRate {
	n, most := l.payee().node, l.amount.Sat()/20
	estimate := n.estimated[height].low
	if n.anchorReserve > 0 {
		return estimate
	}
	if l.owner == l.payee() && !l.bonded {
		most = min(most, l.prepaid)
	}
	return max(estimate, min(2*estimate, ln.FeeRate(1000*int64(most)/int64(claimWeight))))
}

// canClose reports whether an end could get its commitment into a block, with the splice beneath it if that was
// still unmined. Either they pay for themselves, or it has a coin and a child costs at most half of the HTLC.
func (l leg) canClose(e *end, height int32) bool {
	f, _ := e.current()
	rate, s := e.node.priceAt(height), e.contents[e.latest].sheet(f.balances, e.proposal.FeeRate)
	weight := ln.Weight(commitmentWeight + htlcWeight*(len(s.open[0])+len(s.open[1])))
	lacks := max(0, rate.Fee(weight)-s.rate.Fee(weight))
	var spliceLacks ln.Sat
	for _, f := range e.fundings {
		if r, known := e.chain.Lookup(f.at.Hash); known && f.parent != nil && !e.spentBefore(f.parent.at, height) {
			spliceLacks = max(spliceLacks, rate.Fee(weightOf(r.Tx))-r.Fee)
		}
	}
	lacks += spliceLacks
	most := l.amount.Sat() / 2
	if e == l.payee() && !l.payer.windowed() && l.expiry-height < 12 {
		most = max(most, l.amount.Sat()-rate.Fee(claimWeight))
	}
	return lacks == 0 || !e.node.coinless && lacks+rate.Fee(childWeight) <= most
}

func (w *world) spentBefore(o wire.OutPoint, height int32) bool {
	tx, depth := w.spender(o)
	return tx != nil && w.chain.Tip().Height+1-int32(depth) < height
}

func weightOf(tx *wire.MsgTx) ln.Weight {
	return ln.Weight(3*tx.SerializeSizeStripped() + tx.SerializeSize())
}

// pricedOut reports whether the claim, on the payee's own commitment, would have cost more than half of the
// payment in each of its last blocks. Those begin once it has the preimage and, if the channel is still open,
// has given its peer 3 blocks to settle.
func (l leg) pricedOut(preimageAt int32) bool {
	from := min(max(l.expiry-claimAhead, preimageAt, min(preimageAt+3, l.closedAt-1)), l.expiry)
	affordable := func(h int32) bool { return l.payee().node.priceAt(h).Fee(l.payer.claimWeight()) <= l.amount.Sat()/2 }
	// The payer's commitment may have come too late to be of use.
	return countBlocks(from, l.expiry, affordable) == 0 && (l.owner == l.payee() || l.closedAt > l.expiry)
}

// outbid reports whether the market has left behind the fees that were signed for a payee with no coin:
// twice the market's rate at the time, and 5 sat/vB at least for a payment that can afford that.
func (l leg) outbid() bool {
	n := l.payee().node
	signed := 2 * n.market[l.payer.byHash[l.hash].height]
	for h := l.payer.byHash[l.hash].height; h <= l.expiry; h++ {
		signed = min(signed, 2*n.market[h], 2*n.estimated[h].low)
	}
	if l.amount.Sat() >= 10_000 {
		signed = max(signed, 1250)
	}
	return countBlocks(l.expiry-claimAhead, l.expiry, func(h int32) bool { return n.market[h] > signed }) > claimAhead/3
}

// countBlocks counts the heights from one to another, inclusive, that match.
func countBlocks(from, to int32, match func(int32) bool) (count int) {
	for h := from; h <= to; h++ {
		if match(h) {
			count++
		}
	}
	return count
}

// hasRun reports whether so many heights in a row match.
func hasRun(from, to int32, length int, match func(int32) bool) bool {
	for h, run := from, 0; h <= to; h++ {
		run++
		if !match(h) {
			run = 0
		} else if run == length {
			return true
		}
	}
	return false
}
