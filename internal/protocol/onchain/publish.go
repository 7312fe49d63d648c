package onchain

import (
	"cmp"
	"math"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/money/sweep"
)

// publish works to get a close confirmed, while none is.
func (t *pass) publish() {
	if t.Hold || t.state.Behind {
		t.keepLeases()
		return
	}
	t.keepLeases(lease{Use: forAnchor})
	// These exclude each other. The newest goes first, as the likeliest to be in the mempool.
	for i, f := range slices.Backward(t.snap.Fundings) {
		if f.Sigs == nil || !t.possible(i) {
			continue
		}
		if i == 0 && t.awaitsFunding() {
			continue
		}
		ours := t.draft(i, &t.snap.Ours)
		if t.firstOffer(claimID{Output: f.OutPoint}) {
			t.broadcast(ours.tx)
		}
		t.state.PublishedAt = cmp.Or(t.state.PublishedAt, t.Height)
		if t.snap.Sweep == nil {
			continue
		}
		t.bump(i, ours)
		// If a commitment of the peer's got to the mempool first, ours cannot replace it.
		stake := t.stake(quote{})
		t.heldUp = t.heldUp || stake.pressing && t.passedOver(heldUpAfter) || t.state.ConfirmedAt[i] == 0 && i > 0 && t.passedOver(fundingPatience)
		if stake.limit > 0 {
			t.look()
			for n := range t.snap.Theirs {
				t.bump(i, t.draft(i, &t.snap.Theirs[n]))
			}
			t.bumpParked(i)
		}
	}
	t.checkRelay()
}

// heldUpAfter is how many blocks may pass over a close that HTLCs wait for, before the operator hears of it.
const heldUpAfter = 4

func (t *pass) passedOver(blocks int32) bool { return t.Height >= t.state.PublishedAt+blocks }

// fundingPatience is how long a commitment that no HTLC waits for stays off a funding that is not mined.
const fundingPatience = 144

// awaitsFunding reports whether it does so now. Nodes take only 24 descendants of a transaction, and the opener
// needs one of those places to bump a funding that many channels share.
func (t *pass) awaitsFunding() bool {
	if t.state.ConfirmedAt[0] != 0 || t.stake(quote{}).limit > 0 {
		return false
	}
	at := t.snap.Fundings[0].OutPoint
	t.wait(at)
	return t.Height < t.waitingSince(at)+fundingPatience
}

// atStake yields the HTLCs that wait for the close. Any commitment decides them, whether it holds them or not.
func (t *pass) atStake(yield func(*HTLC) bool) {
	for i := range t.snap.HTLCs {
		h := &t.snap.HTLCs[i]
		if t.undecided(i) && (risk.WorthBatching(h.Amount, t.FeeRate) || t.piledUp(i)) && !yield(h) {
			return
		}
	}
}

func (t *pass) stake(q quote) quote {
	for h := range t.atStake {
		due := q.due
		q.add(h.Amount.Sat(), h.target()-commitmentLead, t.Height)
		q.credit += t.stakeCredit(h)
		if !h.Own {
			prepaid := h.prepaidRate()
			q.lastRun, q.followsPrepaid = q.lastRun || h.lostByDelay(), min(cmp.Or(q.followsPrepaid, prepaid), prepaid)
			q.follows = cmp.Or(q.follows, ClaimsWeight(0)) + risk.BatchedWeight
		}
		if h.Windowed && !h.lostByDelay() {
			q.due, q.wanted = due, q.wanted+q.due-due
		}
		if left := h.upstreamExpiry() - t.Height; h.lostByDelay() && left > 0 && left <= lastBlocks+1 { // its claim takes a block more
			q.cushion += feebump.ClaimBudget(h.Amount.Sat())
		}
		q.pressing = q.pressing || t.Height >= h.target() && t.Height <= h.upstreamExpiry()
	}
	return q
}

func (h *HTLC) prepaidRate() ln.FeeRate {
	return max(ln.MinFeeRate, feebump.Bid{Fee: h.Fee, Weight: bolt3.FixedKeys.SuccessWeight()}.Rate())
}

// lastResort is all that the close would save of the HTLCs that are about to be lost. The peer chooses what a commitment
// weighs and pays, and must gain nothing by making it dearer than their budget.
func (t *pass) lastResort() ln.Sat { return t.saves(2*commitmentLead, (*HTLC).lostByDelay) }

// saves is what the close recovers of the HTLCs that match, and whose deadlines are within some blocks.
func (t *pass) saves(within int32, match func(*HTLC) bool) (saved ln.Sat) {
	for h := range t.atStake {
		if left := h.target() - t.Height; match(h) && left <= within && left >= -pressingAfter {
			saved += max(0, h.Amount.Sat()-risk.ClaimFee(t.FeeRate))
		}
	}
	return saved
}

// races is as risk.Policy.Races.
func (t *pass) races(q quote, funding int) bool {
	commitment := risk.CloseOf(q.parentWeight, q.parentFee)
	// A phone closes early for no settlement.
	if !t.SharesFunding && (t.KeepsReserve || t.snap.Fundings[funding].Outputs == 0) {
		commitment.Arrears = t.lacks(funding)
	}
	return risk.Default.Races(commitment, t.FeeRate, t.saves(math.MaxInt32, func(h *HTLC) bool { return !h.Own }))
}

func (t *pass) firstOffer(id claimID) bool {
	first := !t.offered[id]
	t.offered[id] = true
	return first
}

// possible reports whether no confirmed funding has replaced this one, or taken its place.
func (t *pass) possible(funding int) bool {
	f := &t.snap.Fundings[funding]
	for i, other := range t.snap.Fundings {
		rival := i != funding && other.Spends == f.Spends && f.Spends != wire.OutPoint{}
		if t.state.ConfirmedAt[i] != 0 && (rival || other.Spends == f.OutPoint) {
			return false
		}
	}
	return true
}

// maxOverMarket bounds the child of a commitment that no deadline waits for. What is not mined at that
// multiple of the market's rate is being held up, and to bid more would only let the peer burn our money.
const maxOverMarket = 4

func (t *pass) quoteChild(d *draft) quote {
	anchor, _ := d.anchorClaim()
	return t.stake(quote{
		id:           claimID{Output: anchor.OutPoint, Lease: lease{Use: forAnchor}},
		weight:       anchor.WeightAlone(t.snap.Sweep),
		parentWeight: d.weight,
		parentFee:    d.fee,
	})
}

// bump pays for a commitment through our anchor, if its own fee is not enough.
func (t *pass) bump(funding int, d *draft) {
	anchor, found := d.anchorClaim()
	if !found {
		return
	}
	q := t.quoteChild(d)
	if q.limit == 0 {
		if !t.limitPatiently(&q, funding, d.balance) || t.leftToOthers(funding, q) {
			return
		}
		q.credit = q.limit
	} else {
		q.limit = max(q.limit, t.lastResort())
		q.due += min(q.wanted, max(0, (maxOverMarket*t.FeeRate).Fee(q.weightWith(1)+d.weight)-d.fee))
		if q.racing = t.races(q, funding); q.racing { // A rise can double its price while it waits for coins.
			q.limit = max(q.limit, cmp.Or(t.cfg.Limits, risk.Default).RaceBudget(t.saves(math.MaxInt32, (*HTLC).lostByDelay)))
		}
		if !t.addArrears(&q, funding) {
			return
		}
		patient := t.patientFee(q.id.Output, d.balance, q.weightWith(1)+d.weight, t.sighted()) // the balance is in no hurry
		q.limit, q.credit = q.limit+patient+d.forfeit, max(q.credit+patient, t.earnedCredit(q))
		t.outpriced = t.outpriced || q.pressing && t.FeeRate > q.parent().Rate() && !t.affordable(q)
		if t.KeepsReserve {
			q.change = risk.ClaimFee(t.FeeRate)
			t.notePin(q)
		}
	}

	tx := sweep.Begin(anchor)
	if h := t.fund(tx, q, anchor.Amount); h != nil {
		sweep.Sign(t.cfg.Curve, tx, h, 0, anchor)
		t.noteChild(funding, d, tx)
		t.broadcast(tx)
	}
}

// A commitment that no HTLC waits for gives others spliceGrace blocks to bump a splice under it. Its limit then allows
// for smallSplice of that, so that it pays for a standard one and leaves a large settlement to the hub.
const (
	spliceGrace           = 6
	smallSplice ln.Weight = 4000
)

// limitPatiently prices the child of such a commitment, and reports whether it should go out.
func (t *pass) limitPatiently(q *quote, funding int, balance ln.Sat) bool {
	f, weight := &t.snap.Fundings[funding], q.weightWith(1)+q.parentWeight
	if t.state.ConfirmedAt[funding] != 0 {
		q.limit = t.patientFee(q.id.Output, balance, weight, t.sighted())
		return true
	}
	if !t.passedOver(spliceGrace) || t.sighted().Fee(f.Weight) <= f.Fee {
		return false
	}
	q.limit = t.patientFee(q.id.Output, balance, weight+min(f.Weight, smallSplice), t.sighted())
	return t.addArrears(q, funding)
}

// leftToOthers reports whether another close keeps such a commitment out of the mempool. That can wait for whoever published it.
func (t *pass) leftToOthers(funding int, q quote) bool {
	if t.FeeRate <= q.parent().Rate() && q.arrears == 0 || !t.affordable(q) {
		return false
	}
	t.look()
	return t.Unseen || t.parked[funding] != nil
}

// lacks is what a funding that is not mined is short of the market's rate.
func (t *pass) lacks(funding int) ln.Sat {
	if t.state.ConfirmedAt[funding] != 0 {
		return 0
	}
	f := &t.snap.Fundings[funding]
	return max(0, t.FeeRate.Fee(f.Weight)-f.Fee)
}

// addArrears has a child pay what its unconfirmed funding lacks, and reports whether it should go out.
func (t *pass) addArrears(q *quote, funding int) bool {
	switch lacks := t.lacks(funding); {
	case lacks == 0 && !t.mayLack(funding):
	case lacks > q.limit: // a settlement can be 100 times our size, and part of what it lacks would buy nothing
		t.outpriced = t.outpriced || q.pressing
		return false
	case !t.mayBack(q, funding):
		return lacks == 0
	}
	t.addFunding(q, funding)
	return true
}

// mayLack reports whether a funding that is not mined pays under a doubted estimate.
func (t *pass) mayLack(funding int) bool {
	f := &t.snap.Fundings[funding]
	return t.state.ConfirmedAt[funding] == 0 && t.doubted().Fee(f.Weight) > f.Fee
}

// addFunding counts what a funding lacks. If that is in doubt, it gets whatever rate the child bids.
func (t *pass) addFunding(q *quote, funding int) {
	if f := &t.snap.Fundings[funding]; t.mayLack(funding) {
		q.parentWeight, q.parentFee = q.parentWeight+f.Weight, q.parentFee+f.Fee
	} else {
		q.arrears = t.lacks(funding)
	}
}
