package wallet

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// pullChange bumps the wallet's own transactions by a child, if closes with deadlines need the money that waits in them.
// The reserve may be all in the change of one slow withdrawal, which nothing else would bump in time.
func (l *Lender) pullChange() {
	w := l.wallet
	var wanted, budget ln.Sat
	for _, one := range l.wants.byChannel {
		wanted, budget = wanted+one.amount*ln.Sat(one.claims), budget+one.budget
	}
	if budget == 0 || w.state.Height < w.source.Tip().Height-chain.FinalDepth || Sum(plain(w.free(true))) >= wanted {
		return
	}
	b := w.billAt(max(w.source.FeeRate(), ln.MinFeeRate), nil)
	for _, f := range w.families() {
		outputs := w.unspentOutputs(f)
		late := slices.DeleteFunc(slices.Clone(f.members), func(p *published) bool {
			return p.Own == nil || b.payer[p] != nil || slices.Contains(w.building, p)
		})
		if len(late) == 0 || len(outputs) == 0 {
			continue
		}
		// It must be worth it to the closes, and leave them half of the money.
		if next, err := w.child(f, b, late, outputs); err == nil && next.added <= min(budget, Sum(outputs)/2) {
			budget -= next.added
			p := w.place(next, false, nil) // The closes bear it, and no fee limit does.
			w.Log.Info("bumped a transaction whose change a close needs", "txid", late[0].id, "by", p.id, "fee_sat", p.Own.Fee)
		}
	}
}

// unspentOutputs returns the wallet's free outputs in a family's own transactions, largest first. Unlike its change,
// they include the reserve that a withdrawal of everything has left.
func (w *Wallet) unspentOutputs(f *family) (coins []Coin) {
	spent := map[wire.OutPoint]bool{}
	for _, p := range f.members {
		for _, in := range p.tx.TxIn {
			spent[in.PreviousOutPoint] = true
		}
	}
	for _, p := range f.members {
		for n, out := range p.tx.TxOut {
			at := wire.OutPoint{Hash: p.id, Index: uint32(n)}
			if p.Own != nil && !slices.Contains(w.building, p) && w.scripts[string(out.PkScript)] != nil && !spent[at] && !w.isHeld(at) {
				coins = append(coins, w.OwnCoin(at, out))
			}
		}
	}
	slices.SortStableFunc(coins, func(a, b Coin) int { return cmp.Compare(b.Amount, a.Amount) })
	return coins
}
