package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
)

// A peer can park a cheap commitment in the mempool, even a revoked one. That keeps ours out until an HTLC has
// expired, and the peer can then replace it by one that holds the HTLC. So we pay for whatever is there.

// look asks who spends the fundings in the mempool.
func (t *pass) look() { t.watching, t.result.Look = true, t.result.Look || t.Unseen }

// notePark remembers a transaction of the mempool that spends a funding, and is neither a splice nor our commitment.
func (c *Monitor) notePark(tx *wire.MsgTx) {
	funding := slices.IndexFunc(c.snap.Fundings, func(f Funding) bool { return f.OutPoint == tx.TxIn[0].PreviousOutPoint })
	if funding < 0 {
		return
	}
	id := tx.TxHash()
	if c.isFunding(id) {
		return
	}
	c.pooled = true
	if id != c.draft(funding, &c.snap.Ours).id {
		c.parked[funding] = tx
	}
}

// checkRelay raises the alarm for a close that is in neither a block nor the mempool, some blocks after it was published.
// Refusals cannot tell that, since they are normal for commitments that exclude each other.
func (t *pass) checkRelay() {
	if t.state.PublishedAt == 0 || !t.passedOver(heldUpAfter) {
		return
	}
	t.look()
	if !t.Unseen {
		t.unrelayed = !t.pooled
	}
	t.heldUp = t.heldUp || t.unrelayed
}

// bumpParked pays for a revoked commitment that the mempool has shown. The unrevoked ones are paid for unseen.
func (t *pass) bumpParked(funding int) {
	s, tx := t.snap, t.parked[funding]
	if tx == nil {
		return
	}
	number, isCommitment := bolt3.Number(tx, &s.Us, &s.Them, s.WeOpened)
	secret, revoked := s.Revocations.Secret(number)
	if !isCommitment || !revoked {
		return
	}
	d := *t.draft(funding, &s.Ours)
	d.describe(tx, s.Fundings[funding].Capacity)
	d.forfeit = t.forfeit(funding)
	// What a splice lacks is only an estimate, so a penalty that blocks pass over gets help.
	if !t.punishParked(funding, &d, s.revokedPoint(number, secret), secret) || t.passedOver(heldUpAfter) {
		t.bump(funding, &d)
	}
}

// forfeit is what the peer owns now, less what it could keep. It can move that into HTLCs that we have not taken, or have paid.
func (t *pass) forfeit(funding int) ln.Sat {
	sum := t.snap.Ours.ToThem + t.snap.Fundings[funding].TheirDelta
	for _, i := range t.snap.Ours.HTLCs {
		if t.peersOwn(i) {
			sum += t.snap.HTLCs[i].Amount
		}
	}
	return risk.Forfeit(sum, t.snap.Unpunished).Sat()
}

// punishParked makes the penalty on the peer's balance the child, since that needs no confirmation, no anchor and no
// coin. It reports whether that balance can pay the market.
func (t *pass) punishParked(funding int, d *draft, point curve.Point, revealed curve.Scalar) (enough bool) {
	s := t.snap
	keys := bolt3.DeriveKeys(t.cfg.Curve, &s.Them.Basepoints, &s.Us.Basepoints, point)
	index := paying(d.tx, keys.DelayedScript(s.Them.Delay))
	if index < 0 {
		return false
	}
	o := &output{OutPoint: wire.OutPoint{Hash: d.id, Index: uint32(index)}, Amount: ln.Sat(d.tx.TxOut[index].Value)}
	p := &path{Path: t.penalties(&keys, point, revealed).Delayed(s.Them.Delay, t.Height)}
	p.Sequence = claim.Replaceable // its parent is not mined
	q := t.stake(quote{id: claimID{Output: o.OutPoint}, weight: p.WeightAlone(s.Sweep), parentWeight: d.weight, parentFee: d.fee})
	// Of that output, the cheat has since paid us all but its forfeit. So more would cost us more than the HTLCs save.
	q.limit, q.racing = min(o.Amount-bolt3.DustLimit(s.Sweep), d.forfeit+2*q.limit), t.races(q, funding)
	q.due = min(q.due, feebump.ClaimBudget(o.Amount))
	t.addFunding(&q, funding)
	enough = t.marketFee(q, q.weight) <= q.limit
	if enough || paying(d.tx, d.anchor) < 0 {
		t.spendAlone(spend{o, p}, q)
	}
	return enough
}
