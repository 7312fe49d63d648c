package onchain

import (
	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/feebump"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

// A phone gets no more coins, so each of its transactions leaves enough for those that follow to pay the same rate.
// See journal/bugs/ferry-2-a-phones-coins-are-shared.md.

// Sharers are a phone's other channels that may need its coins for their claims.
type Sharers struct {
	// Weight is what they have yet to get mined, and Coins what they hold for it.
	Weight ln.Weight
	Coins  ln.Sat
	// Running is the amount of their largest claim whose time is running, and RunningCoins what its close holds.
	Running, RunningCoins ln.Sat
	// Due is the amount of the largest for which the next run may be too late.
	Due ln.Sat
}

// ClaimsWeight is that of a batch with one coin.
func ClaimsWeight(claims int) ln.Weight {
	return risk.BatchWeight + bolt3.KeyInputWeight + ln.Weight(claims)*risk.BatchedWeight
}

// ShareClaims counts the unspent outputs of received HTLCs in our own mined commitment. It notes in all the ones that are worth
// waiting for, and that we can claim while the peer still cannot.
func (c *Closer) ShareClaims(all *Sharers, height int32) (count int) {
	for i := range c.state.Outputs {
		o := &c.state.Outputs[i]
		if c.state.Close.Kind != Ours || o.Role != roleHTLC || o.HTLC == noHTLC || o.Terms.Offered || o.SpentAt != 0 {
			continue
		}
		count++
		if o.Terms.Amount >= WorthWaitingFor && c.state.HTLCs[o.HTLC].Preimage != nil && height <= o.lastSafeBlock() {
			all.addRunning(o.Amount, c.Coins(), o.lastSafeBlock()-height)
		}
	}
	return count
}

func (s *Sharers) addRunning(amount, coins ln.Sat, blocksLeft int32) {
	if amount > s.Running || amount == s.Running && coins < s.RunningCoins {
		s.Running, s.RunningCoins = amount, coins
	}
	if blocksLeft <= claimGap {
		s.Due = max(s.Due, amount)
	}
}

// canWait reports whether a phone's transaction is a child that loses nothing by a delay, and whose coins some claim may need.
func (t *turn) canWait(q quote) bool {
	return t.MaySleep && q.id.Purse.Use == forAnchor && !q.lastRun && q.follows+t.Sharers.Weight > 0
}

// yields reports whether such a child leaves its coins to a claim that cannot wait. One that is out keeps them only while it can follow the market.
func (t *turn) yields(q quote) bool {
	if !t.canWait(q) || t.Sharers.Running == 0 {
		return false
	}
	all := q.tx(q.weightWith(1) + q.follows + t.Sharers.Weight)
	reach := min(all.Reaches(t.Coins()+t.Sharers.Coins), q.tx(q.weightWith(1)).Reaches(q.limit))
	heldUp := t.unheard() && !t.JustStarted
	return t.dearestBid(q.id.Purse).Fee == 0 || heldUp || reach < max(t.FeeRate, t.doubted())
}

// yieldsToLarger reports whether a batch that a block has passed over leaves its coins to another channel's larger claim. By the
// lower estimate it seems worth its fee, but it may never be mined. In its last run it yields only to a claim that is as late.
func (t *turn) yieldsToLarger(q quote) bool {
	other, short := t.Sharers.Running, t.Sharers.RunningCoins < t.doubted().Fee(ClaimsWeight(1))
	var own Sharers
	if t.ShareClaims(&own, t.Height); own.Due > 0 {
		other, short = t.Sharers.Due, t.Sharers.Coins == 0
	}
	larger := feebump.ClaimBudget(other) > q.limit && short
	return larger && t.doubted().Fee(q.weightWith(1)) > q.credit && t.missed(t.state.Bids[q.id], 1)
}

// keptBack is what a transaction wants besides its own fee.
func (t *turn) keptBack(q quote, coins int) ln.Sat {
	rate := t.onCredit(q, q.tx(q.weightWith(coins)), false)
	if t.canWait(q) {
		rate = max(rate, t.FeeRate)
	}
	return rate.Fee(q.follows + t.Sharers.Weight)
}

// sharedRate is the highest that the coins can pay for a transaction and for all that follow it.
func (t *turn) sharedRate(q quote, f funds) ln.FeeRate {
	reach := func(more ln.Weight, coins ln.Sat) ln.FeeRate {
		return q.tx(q.weightWith(len(f.coins)) + more).Reaches(max(0, f.available+coins-q.arrears))
	}
	leaving := func(claims ln.Weight) ln.FeeRate {
		return min(reach(claims, 0), reach(claims+t.Sharers.Weight, t.Sharers.Coins))
	}
	return max(ln.MinFeeRate, leaving(q.follows), min(q.followsPrepaid, leaving(0)))
}

// unheard reports whether a server may yet show a dearer market, or that the commitment is mined.
func (v View) unheard() bool { return v.Caveats.Unquoted || v.Caveats.Unsearched }

// AwaitsServer reports whether the last Act has held a transaction back until every server is heard.
func (c *Closer) AwaitsServer() bool { return c.awaitsServer }

// holdsBack reports whether a transaction must not spend coins now. None does while a server is unheard, though a claim waits only briefly.
// A child that stays under the market is worse than none: if the peer has the commitment mined, the child follows by itself, and its
// fee is gone. An estimate at which no claim could be paid changes nothing.
func (t *turn) holdsBack(q quote, f funds) bool {
	if t.unheard() && (t.canWait(q) || t.JustStarted && !q.lastRun) {
		t.awaitsServer = true
		return true
	}
	if !t.canWait(q) {
		return false
	}
	shared := t.sharedRate(q, f)
	return shared < t.seconded() || shared < t.doubted() && t.doubted().Fee(ClaimsWeight(1)) <= f.available
}

// ceiling is the highest rate that a transaction bids for the sake of those that follow, or zero if there is none.
func (t *turn) ceiling(q quote, f funds) ln.FeeRate {
	shared, last := t.sharedRate(q, f), t.state.Bids[q.id]
	switch {
	case t.canWait(q) && t.doubted() > 0 && t.seconded() > 0 && !t.passedOver(1): // The lower estimate gets its try first.
		return t.seconded()
	case t.canWait(q):
		return shared
	case t.doubted() == 0 || t.Sharers.Weight == 0 || q.lastRun:
		return 0
	case t.missed(last, 1) && last.Rate >= shared: // A block has shown that the coins are too few for all, and they can still save one.
		return 0
	}
	return max(shared, t.seconded())
}

// shown is the market's rate for a batch that may have to leave claims out. It follows a doubted estimate only step by step, as blocks
// pass over the batch, since what is left out may get no coin again.
func (t *turn) shown(q quote) ln.FeeRate {
	last := t.state.Bids[q.id]
	if last.Fee == 0 || t.doubted() == 0 {
		return t.FeeRate
	}
	least := t.FeeRate
	if last.Claims > 0 { // A low estimate must not have it grow again.
		least = max(least, last.paid().Rate())
	}
	switch {
	case last.Claims > 0 && !t.missed(last, 1): // With none, they are out as prepaid claims, and lose nothing by being left out.
		return least
	case q.lastRun:
		return max(least, t.doubted())
	}
	return max(least, min(t.doubted(), 2*last.paid().Rate()))
}
