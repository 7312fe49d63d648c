package onchain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/money/sweep"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// A phone cannot claim in the run in which it publishes its commitment, since an HTLC needs a confirmation. So it signs that
// batch beforehand for its tower: once with the coins that it holds, and once with the change of the child that may spend them.

// maxTowerBatch keeps two batches within half of a tower's room.
const maxTowerBatch = 20

// TowerPlan has the ways to pay for one batch of second stages, one of which is valid whichever of our transactions are mined.
// The zero value has none.
type TowerPlan struct {
	// IDs has the received HTLCs, and Rate the least that any way pays.
	IDs  []uint64
	Rate ln.FeeRate
	// Digest changes with the transactions.
	Digest  chainhash.Hash
	funding int
	ways    []feeCoins
}

// feeCoins is the coins of a batch, and what they leave.
type feeCoins struct {
	coins  []wallet.Coin
	change ln.Sat
}

// child is the last that we have signed, or seen mined, on our own commitment. Its change goes to wallet.TowerPayout.
type child struct {
	tx      *wire.MsgTx
	minedAt int32
}

// TowerPlan is that of the last Act.
func (c *Monitor) TowerPlan() *TowerPlan { return &c.towerPlan }

func (c *Monitor) towerKey() curve.Point {
	return curve.Public(c.cfg.Ring.Wallet(wallet.TowerPayout.Change, wallet.TowerPayout.Index))
}

// changeFor is a script whose key we know, if a tower may need that change. Only the wallet knows the key of the Sweep.
func (t *pass) changeFor(q quote) []byte {
	if t.HasTower && q.id.Lease.Use == forAnchor && slices.ContainsFunc(t.snap.HTLCs, func(h HTLC) bool { return !h.Offered }) {
		return bolt3.KeyOutput(t.towerKey())
	}
	return t.snap.Sweep
}

func (c *Monitor) leavesTowerChange(tx *wire.MsgTx) bool {
	return len(tx.TxOut) == 1 && bytes.Equal(tx.TxOut[0].PkScript, bolt3.KeyOutput(c.towerKey()))
}

// noteChild follows the signing of one on any commitment.
func (t *pass) noteChild(funding int, parent *draft, tx *wire.MsgTx) {
	if t.HasTower && parent == t.draft(funding, &t.snap.Ours) && t.leavesTowerChange(tx) {
		t.child = child{tx: tx}
	}
}

// followChild notes whichever version of the child a block has.
func (c *Monitor) followChild(b *chain.Block) {
	if c.child.minedAt >= b.Height {
		c.child.minedAt = 0
	}
	for _, held := range c.state.Coins {
		switch tx := b.Spender(held.Coin.OutPoint); {
		case tx == nil || c.state.Close.Kind != Ours:
		case tx.TxIn[0].PreviousOutPoint.Hash == c.state.Close.TxID && c.leavesTowerChange(tx.MsgTx):
			c.child = child{tx.MsgTx, b.Height}
		case c.child.spends(held.Coin):
			c.child = child{}
		}
	}
}

func (k child) spends(coin wallet.Coin) bool {
	return k.tx != nil && slices.ContainsFunc(k.tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == coin.OutPoint })
}

// ownClose returns the funding of our commitment, if that is mined, or is out on the only funding that is left.
func (t *pass) ownClose() (funding int, ok bool) {
	if s := &t.state; s.Close.Kind != Unspent {
		return s.Close.Funding, s.Close.Kind == Ours && s.Unread == nil
	}
	var open []int
	for i, f := range t.snap.Fundings {
		if f.Sigs != nil && t.possible(i) {
			open = append(open, i)
		}
	}
	if len(open) != 1 || !t.Published() {
		return 0, false
	}
	return open[0], true
}

// planForTower returns what the close must hold in coins for that plan.
func (t *pass) planForTower() (standby ln.Sat) {
	t.towerPlan = TowerPlan{}
	if len(t.Underpaid) == 0 || t.snap.Sweep == nil {
		return 0
	}
	funding, ok := t.ownClose()
	if !ok {
		return 0
	}
	plan, d := TowerPlan{funding: funding, IDs: t.Underpaid}, t.draft(funding, &t.snap.Ours)
	outputs, market := t.batchOf(&plan), max(t.FeeRate, t.Dearest)
	if len(outputs) == 0 || len(outputs) > maxTowerBatch {
		return 0
	}
	var budget ln.Sat
	for _, at := range outputs {
		budget += feebump.ClaimBudget(t.snap.HTLCs[at.HTLC].Amount.Sat())
	}
	weight := func(coins int) ln.Weight {
		return risk.BatchWeight + ln.Weight(len(outputs))*risk.BatchedWeight + ln.Weight(coins)*bolt3.KeyInputWeight
	}
	dust := bolt3.DustLimit(t.snap.Sweep)
	if market.Fee(weight(1)) > budget {
		return 0
	}
	standby, plan.Rate = market.Fee(weight(1))+dust, 2*market
	for _, coins := range t.coinsInEachCase(d) {
		// It pays twice the estimate if it can, as the phone would, since nobody can raise it.
		slices.SortStableFunc(coins, func(a, b wallet.Coin) int { return cmp.Compare(b.Amount, a.Amount) })
		n := min(1, len(coins))
		for n < min(len(coins), maxCoinsPerNeed) && wallet.Sum(coins[:n])-dust < (2*market).Fee(weight(n)) {
			n++
		}
		total := wallet.Sum(coins[:n])
		fee := min((2 * market).Fee(weight(n)), budget, total-dust)
		if fee < market.Fee(weight(n)) {
			return standby
		}
		plan.ways = append(plan.ways, feeCoins{coins[:n], total - fee})
		plan.Rate = min(plan.Rate, max(market, feebump.Bid{Fee: fee, Weight: weight(n)}.Rate()))
	}
	plan.Digest = chainhash.HashH(fmt.Append(nil, d.id, plan.IDs, plan.ways))
	t.towerPlan = plan
	return standby
}

// coinsInEachCase lists those that a batch could spend if the child is mined, and those if it is not.
func (t *pass) coinsInEachCase(parent *draft) (cases [][]wallet.Coin) {
	var held []wallet.Coin
	for _, h := range t.state.Coins {
		if h.SpentAt == 0 && !t.isPromised(h.Coin) && h.Lease.whole().Use != forTimeouts {
			held = append(held, h.Coin)
		}
	}
	// Once the change is final the wallet may spend it, and lends it to us like any other coin.
	k := t.child
	if k.tx == nil || k.tx.TxIn[0].PreviousOutPoint.Hash != parent.id || t.final(k.minedAt) {
		return append(cases, held)
	}
	change := wallet.Coin{OutPoint: wire.OutPoint{Hash: k.tx.TxHash()}, Amount: ln.Sat(k.tx.TxOut[0].Value), Path: wallet.TowerPayout, Key: t.towerKey()}
	cases = append(cases, append(slices.DeleteFunc(slices.Clone(held), k.spends), change))
	if k.minedAt == 0 {
		cases = append(cases, held)
	}
	return cases
}

// batchOf lists a plan's outputs in our commitment.
func (c *Monitor) batchOf(plan *TowerPlan) []bolt3.HTLCOutput {
	return slices.DeleteFunc(slices.Clone(c.draft(plan.funding, &c.snap.Ours).htlcs), func(at bolt3.HTLCOutput) bool {
		h := &c.snap.HTLCs[at.HTLC]
		return h.Offered || c.state.HTLCs[at.HTLC].Preimage == nil || !slices.Contains(plan.IDs, h.ID)
	})
}

// SignForTower returns the TowerPlan's transactions.
func (c *Monitor) SignForTower() (txs []*wire.MsgTx) {
	plan, s, b := &c.towerPlan, c.snap, c.cfg.Curve
	if len(plan.ways) == 0 {
		return nil
	}
	point := c.ourPoint(bolt3.SchemeOf(s.Ours.Point), s.Ours.Number)
	keys, secret := bolt3.DeriveKeys(b, &s.Us.Basepoints, &s.Them.Basepoints, point), bolt3.DeriveSecret(c.secrets.HTLC, s.Us.HTLC, point)
	var htlcs []sweep.HTLC
	for _, at := range c.batchOf(plan) {
		terms := s.HTLCs[at.HTLC].terms(true)
		path := claim.HTLCSuccess(secret, keys.HTLCScript(terms), *c.state.HTLCs[at.HTLC].Preimage, claim.NoDeadline)
		spend := claim.Claim{OutPoint: wire.OutPoint{Hash: c.draft(plan.funding, &s.Ours).id, Index: at.Output}, Amount: terms.Amount.Sat(), Path: &path}
		htlcs = append(htlcs, sweep.HTLC{Claim: spend, Terms: terms, PeersSignature: s.Fundings[plan.funding].Sigs.HTLCs[at.Sig]})
	}
	for _, way := range plan.ways {
		tx := sweep.SecondStage{Keys: &keys, Delay: s.Us.Delay}.Batch(htlcs...)
		sweep.SignBatch(b, tx, c.addCoins(tx, way.coins, wire.NewTxOut(int64(way.change), s.Sweep)), htlcs...)
		txs = append(txs, tx)
	}
	return txs
}
