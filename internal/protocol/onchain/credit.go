package onchain

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// A light phone cannot tell which of its servers is honest, so the market is anywhere from View.FeeRate to View.Dearest.
// A bid follows the dearest as far as its credit. That depends on the amount, the deadline and the height, and on no
// earlier bid. A server can show a lower height but never a higher one, so nothing that it says, in any order, adds to it.
// See journal/bidding-on-credit.md.

const (
	// The blocks between two runs of an app that follows the manual: while a payment needs it, and otherwise.
	claimGap, penaltyGap = 24, 144
	// risingRuns is in how many of the last runs a credit doubles. The last two have the whole budget, since one may find no network.
	risingRuns = 5
)

// leastCredit is for an amount that is in no danger yet.
func leastCredit(amount ln.Sat) ln.Sat { return amount / cushionShare }

// credit is the most that we pay on one server's word, for an amount that the peer can take after the block lastSafe.
// It doubles from run to run. A peer that has let that block pass is not racing us, so a contradicted estimate then gets the least.
func (t *pass) credit(amount ln.Sat, lastSafe int32) ln.Sat {
	left, gap := lastSafe-t.Height, int32(claimGap)
	if t.state.Close.Kind == Revoked {
		gap = penaltyGap
	}
	if left < 0 && !t.Caveats.Unseconded {
		return leastCredit(amount)
	}
	runsLeft := min(max(0, left+1)/gap, risingRuns)
	return min(leastCredit(amount)<<(risingRuns-runsLeft), feebump.ClaimBudget(amount))
}

// spendCredit is zero for a spend with no deadline, whose patientFee serves instead.
func (t *pass) spendCredit(s spend) ln.Sat {
	switch {
	case s.Deadline == claim.NoDeadline:
		return 0
	case t.timesOut(s.output), t.state.Close.Kind == Revoked && s.Role == roleHTLC && s.Terms.HasSecondStage(): // A delay loses neither.
		return leastCredit(s.Amount)
	}
	return t.credit(s.Amount, t.lostAfter(s))
}

// stakeCredit is for the commitment that an HTLC waits for.
func (t *pass) stakeCredit(h *HTLC) ln.Sat {
	if !h.lostByDelay() {
		return leastCredit(h.Amount.Sat())
	}
	return t.credit(h.Amount.Sat(), h.upstreamExpiry())
}

// earnedCredit is for a child whose claims have no deadline yet to lift it. It is twice what a run's blocks have passed over.
func (t *pass) earnedCredit(q quote) ln.Sat {
	if last := t.state.Bids[q.id]; t.canWait(q) && t.missed(last, claimGap) {
		return 2 * last.Fee
	}
	return 0
}

// doubted is the dearest estimate if that rests on one server's word, and otherwise zero.
func (v View) doubted() ln.FeeRate {
	if v.Dearest > v.FeeRate || v.Caveats.Unseconded {
		return v.Dearest
	}
	return 0
}

// dear is the highest that the market may be.
func (v View) dear() ln.FeeRate { return max(v.FeeRate, v.doubted()) }

// seconded is the rate that rests on more than one server's word, or zero.
func (v View) seconded() ln.FeeRate {
	if v.Caveats.Unseconded {
		return 0
	}
	return v.FeeRate
}

// onCredit is the rate that a transaction pays for the doubted estimate. Its margin covers a rise that is too small for BidAgain.
// What has no deadline saves that until it has missed a block.
func (t *pass) onCredit(q quote, tx feebump.Tx, missed bool) ln.FeeRate {
	rate := t.doubted()
	if missed || q.hasDeadline() {
		rate = withMargin(rate)
	}
	return min(rate, tx.Reaches(q.credit))
}

// blockGap is the least time in which blocks can pass over a bid that was made on one server's word. That server could have held old ones back.
const blockGap = 5 * time.Minute

// doubtedAt is the time, if a bid that rises now does so on one server's word, and otherwise zero.
func (v View) doubtedAt() (at time.Time) {
	if v.doubted() > 0 || v.Caveats.Unquoted || v.Caveats.OldTip {
		at = v.Now.Round(0) // A phone's monotonic clock stops while it sleeps.
	}
	return at
}

// creditWithin is the credit of a child whose coins may be too few for that. The claims can then pay whatever rate gets it mined.
func (q *quote) creditWithin(f funds) ln.Sat {
	weight := q.weightWith(len(f.coins))
	return min(q.credit, q.tx(weight).Needs(q.tx(weight+q.follows).Reaches(f.available-q.arrears))-q.arrears)
}

// strongest leaves out the coins that lower the rate which the rest can pay. They were lent at the lower estimate, at which they were of use.
// It keeps enough of them to replace the last bid.
func (t *pass) strongest(q quote, f funds) funds {
	last := t.state.Bids[q.id]
	reach := func(coins int, available ln.Sat) ln.FeeRate { return q.tx(q.weightWith(coins)).Reaches(available) }
	f.coins = slices.SortedStableFunc(slices.Values(f.coins), func(a, b wallet.Coin) int { return cmp.Compare(b.Amount, a.Amount) })
	for n := len(f.coins); n > 1 && reach(n-1, f.available-f.coins[n-1].Amount) > reach(n, f.available); n-- {
		least := last.Fee
		if last.Claims != q.claims || q.weightWith(n-1) < last.Weight {
			least = last.paid().Outbid(q.weightWith(n - 1))
		}
		if left := f.available - f.coins[n-1].Amount; last.Claims > 0 && left < least || left < t.floor(q, f.coins[:n-1]) {
			break
		}
		f.coins, f.available = f.coins[:n-1], f.available-f.coins[n-1].Amount
	}
	return f
}

func withMargin(rate ln.FeeRate) ln.FeeRate { return 5 * rate / 4 }

// BidAgain has the next Act price the claims anew, and reports true, if an estimate has risen by a margin since they went out.
// With any less, a server whose estimate creeps could have them sent without end.
// It also has the wallet asked again, which may have refused coins at a false rate.
func (c *Monitor) BidAgain(v View) bool {
	switch {
	case v.FeeRate >= withMargin(c.pricedAt) || v.doubted() > withMargin(c.dearestAt) || c.cappedAt > 0 && v.seconded() > c.cappedAt:
		c.offerAgain()
	case c.awaitsServer && !v.unheard():
	case cmp.Or(c.askedOnWord, v.FeeRate) == v.FeeRate:
		return false
	}
	c.askedOnWord, c.asksAgain = 0, true
	return true
}

func (c *Monitor) offerAgain() {
	clear(c.offered)
	c.pricedAt, c.dearestAt, c.cappedAt = 0, 0, 0
}

func (c *Monitor) notePrices(v View) {
	c.awaitsServer = false
	if c.asksAgain && c.state.Asking == 0 {
		c.asksAgain, c.state.RefusedAt = false, 0
	}
	c.pricedAt, c.dearestAt = cmp.Or(c.pricedAt, v.FeeRate), cmp.Or(c.dearestAt, v.doubted())
}

// sighted is the rate by which an unmined transaction with no deadline finds the market dear. One server's word counts only for new blocks.
func (v View) sighted() ln.FeeRate {
	if v.Caveats.OldTip {
		return v.FeeRate
	}
	return max(v.FeeRate, v.Dearest)
}
