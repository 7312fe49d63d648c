package wallet

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/feebump"
)

// How many blocks may leave a transaction out before it is brought up to the market.
const (
	bumpAfter        = 3
	patientBumpAfter = 144
)

// own is what the wallet knows of a transaction that it built.
type own struct {
	Coins []Coin `cbor:"1,keyasint"`
	Fee   ln.Sat `cbor:"2,keyasint"`
	// BumpAt is the height from which it is bumped unasked. It is zero in a withdrawal of everything, and in the bumps of format 5.
	BumpAt int32 `cbor:"3,keyasint,omitzero"`
	// Sweep says that its first output is whatever the fee leaves, so a replacement can take more.
	// No other transaction is ever replaced: a peer may be relying on a funding's txid.
	Sweep bool `cbor:"4,keyasint,omitzero"`
	// Key is that of the withdrawal that it carries out.
	Key string `cbor:"5,keyasint,omitzero"`
	// Shares says who is charged for its unasked bumps.
	Shares []Share `cbor:"20,keyasint,omitzero"`
	// Headroom is what its fee limit still leaves for unasked bumps, or nil if its request named none.
	Headroom *ln.Sat `cbor:"21,keyasint,omitzero"`
}

func (w *Wallet) bumpAt(patient bool) int32 {
	if patient {
		return w.present() + patientBumpAfter
	}
	return w.present() + bumpAfter
}

// sweepsOut reports whether it is a withdrawal of everything, whose payee would bear a bump.
func (w *Wallet) sweepsOut(p *published) bool {
	return p.Own.Sweep && (p.Own.Key != "" || w.scripts[string(p.tx.TxOut[0].PkScript)] == nil)
}

func (w *Wallet) overdue(p *published) bool {
	return p.Own != nil && p.unmined() && cmp.Or(p.Own.BumpAt, p.Since+patientBumpAfter) <= w.state.Height && !w.sweepsOut(p)
}

// bump answers once the chain server has.
func (w *Wallet) bump(r *op.BumpTx, call *group.Call) {
	rate := max(cmp.Or(r.FeeRate, w.source.FeeRate()), ln.MinFeeRate)
	if refund := w.Refunder.sending(r.TxID); refund != nil && refund.Rival == nil {
		w.Refunder.bump(refund, rate, call)
		return
	}
	f, p := w.named(r)
	if p == nil {
		call.Reply(errNotBumpable())
		return
	}
	b := w.billAt(rate, nil)
	payer := b.payer[p]
	if slices.Contains(w.building, payer) {
		call.Reply(errBeingBuilt())
		return
	}
	if payer != nil {
		for _, member := range b.lines[payer.id] {
			w.broadcast(member)
		}
	} else if next, err := w.raise(f, b, []*published{p}); err != nil {
		call.Reply(err)
		return
	} else {
		var ancestors []*published // which the mempool may have lost
		for _, in := range next.tx.TxIn {
			ancestors = union(ancestors, b.lines[in.PreviousOutPoint.Hash])
		}
		for _, member := range ancestors {
			w.broadcast(member)
		}
		payer = w.place(next, r.FeeRate != 0, w.charges(b, []*published{p}, next.added))
	}
	w.awaitRelay(payer, call)
}

// named finds the transaction to bump. A sweep is still known by the txid that its replacement took the place of.
func (w *Wallet) named(r *op.BumpTx) (*family, *published) {
	asked := w.find(r.TxID)
	if asked == nil || asked.Own == nil {
		return nil, nil
	}
	for _, f := range w.families() {
		for _, p := range f.members {
			if p.Own != nil && p.Own.Coins[0].OutPoint == asked.Own.Coins[0].OutPoint {
				return f, p
			}
		}
	}
	return nil, nil
}

func errNotBumpable() *op.Error {
	return &op.Error{Code: op.NotFound, Field: "txid", Message: "is no unconfirmed withdrawal or funding transaction of this wallet"}
}

func errBeingBuilt() *op.Error {
	return op.Errorf(op.Busy, "an opening that pays for this transaction is being signed; try again in a moment")
}

// chase brings overdue transactions up to the market, with one bump for a family in each block.
func (w *Wallet) chase() (bumped bool) {
	defer clear(w.waiting)
	w.lookAhead()
	if !slices.ContainsFunc(w.published, w.overdue) {
		return false
	}
	b := w.billAt(max(w.source.FeeRate(), ln.MinFeeRate), nil)
	awaited := w.awaited(b)
	for _, f := range w.families() {
		late := slices.DeleteFunc(slices.Clone(f.members), func(p *published) bool { return !w.overdue(p) || b.payer[p] != nil })
		if len(late) == 0 {
			continue
		}
		// What cannot be had for all may be had for one.
		served := late
		next, err := w.raiseUnasked(f, b, served, awaited)
		for i := 0; err != nil && i < len(late); i++ {
			served = late[i : i+1]
			next, err = w.raiseUnasked(f, b, served, awaited)
		}
		if err != nil {
			w.Log.Warn("a transaction of the wallet is overdue, and was not bumped", "txid", late[len(late)-1].id, "error", err)
			continue
		}
		p := w.place(next, false, w.charges(b, served, next.added))
		w.chargeAskers(b, served, next.added)
		w.Log.Info("bumped a transaction of the wallet", "txid", late[0].id, "by", p.id, "fee_sat", p.Own.Fee)
		bumped = true
	}
	return bumped
}

func (w *Wallet) raiseUnasked(f *family, b *bill, late, awaited []*published) (*raise, *op.Error) {
	next, err := w.raise(f, b, late)
	switch {
	case err != nil:
		return nil, err
	case next.added > w.budget(f):
		return nil, op.Errorf(op.Rejected, "the bump needs %d sat, which is too much to spend unasked", next.added)
	case slices.ContainsFunc(late, func(p *published) bool { return slices.Contains(awaited, p) }):
	case !w.charges(b, late, next.added).withinLimits():
		return nil, op.Errorf(op.Rejected, "the bump needs %d sat, which is more than the fee limit leaves", next.added)
	}
	return next, nil
}

// budget is the most that an unasked bump may add. In all, a family may cost a tenth of what it pays out
// and a hundredth of the change that waits with it.
func (w *Wallet) budget(f *family) (budget ln.Sat) {
	var paidOut, change ln.Sat
	for _, p := range f.members {
		if p.Own == nil || slices.Contains(w.building, p) {
			continue
		}
		budget -= p.Own.Fee
		for _, c := range p.Own.Coins {
			if slices.ContainsFunc(f.members, func(m *published) bool { return m.id == c.OutPoint.Hash }) {
				change -= c.Amount
			}
		}
		for _, out := range p.tx.TxOut {
			if w.scripts[string(out.PkScript)] == nil {
				paidOut += ln.Sat(out.Value)
			} else {
				change += ln.Sat(out.Value)
			}
		}
	}
	return budget + feebump.WalletBudget(paidOut, change)
}

// raise is a bump that is not yet signed.
type raise struct {
	tx    *wire.MsgTx
	coins []Coin
	// added is what it adds to the family's fees. replaces is nil for a child.
	added    ln.Sat
	replaces *published
}

// raise pays for unpaid transactions, but not with what queued splices keep.
func (w *Wallet) raise(f *family, b *bill, targets []*published) (*raise, *op.Error) {
	next, err := w.plan(f, b, targets)
	if err != nil || next.replaces != nil && w.sweepsOut(next.replaces) {
		return next, err
	}
	if err := w.checkBump(next.added); err != nil {
		return nil, err
	}
	return next, nil
}

func (w *Wallet) checkBump(added ln.Sat) *op.Error {
	if spare, earmarked := w.ForBumps(); spare < added {
		return op.Errorf(op.InsufficientFunds, "the bump needs %d sat of the %d sat kept for queued splices", added, earmarked)
	}
	return nil
}

// plan adds a child. Where none would relay it replaces a sweep, whose output must then wait for a block.
func (w *Wallet) plan(f *family, b *bill, targets []*published) (*raise, *op.Error) {
	outputs := slices.SortedStableFunc(slices.Values(plain(f.change)), func(x, y Coin) int { return cmp.Compare(y.Amount, x.Amount) })
	outputs = append(outputs, plain(f.kept)...)
	// A full mempool takes a parent only with one child of its own, so a line that it has dropped gets back in from the root.
	line := b.pack(targets[0].id)
	i := slices.IndexFunc(line, func(p *published) bool { return w.refused[p.id] })
	if i >= 0 {
		targets = line[i : i+1]
		outputs = slices.DeleteFunc(outputs, func(c Coin) bool { return c.OutPoint.Hash != line[i].id })
	}
	var sweep *published
	for _, p := range f.members {
		if w.replaceable(p) && (p == targets[0] || !w.sweepsOut(p)) && len(union(slices.Clone(b.lines[p.id]), targets)) == len(b.lines[p.id]) {
			sweep = p
		}
	}
	if i >= 0 && !w.sweepsOut(line[i]) {
		sweep = cmp.Or(w.firstBump(f, line[i]), sweep)
	}
	if sweep != nil && (i >= 0 || w.sweepsOut(sweep)) {
		return w.replacement(sweep, b.rate)
	}
	// A child of a handle alone is too small to be replaced often.
	next, err := w.child(f, b, targets, slices.DeleteFunc(slices.Clone(outputs), w.isHandle))
	if err != nil {
		next, err = w.child(f, b, targets, outputs)
	}
	if err != nil && err.Code == op.Rejected && sweep != nil {
		return w.replacement(sweep, b.rate)
	}
	return next, err
}

func (w *Wallet) replaceable(p *published) bool {
	return p.Own != nil && p.Own.Sweep && w.spends[p.id] == 0 && !w.isHeld(wire.OutPoint{Hash: p.id})
}

// firstBump returns the root's own child, if that and all that hangs on it are bumps, on whose txids nobody relies.
func (w *Wallet) firstBump(f *family, root *published) *published {
	needed := func(p *published) bool {
		return p.Own == nil || !p.Own.Sweep || w.sweepsOut(p) || w.isHeld(wire.OutPoint{Hash: p.id})
	}
	for _, p := range f.members {
		if p.spendsFrom(root.id) && !needed(p) && !slices.ContainsFunc(w.descendants(p), needed) {
			return p
		}
	}
	return nil
}

func (w *Wallet) descendants(of *published) (all []*published) {
	line := []*published{of}
	for _, p := range w.published {
		if slices.ContainsFunc(line, func(parent *published) bool { return p.spendsFrom(parent.id) }) {
			line = append(line, p)
		}
	}
	return line[1:]
}

func (w *Wallet) child(f *family, b *bill, targets []*published, outputs []Coin) (*raise, *op.Error) {
	var coins []Coin
	var held []*published
	for _, p := range slices.Backward(targets) {
		if slices.Contains(held, p) {
			continue
		}
		c, ok := b.via(p, held, outputs)
		if !ok || len(f.members) >= relayFamily {
			return nil, op.Errorf(op.Rejected, "no child can be added to %v: it has no free change, or too many unconfirmed relatives", p.id)
		}
		coins, held = append(coins, c), union(held, b.pack(c.OutPoint.Hash))
	}
	debt := b.debtOf(coins, outputs)
	// Others that are stranded stay so, and the only way on is to pay their part again.
	if slices.ContainsFunc(debt.stranded, func(p *published) bool { return slices.Contains(w.building, p) }) {
		return nil, errBeingBuilt()
	}
	coins = append(coins, debt.joined...)
	d := w.newDraft(b.rate)
	d.weight += changeWeight
	if short := debt.due + d.rate.Fee(d.weight+ln.Weight(len(coins))*bolt3.KeyInputWeight) + changeDust - Sum(coins); short > 0 {
		spare := slices.DeleteFunc(slices.Clone(f.change), func(c *coin) bool {
			return slices.Contains(coins, c.Coin) || !slices.Contains(outputs, c.Coin) || b.lack(b.pack(c.OutPoint.Hash), held) > 0
		})
		more, _ := w.pickFrom(append(w.free(false), spare...), Need{Amount: short, FeeRate: d.rate}) // without them it is refused below
		coins = append(coins, plain(more)...)
	}
	d.addInputs(coins)
	return d.sweep(coins, anyKeyScript, feebump.Tx{Weight: d.weight, Arrears: debt.due}.Fee(d.rate), nil)
}

func (w *Wallet) replacement(old *published, rate ln.FeeRate) (*raise, *op.Error) {
	d := w.newDraft(rate)
	for _, out := range old.tx.TxOut {
		d.weight += bolt3.OutputWeight(out.PkScript)
	}
	d.addInputs(old.Own.Coins)
	due := w.billAt(rate, old).debtOf(old.Own.Coins, nil).due
	var below ln.Sat // which a mempool that has them wants outbid too
	for _, p := range w.descendants(old) {
		below += p.Own.Fee
	}
	bid := feebump.Tx{Weight: d.weight, Arrears: due, Replaces: feebump.Bid{Fee: old.Own.Fee + below, Weight: d.weight}}
	next, err := d.sweep(old.Own.Coins, old.tx.TxOut[0].PkScript, bid.Fee(d.rate), old)
	if err == nil {
		next.added -= below
	}
	return next, err
}

// sweep gives script all that is left after the fee. A replacement keeps the other outputs of the old.
func (d *draft) sweep(coins []Coin, script []byte, fee ln.Sat, old *published) (*raise, *op.Error) {
	next := &raise{tx: d.tx, coins: coins, added: fee, replaces: old}
	d.tx.AddTxOut(wire.NewTxOut(0, script))
	if old != nil {
		d.tx.TxOut, next.added = append(d.tx.TxOut, old.tx.TxOut[1:]...), fee-old.Own.Fee
	}
	amount := feeOf(d.tx, coins) - fee
	if amount < bolt3.DustLimit(script) {
		return nil, op.Errorf(op.InsufficientFunds, "the bump needs %d sat, which is more than the wallet has free", next.added)
	}
	d.tx.TxOut[0].Value = int64(amount)
	return next, nil
}

// place signs and publishes a bump.
func (w *Wallet) place(next *raise, patient bool, parts charges) *published {
	o := own{Sweep: true, BumpAt: w.bumpAt(patient)}
	if next.replaces == nil {
		next.tx.TxOut[0].PkScript = w.NewScript(true)
	} else if w.sweepsOut(next.replaces) {
		o.BumpAt, o.Key = 0, w.keyOf(next.replaces)
	}
	if next.replaces != nil {
		for _, p := range w.descendants(next.replaces) {
			w.Forget(p.id)
		}
	}
	p := w.send(next.tx, next.coins, o)
	w.useHeadroom(parts, p)
	w.answerWith(p)
	return p
}
