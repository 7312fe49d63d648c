package onchain

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/money/sweep"
)

// HTLC transactions are merged into batches, whose fees come from wallet coins. Coins that are spread over too many claims
// get none of them mined, so a batch that is short of coins leaves out its least valuable claims. See journal/scarce-coins.md.

// claimHTLCs publishes one transaction for as many of a lease's spends as its coins can pay for. If it has left some out,
// it returns those that it has kept.
func (t *pass) claimHTLCs(p lease, spends []spend) (kept []spend) {
	q := t.quoteBatch(p, spends)
	if _, started := t.state.Bids[q.id]; !started && p.Use != forTimeouts {
		// What leaves a shared batch carries on from the rate that it had there.
		shared := t.state.Bids[t.batchID(p.whole())]
		t.state.Bids[q.id] = bid{Rate: shared.Rate, Height: shared.Height}
	}
	// A replacement pays again for its whole size, so late preimages wait for the next block if they can.
	if spends[0].Deadline-t.Height <= lastBlocks && t.state.Bids[q.id].Claims != len(spends) {
		delete(t.offered, q.id)
	}
	if !t.borrows(q) || t.offered[q.id] || t.sitsOut(q) {
		return nil
	}
	ranked := t.rank(spends, t.shown(q))
	if len(ranked) > 0 {
		q.least = t.quoteBatch(p, ranked[:1]).weight
	}
	f := t.gather(q, 0)
	if !f.enough {
		if part, found := t.largestPart(q, ranked, f); found && part.claims < len(spends) {
			q, kept, spends = part, ranked[:part.claims], ranked[:part.claims]
		}
	}

	htlcs := t.presigned(spends...)
	tx := t.secondStage().Batch(htlcs...)
	if h := t.pay(tx, q, f); h != nil {
		sweep.SignBatch(t.cfg.Curve, tx, h, htlcs...)
		t.broadcast(tx)
	}
	return kept
}

func (t *pass) quoteBatch(p lease, spends []spend) quote {
	q := quote{id: t.batchID(p), weight: risk.BatchWeight}
	for _, s := range spends {
		t.addToBatch(&q, s)
	}
	return q
}

func (t *pass) addToBatch(q *quote, s spend) {
	q.claims++
	q.weight += s.Weight()
	q.prepaid += min(s.Terms.Fee, t.fairPrepaid())
	if s.Terms.Fee > 0 {
		q.fallback.Fee, q.fallback.Weight = q.fallback.Fee+s.Terms.Fee, q.fallback.Weight+bolt3.TxBaseWeight+s.Weight()
	}
	q.lastRun = q.lastRun || !t.timesOut(s.output) && t.lostAfter(s)-t.Height <= claimGap
	t.addSpend(q, s)
	t.hasten(q, s)
}

// leaveOutAhead is how many blocks before an HTLC can be lost its batch stops waiting for lower fees or for more coins.
const leaveOutAhead = 6

// rank returns the spends that cannot be mined without a coin, the most valuable first. It returns none while the batch should stay
// whole: coins that go on a few claims during a brief spike could have paid for all of them after it. Claims that are
// prepaid need no coin after the spike, so they need not wait.
func (t *pass) rank(spends []spend, market ln.FeeRate) []spend {
	urgent := func(s spend) bool {
		left := t.lostAfter(s) - t.Height
		return left <= leaveOutAhead || t.MaySleep && s.Terms.Windowed && !s.Terms.Offered && left <= claimGap
	}
	if !slices.ContainsFunc(spends, urgent) && slices.ContainsFunc(spends, func(s spend) bool { return t.prepaidFee(s) == 0 }) {
		return nil
	}
	ranked := slices.DeleteFunc(slices.Clone(spends), func(s spend) bool {
		return t.prepaidFee(s) >= market.Fee(bolt3.TxBaseWeight+s.Weight())
	})
	slices.SortStableFunc(ranked, t.byValue)
	return ranked
}

// prepaidFee is what a spend would pay now with no coin.
func (t *pass) prepaidFee(s spend) ln.Sat {
	if t.state.Unread != nil || t.spurns(s) {
		return 0
	}
	return s.Terms.Fee
}

// lostAfter is the last block for which a spend can wait.
func (t *pass) lostAfter(s spend) int32 {
	if s.Role != roleHTLC || t.timesOut(s.output) || t.state.Close.Kind == Revoked {
		return s.Deadline
	}
	return s.lastSafeBlock()
}

// byValue puts first the spend that would lose us the most if it got no coin.
func (t *pass) byValue(a, b spend) int {
	return cmp.Or(cmp.Compare(t.atRisk(b), t.atRisk(a)), cmp.Compare(b.Amount, a.Amount))
}

// atRisk is zero for the timeout of our own payment, which can only end as paid or refunded. It is zero too far from the deadline,
// if the wallet will have other coins by then.
func (t *pass) atRisk(s spend) ln.Sat {
	own := s.Terms.Offered && s.HTLC != noHTLC && t.snap.HTLCs[s.HTLC].Own
	if own || t.KeepsReserve && t.lostAfter(s)-t.Height > pressingAhead {
		return 0
	}
	return s.Amount
}

// largestPart returns the batch of the most ranked spends that the funds can get mined. One that can replace our last transaction
// comes first. Any other is still worth offering, since a spike may have put that transaction out of the mempools.
func (t *pass) largestPart(whole quote, ranked []spend, f funds) (part quote, found bool) {
	rate := t.FeeRate
	if last := t.state.Bids[whole.id]; last.Claims > 0 && t.Height > last.Height { // a block has passed it over, so our estimate may be low
		rate = min(t.raise(whole, whole.weightWith(len(f.coins))).Rate, 2*rate)
	}
	rate = max(rate, t.shown(whole))
	q, replaces := t.quoteBatch(whole.id.Lease, nil), false
	for _, s := range ranked {
		t.addToBatch(&q, s)
		f := f
		if t.doubted() > 0 {
			f = t.strongest(q, f)
		}
		coins := len(f.coins)
		next, weight, last := q, q.weightWith(coins), t.replaced(q)
		least := last.Outbid(weight)
		if last.Weight == weight && last.Fee >= rate.Fee(weight) {
			least = last.Fee // the same transaction will do
		}
		least = max(least, t.floor(q, f.coins))
		next.limit = max(q.limit, min(least, q.value)) // to outbid a larger batch can take over half of a smaller one
		most := min(next.limit, f.available-q.headroom(coins))
		pays := rate.Fee(weight) <= most || q.claims == 1 && t.FeeRate.Fee(weight) <= most
		switch {
		case pays && (least <= most || !replaces):
			part, found, replaces = next, true, least <= most
		case !found && q.claims == t.state.Bids[q.id].Claims:
			part = next // if none would be mined now, the last one stands
		}
	}
	return part, part.claims > 0
}

// headroom is how much of its coins a batch leaves unspent, so that it can still be halved again and again. Under BIP 125 even a
// smaller replacement must pay the whole of the old fee, and its own relay besides.
func (q *quote) headroom(coins int) (fees ln.Sat) {
	for claims := q.claims; claims > 1; {
		claims = (claims + 1) / 2
		leftOut := (q.weight - risk.BatchWeight) * ln.Weight(q.claims-claims) / ln.Weight(q.claims)
		fees += ln.MinFeeRate.Fee(q.weightWith(coins) - leftOut)
	}
	return fees
}
