package wallet

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// How many blocks may leave a transaction out before it is brought up to the market.
const (
	bumpAfter        = 3
	patientBumpAfter = 144
)

// own is what the wallet knows of a transaction that it built.
type own struct {
	Coins []Coin
	Fee   ln.Sat
	// BumpAt is the height from which it is bumped unasked, or zero for never.
	BumpAt int32 `cbor:",omitzero"`
	// Sweep says that its one output is whatever the fee leaves, so a replacement can take more.
	// No other transaction is ever replaced: a peer may be relying on a funding's txid.
	Sweep bool `cbor:",omitzero"`
}

// lineage is an unconfirmed transaction that no other of the wallet's spends from.
type lineage struct {
	*family
	last *published
	// txs holds its ancestors and itself, and outputs its free change.
	txs     []*published
	outputs []Coin
}

func (w *Wallet) lineages(f *family) (all []lineage) {
	for _, p := range f.members {
		if p.Own == nil || slices.ContainsFunc(f.members, func(m *published) bool { return m.Own != nil && m.spendsFrom(p.id) }) {
			continue
		}
		outputs := slices.DeleteFunc(plain(f.change), func(c Coin) bool { return c.OutPoint.Hash != p.id })
		all = append(all, lineage{f, p, w.ancestors([]Coin{{OutPoint: wire.OutPoint{Hash: p.id}}}), outputs})
	}
	return all
}

func (w *Wallet) bump(r *op.BumpTx) (*op.Bumped, *op.Error) {
	rate := cmp.Or(r.FeeRate, w.source.FeeRate())
	err := &op.Error{Code: op.NotFound, Field: "txid", Message: "is no unconfirmed withdrawal or funding transaction of this wallet"}
	// A sweep is still known by the txid that its replacement took the place of.
	var spent wire.OutPoint
	if i := slices.IndexFunc(w.published, func(p *published) bool { return p.id == r.TxID && p.Own != nil }); i >= 0 {
		spent = w.published[i].Own.Coins[0].OutPoint
	}
	for _, f := range w.families() {
		for _, l := range w.lineages(f) {
			if !slices.ContainsFunc(l.txs, func(p *published) bool { return p.Own.Coins[0].OutPoint == spent }) {
				continue
			}
			if arrears(l.txs, rate) > 0 {
				if l.last, err = w.raise(l, rate, ln.MaxMoney); err != nil {
					continue
				}
			}
			return &op.Bumped{TxID: l.last.id, Fee: l.last.Own.Fee}, nil
		}
	}
	return nil, err
}

// chase brings overdue transactions up to the market. It bumps one lineage of a family in each block, so
// that shared ancestors are paid for once.
func (w *Wallet) chase() (bumped bool) {
	overdue := func(p *published) bool {
		return p.Own != nil && p.Own.BumpAt != 0 && p.Own.BumpAt <= w.state.Height && p.Fate.ConfirmedAt == 0
	}
	if !slices.ContainsFunc(w.published, overdue) {
		return false
	}
	market := w.source.FeeRate()
	for _, f := range w.families() {
		for _, l := range w.lineages(f) {
			if !slices.ContainsFunc(l.txs, overdue) || arrears(l.txs, market) == 0 || w.paysOthers(l.last) && len(l.outputs) == 0 {
				continue
			}
			p, err := w.raise(l, market, w.budget(l))
			if err != nil {
				w.Log.Warn("a transaction of the wallet is overdue, and was not bumped", "txid", l.last.id, "error", err)
				continue
			}
			w.Log.Info("bumped a transaction of the wallet", "txid", l.last.id, "by", p.id, "fee_sat", p.Own.Fee)
			bumped = true
			break
		}
	}
	return bumped
}

func (w *Wallet) paysOthers(p *published) bool {
	return slices.ContainsFunc(p.tx.TxOut, func(out *wire.TxOut) bool { return w.scripts[string(out.PkScript)] == nil })
}

// budget is the most that an unasked bump may add. In all, a lineage may cost a tenth of what it pays out
// and a hundredth of the change that waits with it.
func (w *Wallet) budget(l lineage) (budget ln.Sat) {
	for _, p := range l.txs {
		budget -= p.Own.Fee
		for _, out := range p.tx.TxOut {
			if w.scripts[string(out.PkScript)] == nil {
				budget += ln.Sat(out.Value) / 10
			} else if p == l.last {
				budget += ln.Sat(out.Value) / 100
			}
		}
	}
	return budget
}

// raise adds a child that pays for a lineage. Where none would relay it replaces the last sweep, whose output
// must then wait for a block.
func (w *Wallet) raise(l lineage, rate ln.FeeRate, budget ln.Sat) (*published, *op.Error) {
	d := w.newDraft(rate)
	var coins []Coin
	script := anyKeyScript
	var replaced ln.Sat
	switch {
	case len(l.outputs) > 0 && len(l.members) < relayFamily:
		coins = []Coin{slices.MaxFunc(l.outputs, func(a, b Coin) int { return cmp.Compare(a.Amount, b.Amount) })}
		cost := arrears(l.txs, rate) + rate.Fee(d.weight+changeWeight+bolt3.KeyInputWeight) + changeDust
		if short := cost - coins[0].Amount; short > 0 {
			more, _ := w.pick(Need{Amount: short, FeeRate: rate}) // without them it is refused below
			coins = append(coins, plain(more)...)
		}
	case l.last.Own.Sweep && !w.isHeld(wire.OutPoint{Hash: l.last.id}):
		coins, script, replaced = l.last.Own.Coins, l.last.tx.TxOut[0].PkScript, l.last.Own.Fee
	default:
		return nil, op.Errorf(op.Rejected, "no child can be added to %v: it has no free change, or too many unconfirmed relatives", l.last.id)
	}
	d.weight += bolt3.OutputWeight(script)
	amount := d.spend(coins)
	amount = min(amount-d.rate.Fee(d.weight), Sum(coins)-replaced-ln.MinFeeRate.Fee(d.weight))
	switch added := Sum(coins) - amount - replaced; {
	case amount < bolt3.DustLimit(script):
		return nil, op.Errorf(op.InsufficientFunds, "the bump needs %d sat, which is more than the wallet has free", added)
	case added > budget:
		return nil, op.Errorf(op.Rejected, "the bump needs %d sat, which is too much to spend unasked", added)
	}
	if replaced == 0 {
		script = w.NewScript(true)
	}
	d.tx.AddTxOut(wire.NewTxOut(int64(amount), script))
	w.send(d.tx, coins, own{Sweep: true})
	return w.published[len(w.published)-1], nil
}
