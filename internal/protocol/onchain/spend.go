package onchain

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/sweep"
)

// spend is an output that we can claim now.
type spend struct {
	*output
	*path
}

func (s spend) claim() claim.Claim {
	return claim.Claim{OutPoint: s.OutPoint, Amount: s.Amount, Path: &s.Path}
}

// claim offers a transaction for every output that the next block could give us.
func (t *pass) claim() {
	for _, o := range t.unspent() {
		t.claimAlone(o)
	}
	t.punishTogether()

	leases, batches, priced := t.batches()
	kept := slices.Concat(leases, priced)
	t.keepLeases(kept...)
	var unpaid []spend
	for _, p := range leases {
		if slices.ContainsFunc(batches[p], t.mustLook) {
			t.result.Look = true
			continue
		}
		worthy := slices.DeleteFunc(slices.Clone(batches[p]), func(s spend) bool { return !t.worthSpending(s) })
		var part []spend
		if len(worthy) > 0 {
			part = t.claimHTLCs(p, worthy)
		}
		unpaid = append(unpaid, t.claimWithoutCoins(p, batches[p], part)...)
	}
	if len(unpaid) > 0 && len(t.state.Coins) == 0 {
		t.claimWithAnchor(slices.MaxFunc(unpaid, func(a, b spend) int { return cmp.Compare(a.Amount, b.Amount) }))
	}
	t.forgetBids(func(p lease) bool { return p.Use != forAnchor && !slices.Contains(kept, p) })
}

// claimAlone offers the sweep of an output, if the next block could take that and it needs no coin.
func (t *pass) claimAlone(o *output) {
	p := t.path(o)
	if p == nil {
		return
	}
	if t.awaitsCalm(o) {
		p.Deadline = claim.NoDeadline
	}
	market := t.FeeRate
	if t.Height >= p.From(o.At) { // Until then no block could refute a server's word.
		market = t.sighted()
	}
	patient := t.patientFee(o.OutPoint, o.Amount, p.WeightAlone(t.snap.Sweep), market)
	switch {
	case t.Height < p.From(o.At):
	case t.Height >= t.abandonAt(o, p): // the close may be forgotten before a claim is mined
	case p.Presigned, t.atLastResort(o):
	case t.onlyReveals(spend{o, p}, min(feebump.ClaimBudget(o.Amount), sweep.MaxFee(o.Amount, t.snap.Sweep))):
	case t.onlyContests(spend{o, p}):
	case t.mustLook(spend{o, p}):
		t.result.Look = true
	default:
		t.sweep(spend{o, p}, patient)
	}
}

// batches sorts the HTLC transactions that the next block could take into leases. priced has the leases of those that the market
// has priced out, perhaps only for a moment.
func (t *pass) batches() (leases []lease, batches map[lease][]spend, priced []lease) {
	var presigned []spend
	for _, o := range t.unspent() {
		switch p := t.path(o); {
		case p == nil || !p.Presigned || t.Height < p.From(o.At) || t.Height >= t.abandonAt(o, p):
		case t.worthSpending(spend{o, p}) || o.Terms.Fee > 0:
			presigned = append(presigned, spend{o, p})
		default:
			priced = append(priced, t.leaseFor(spend{o, p}))
		}
	}
	// The most urgent get the first choice of coins.
	slices.SortStableFunc(presigned, func(a, b spend) int {
		return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), cmp.Compare(a.LockTime, b.LockTime), cmp.Compare(t.leaseFor(a).Use, t.leaseFor(b).Use))
	})
	batches = map[lease][]spend{}
	for _, s := range presigned {
		p := t.leaseFor(s)
		if batches[p] == nil {
			leases = append(leases, p)
		}
		batches[p] = append(batches[p], s)
	}
	if !t.KeepsReserve { // no more coins may come, so the most valuable do
		best := func(p lease) spend { return slices.MinFunc(batches[p], t.byValue) }
		slices.SortStableFunc(leases, func(a, b lease) int { return t.byValue(best(a), best(b)) })
	}
	return leases, batches, priced
}

// unspent lists the outputs to claim. A phone's run may end before all have been sent, so its largest come first.
func (t *pass) unspent() (all []*output) {
	for i := range t.state.Outputs {
		if o := &t.state.Outputs[i]; o.SpentAt == 0 {
			all = append(all, o)
		}
	}
	if t.MaySleep {
		slices.SortStableFunc(all, func(a, b *output) int { return cmp.Compare(b.Amount, a.Amount) })
	}
	return all
}

// onlyReveals reports whether a claim that can pay that fee would give the payer its proof of payment, and probably bring us
// nothing. That is so if the HTLC is not worth a claim even in a calm market, and the fee is less than today's. It waits for a dip.
func (t *pass) onlyReveals(s spend, fee ln.Sat) bool {
	if s.Role != roleHTLC || s.HTLC == noHTLC || t.state.Close.Kind == Revoked || t.timesOut(s.output) {
		return false
	}
	small := !t.pays(feebump.CalmRate, s.output, s.path) && !t.piledUp(s.HTLC)
	return small && fee < t.FeeRate.Fee(bolt3.TxBaseWeight+s.Weight()) && !t.acknowledged(s.HTLC) && !t.state.Revealed.has(s.HTLC)
}

// onlyContests reports whether the first timeout of a small payment of ours could not pay today's market. It would probably
// bring us nothing, and keep us from taking the payee's word that it was paid. It waits for a dip.
func (t *pass) onlyContests(s spend) bool {
	return t.timesOut(s.output) && t.snap.HTLCs[s.HTLC].Own && !t.state.TimingOut.has(s.HTLC) && !t.pays(feebump.CalmRate, s.output, s.path) &&
		min(feebump.ClaimBudget(s.Amount), sweep.MaxFee(s.Amount, t.snap.Sweep)) < t.FeeRate.Fee(s.WeightAlone(t.snap.Sweep))
}

// mustLook reports whether a spend is a timeout that has to wait for a look into the mempool.
func (t *pass) mustLook(s spend) bool {
	return t.Unseen && (t.timesOut(s.output) && !t.state.HTLCs[s.HTLC].Reported || t.mayBeLostOffer(s.output) && t.payersMayBeOpen())
}

// penaltyPatience is how many blocks a penalty on an HTLC waits before the operator hears of it.
const penaltyPatience = 144

// watchPenalty raises that alarm. However late the cheat was found, a block must have had the chance to take the penalty.
func (t *pass) watchPenalty(s spend, id claimID) {
	t.penalizedAt[s.OutPoint] = cmp.Or(t.penalizedAt[s.OutPoint], t.state.Bids[id].Height, t.Height)
	t.heldUp = t.heldUp || t.Height >= s.At+penaltyPatience && t.Height > t.penalizedAt[s.OutPoint]
}

// sweep claims one output straight into the wallet. Each has a transaction of its own, so that the
// peer cannot hold up one claim by contesting another. patient is its limit if it has no deadline.
func (t *pass) sweep(s spend, patient ln.Sat) {
	q := quote{id: claimID{Output: s.OutPoint}, weight: s.WeightAlone(t.snap.Sweep)}
	t.addSpend(&q, s)
	t.hasten(&q, s)
	if s.Terms != nil && s.Terms.Bonded && !s.Terms.Delayed() && !t.timesOut(s.output) {
		q.prepaid = t.fairPrepaid() // it may rise as far as the prepaid claim that it replaces
	}
	if t.Height > s.At { // A reorg that mines the commitment again raises the tip, but has passed over no penalty.
		q.due = max(q.due, min(s.share, s.Amount/contestShare))
	}
	if s.share > 0 {
		t.watchPenalty(s, q.id)
	}
	switch {
	case s.Deadline != claim.NoDeadline:
	case t.state.Bids[q.id].Fee == 0 && !t.worth(s.Amount, q.weight) && !t.pays(feebump.CalmRate, s.output, s.path):
		return // it can wait for a cheaper day
	default:
		q.limit, q.credit = max(patient, min(s.share, q.limit)), patient
	}
	t.spendAlone(s, q)
}

// spendAlone publishes a transaction that takes its fee from its one input.
func (t *pass) spendAlone(s spend, q quote) {
	if !t.firstOffer(q.id) {
		return
	}
	next := t.nextBid(q, q.weight, sweep.MaxFee(s.Amount, t.snap.Sweep))
	if next.Fee == 0 {
		return
	}
	if s.Deadline == claim.NoDeadline { // a spike that it did not follow must not price it later
		next.Rate = min(next.Rate, next.paid().Rate())
	}
	t.state.Bids[q.id] = next
	t.broadcast(sweep.Alone(t.cfg.Curve, s.claim(), t.snap.Sweep, next.Fee))
}

// leaseFor sorts our HTLC transactions into as few batches as is safe, since each batch takes a coin.
// Timeouts can share only with the same lock time. Successes all share, until the
// peer can contest them.
func (t *pass) leaseFor(s spend) lease {
	switch {
	case s.Terms.Offered:
		return t.timeoutLease(s.output)
	case t.Height >= s.lastSafeBlock():
		return lease{Use: forSuccesses, Expiry: uint32(s.lastSafeBlock())}
	}
	return lease{Use: forSuccesses}
}

func (c *Monitor) batchID(p lease) claimID {
	return claimID{Output: wire.OutPoint{Hash: c.state.Close.TxID}, Lease: p}
}

// forgetBid takes the spend of an HTLC output in a block. The batch that held it has left every mempool, so the
// next claim of its lease replaces nothing.
func (c *Monitor) forgetBid(o *output, tx *chain.Tx) {
	if o.Role == roleHTLC && o.Terms.Offered && o.Terms.HasSecondStage() && c.ownCommitment() {
		id := c.batchID((&pass{Monitor: c}).timeoutLease(o))
		if b := c.state.Bids[id]; b.Claims > 0 {
			c.state.Bids[id] = bid{Rate: b.Rate, Height: b.Height}
		}
	}
	if c.state.Close.Kind != Ours || o.HTLC == noHTLC || c.state.HTLCs[o.HTLC].Preimage == nil || o.Terms.Offered {
		return
	}
	leases := []lease{{Use: forSuccesses, Expiry: uint32(o.lastSafeBlock())}}
	if _, moved := c.state.Bids[c.batchID(leases[0])]; !moved {
		leases = append(leases, lease{Use: forSuccesses})
	}
	for _, p := range leases {
		id := c.batchID(p)
		switch b, found := c.state.Bids[id]; {
		case !found:
		case o.TimedOut: // the rest are as hard to get mined as before
			c.state.Bids[id] = bid{Rate: b.Rate, Height: b.Height}
		case len(tx.TxIn) == 1 && b.Claims == 0 && b.Fee > o.Terms.Fee: // other prepaid claims are still waiting
			b.Fee -= o.Terms.Fee
			c.state.Bids[id] = b
		default:
			delete(c.state.Bids, id)
		}
	}
}

// secondStage is only for a commitment of ours.
func (c *Monitor) secondStage() sweep.SecondStage {
	return sweep.SecondStage{Keys: &c.state.Close.Keys, Delay: c.snap.Us.Delay}
}

// presigned joins spends to the peer's signatures for their HTLC transactions.
func (c *Monitor) presigned(spends ...spend) []sweep.HTLC {
	htlcs := make([]sweep.HTLC, len(spends))
	for i, s := range spends {
		htlcs[i] = sweep.HTLC{Claim: s.claim(), Terms: *s.Terms, PeersSignature: c.peersSignature(s.output)}
	}
	return htlcs
}

const (
	// lastBlocks is how close to its deadline a claim cannot wait for another block.
	lastBlocks = 3
)

// AwaitsCoins reports whether the wallet has yet to answer a Need.
func (c *Monitor) AwaitsCoins() bool { return c.state.Asking > 0 }
