package onchain

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/feebump"
	"harborlane.example/spliced/internal/ln"
)

// spend is an output that we can claim now.
type spend struct {
	*output
	*path
}

// claim offers a transaction for every output that the next block could give us.
func (t *turn) claim() {
	for _, o := range t.unspent() {
		p := t.path(o)
		if p == nil {
			continue
		}
		market := t.FeeRate
		if t.Height >= p.from(o) { // Until then no block could refute a server's word.
			market = t.sighted()
		}
		patient := t.patientFee(o.OutPoint, o.Amount, p.weightAlone(t.snap.Sweep), market)
		switch {
		case t.Height < p.from(o):
		case t.Height >= t.abandonAt(o, p): // the close may be forgotten before a claim is mined
		case p.presigned:
		case t.onlyReveals(spend{o, p}, min(feebump.ClaimBudget(o.Amount), o.Amount-bolt3.DustLimit(t.snap.Sweep))):
		case t.onlyContests(spend{o, p}):
		case t.mustLook(spend{o, p}):
			t.result.Look = true
		default:
			t.sweep(spend{o, p}, patient)
		}
	}

	purses, batches, priced := t.batches()
	kept := slices.Concat(purses, priced)
	t.keepPurses(kept...)
	var unpaid []spend
	for _, p := range purses {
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
	t.forgetBids(func(p purse) bool { return p.Use != forAnchor && !slices.Contains(kept, p) })
}

// batches sorts the HTLC transactions that the next block could take into purses. priced has the purses of those that the market
// has priced out, perhaps only for a moment.
func (t *turn) batches() (purses []purse, batches map[purse][]spend, priced []purse) {
	var presigned []spend
	for _, o := range t.unspent() {
		switch p := t.path(o); {
		case p == nil || !p.presigned || t.Height < p.from(o) || t.Height >= t.abandonAt(o, p):
		case t.worthSpending(spend{o, p}) || o.Terms.Fee > 0:
			presigned = append(presigned, spend{o, p})
		default:
			priced = append(priced, t.purseFor(spend{o, p}))
		}
	}
	// The most urgent get the first choice of coins.
	slices.SortStableFunc(presigned, func(a, b spend) int {
		return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.lockTime, b.lockTime), cmp.Compare(t.purseFor(a).Use, t.purseFor(b).Use))
	})
	batches = map[purse][]spend{}
	for _, s := range presigned {
		p := t.purseFor(s)
		if batches[p] == nil {
			purses = append(purses, p)
		}
		batches[p] = append(batches[p], s)
	}
	if !t.KeepsReserve { // no more coins may come, so the most valuable do
		best := func(p purse) spend { return slices.MinFunc(batches[p], t.byValue) }
		slices.SortStableFunc(purses, func(a, b purse) int { return t.byValue(best(a), best(b)) })
	}
	return purses, batches, priced
}

// unspent lists the outputs to claim. A phone's run may end before all have been sent, so its largest come first.
func (t *turn) unspent() (all []*output) {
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
func (t *turn) onlyReveals(s spend, fee ln.Sat) bool {
	if s.Role != roleHTLC || s.HTLC == noHTLC || t.state.Close.Kind == Revoked || t.timesOut(s.output) {
		return false
	}
	small := !t.pays(feebump.CalmRate, s.output, s.path) && !t.piledUp(s.HTLC)
	return small && fee < t.FeeRate.Fee(bolt3.TxBaseWeight+s.weight()) && !t.acknowledged(s.HTLC) && !t.state.Revealed.has(s.HTLC)
}

// onlyContests reports whether the first timeout of a small payment of ours could not pay today's market. It would probably
// bring us nothing, and keep us from taking the payee's word that it was paid. It waits for a dip.
func (t *turn) onlyContests(s spend) bool {
	return t.timesOut(s.output) && t.snap.HTLCs[s.HTLC].Own && !t.state.TimingOut.has(s.HTLC) && !t.pays(feebump.CalmRate, s.output, s.path) &&
		min(feebump.ClaimBudget(s.Amount), s.Amount-bolt3.DustLimit(t.snap.Sweep)) < t.FeeRate.Fee(s.weightAlone(t.snap.Sweep))
}

// mustLook reports whether a spend is a timeout that has to wait for a look into the mempool.
func (t *turn) mustLook(s spend) bool {
	return t.Unseen && t.timesOut(s.output) && !t.state.HTLCs[s.HTLC].Reported
}

// penaltyPatience is how many blocks a penalty on an HTLC waits before the operator hears of it.
const penaltyPatience = 144

// sweep claims one output straight into the wallet. Each has a transaction of its own, so that the
// peer cannot hold up one claim by contesting another. patient is its limit if it has no deadline.
func (t *turn) sweep(s spend, patient ln.Sat) {
	q := quote{id: claimID{Output: s.OutPoint}, weight: s.weightAlone(t.snap.Sweep)}
	t.addSpend(&q, s)
	t.hasten(&q, s)
	if s.Terms != nil && s.Terms.Bonded && !t.timesOut(s.output) {
		q.prepaid = t.fairPrepaid() // it may rise as far as the prepaid claim that it replaces
	}
	if t.Height > s.At { // A reorg that mines the commitment again raises the tip, but has passed over no penalty.
		q.due = max(q.due, min(s.share, s.Amount/contestShare))
	}
	if s.share > 0 { // However late the cheat was found, a block must have had the chance to take the penalty.
		t.penalizedAt[s.OutPoint] = cmp.Or(t.penalizedAt[s.OutPoint], t.state.Bids[q.id].Height, t.Height)
		t.heldUp = t.heldUp || t.Height >= s.At+penaltyPatience && t.Height > t.penalizedAt[s.OutPoint]
	}
	switch {
	case s.deadline != noDeadline:
	case t.state.Bids[q.id].Fee == 0 && !t.worth(s.Amount, q.weight) && !t.pays(feebump.CalmRate, s.output, s.path):
		return // it can wait for a cheaper day
	default:
		q.limit, q.credit = max(patient, min(s.share, q.limit)), patient
	}
	t.spendAlone(s, q)
}

// spendAlone publishes a transaction that takes its fee from its one input.
func (t *turn) spendAlone(s spend, q quote) {
	if !t.firstOffer(q.id) {
		return
	}
	next := t.nextBid(q, q.weight, s.Amount-bolt3.DustLimit(t.snap.Sweep))
	if next.Fee == 0 {
		return
	}
	if s.deadline == noDeadline { // a spike that it did not follow must not price it later
		next.Rate = min(next.Rate, next.paid().Rate())
	}
	t.state.Bids[q.id] = next
	tx := &wire.MsgTx{
		Version:  txVersion,
		TxIn:     []*wire.TxIn{{PreviousOutPoint: s.OutPoint, Sequence: s.sequence}},
		TxOut:    []*wire.TxOut{wire.NewTxOut(int64(s.Amount-next.Fee), t.snap.Sweep)},
		LockTime: s.lockTime,
	}
	sig := t.sign(s.secret, bolt3.NewHasher(tx), 0, s.script(), s.Amount)
	tx.TxIn[0].Witness = append(wire.TxWitness{bolt3.WitnessSignature(sig, txscript.SigHashAll)}, s.witness...)
	t.broadcast(tx)
}

// purseFor sorts our HTLC transactions into as few batches as is safe, since each batch takes a coin.
// Timeouts can share only with the same lock time. Successes all share, until the
// peer can contest them.
func (t *turn) purseFor(s spend) purse {
	switch {
	case s.Terms.Offered:
		return t.timeoutPurse(s.output)
	case t.Height >= s.lastSafeBlock():
		return purse{Use: forSuccesses, Expiry: uint32(s.lastSafeBlock())}
	}
	return purse{Use: forSuccesses}
}

func (c *Closer) batchID(p purse) claimID {
	return claimID{Output: wire.OutPoint{Hash: c.state.Close.TxID}, Purse: p}
}

// forgetBid takes the spend of an HTLC output in a block. The batch that held it has left every mempool, so the
// next claim of its purse replaces nothing.
func (c *Closer) forgetBid(o *output, tx *chain.Tx) {
	if o.Role == roleHTLC && o.Terms.Offered && c.ownCommitment() {
		id := c.batchID((&turn{Closer: c}).timeoutPurse(o))
		if b := c.state.Bids[id]; b.Claims > 0 {
			c.state.Bids[id] = bid{Rate: b.Rate, Height: b.Height}
		}
	}
	if c.state.Close.Kind != Ours || o.HTLC == noHTLC || c.state.HTLCs[o.HTLC].Preimage == nil || o.Terms.Offered {
		return
	}
	purses := []purse{{Use: forSuccesses, Expiry: uint32(o.lastSafeBlock())}}
	if _, moved := c.state.Bids[c.batchID(purses[0])]; !moved {
		purses = append(purses, purse{Use: forSuccesses})
	}
	for _, p := range purses {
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

// signHTLCs completes the first inputs of tx, which are those of spends.
func (t *turn) signHTLCs(tx *wire.MsgTx, h *bolt3.Hasher, spends ...spend) {
	for i, s := range spends {
		ours := t.sign(s.secret, h, i, s.script(), s.Amount)
		tx.TxIn[i].Witness = bolt3.HTLCWitness(s.script(), t.peersSignature(s.output), ours, s.witness[0])
	}
}

const (
	// lastBlocks is how close to its deadline a claim cannot wait for another block.
	lastBlocks = 3
)

// AwaitsCoins reports whether the wallet has yet to answer a Need.
func (c *Closer) AwaitsCoins() bool { return c.state.Asking > 0 }
