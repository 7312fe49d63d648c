package onchain

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// A phone gets no more coins, so each of its transactions leaves enough for those that follow to pay the same rate.
// See journal/bugs/ferry-2-a-phones-coins-are-shared.md.

// Sharers are a phone's other channels that may need its coins for their claims.
type Sharers struct {
	// Weight is what they have yet to get mined, and Coins what they hold for it.
	Weight ln.Weight
	Coins  ln.Sat
}

// ClaimsWeight is that of a batch with one coin.
func ClaimsWeight(claims int) ln.Weight {
	return risk.BatchWeight + bolt3.KeyInputWeight + ln.Weight(claims)*risk.BatchedWeight
}

// Claims counts the unspent outputs of received HTLCs in our own mined commitment.
func (c *Monitor) Claims() (count int) {
	for i := range c.state.Outputs {
		o := &c.state.Outputs[i]
		if c.state.Close.Kind == Ours && o.Role == roleHTLC && o.HTLC != noHTLC && !o.Terms.Offered && o.SpentAt == 0 {
			count++
		}
	}
	return count
}

// canWait reports whether a phone's transaction is a child that loses nothing by a delay, and whose coins some claim may need.
func (t *pass) canWait(q quote) bool {
	return t.MaySleep && q.id.Lease.Use == forAnchor && !q.lastRun && q.follows+t.Sharers.Weight > 0
}

// keptBack is what a transaction wants besides its own fee.
func (t *pass) keptBack(q quote, coins int) ln.Sat {
	rate := t.onCredit(q, q.tx(q.weightWith(coins)), false)
	if t.canWait(q) {
		rate = max(rate, t.FeeRate)
	}
	return rate.Fee(q.follows + t.Sharers.Weight)
}

// sharedRate is the highest that the coins can pay for a transaction and for all that follow it.
func (t *pass) sharedRate(q quote, f funds) ln.FeeRate {
	reach := func(more ln.Weight, coins ln.Sat) ln.FeeRate {
		return q.tx(q.weightWith(len(f.coins)) + more).Reaches(max(0, f.available+coins-q.arrears))
	}
	leaving := func(claims ln.Weight) ln.FeeRate {
		return min(reach(claims, 0), reach(claims+t.Sharers.Weight, t.Sharers.Coins))
	}
	return max(ln.MinFeeRate, leaving(q.follows), min(q.followsPrepaid, leaving(0)))
}

// fewest leaves unspent the coins that a transaction holds only for the sake of those that follow. Merged into its change, they
// would serve only one claim in each run. A coin that is already signed into a transaction stays, so that this one replaces that.
func (t *pass) fewest(q quote, f funds) funds {
	smallestFirst := slices.SortedStableFunc(slices.Values(f.coins), func(a, b wallet.Coin) int { return cmp.Compare(a.Amount, b.Amount) })
	for _, coin := range smallestFirst {
		signed := slices.ContainsFunc(t.state.Coins, func(h heldCoin) bool { return h.Coin == coin && t.rival(h) != nil })
		rest := funds{slices.DeleteFunc(slices.Clone(f.coins), func(c wallet.Coin) bool { return c == coin }), f.available - coin.Amount, f.enough}
		if !signed && len(rest.coins) > 0 && t.nextBid(q, q.weightWith(len(rest.coins)), q.limit).Fee <= t.mayBid(q, rest) {
			f = rest
		}
	}
	return f
}

// unheard reports whether a server may yet show a dearer market, or that the commitment is mined.
func (v View) unheard() bool { return v.Caveats.Unquoted || v.Caveats.Unsearched }

// AwaitsServer reports whether the last Act has held a transaction back until every server is heard.
func (c *Monitor) AwaitsServer() bool { return c.awaitsServer }

// holdsBack reports whether a transaction must not spend coins now. None does while a server is unheard, though a claim waits only briefly.
// A child that stays under the market is worse than none: if the peer has the commitment mined, the child follows by itself, and its
// fee is gone. An estimate at which no claim could be paid changes nothing.
func (t *pass) holdsBack(q quote, f funds) bool {
	if t.unheard() && (t.canWait(q) || t.JustStarted && !q.lastRun) {
		t.awaitsServer = true
		return true
	}
	if slices.ContainsFunc(f.coins, t.isPromised) || slices.Contains(t.expecting, q.id.Lease) { // The heir would have to outbid this too.
		return true
	}
	if !t.canWait(q) {
		return false
	}
	shared := t.sharedRate(q, f)
	return shared < t.seconded() || shared < t.doubted() && t.doubted().Fee(ClaimsWeight(1)) <= f.available
}

// ceiling is the highest rate that a transaction bids for the sake of those that follow, or zero if there is none.
func (t *pass) ceiling(q quote, f funds) ln.FeeRate {
	shared, last := t.sharedRate(q, f), t.state.Bids[q.id]
	switch {
	case t.canWait(q) && t.doubted() > 0 && t.seconded() > 0 && !t.passedOver(1): // The lower estimate gets its try first.
		return t.seconded()
	case t.canWait(q):
		return shared
	case t.doubted() == 0 || t.Sharers.Weight == 0 || q.lastRun:
		return 0
	case t.missed(last, 1) && last.Rate >= shared: // A block has shown that the coins are too few for all, and they can still save one.
		if t.underbid(q) {
			return max(shared, withMargin(t.dear()))
		}
		return 0
	case t.doubted() <= withMargin(t.seconded()):
		return max(shared, t.dear())
	}
	return max(shared, t.seconded())
}

// underbid reports whether a claim with time to spare has yet to pay a doubted estimate, so that its miss does not call for a doubling.
func (t *pass) underbid(q quote) bool {
	last := t.state.Bids[q.id]
	return q.claims > 0 && !q.lastRun && last.Fee < t.doubted().Fee(last.Weight)
}

// shown is the market's rate for a batch that may have to leave claims out. It follows a doubted estimate only step by step, as blocks
// pass over the batch, since what is left out may get no coin again.
func (t *pass) shown(q quote) ln.FeeRate {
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
