package wallet

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	maxStandardWeight = 400_000
	// replaceable also turns the lock time on.
	replaceable = wire.MaxTxInSequenceNum - 2
)

// anyKeyScript has the size and kind of a change script.
var anyKeyScript = bolt3.KeyOutput(curve.Point{})

var changeWeight, changeDust = bolt3.OutputWeight(anyKeyScript), bolt3.DustLimit(anyKeyScript)

// draft is a transaction of the wallet's own, before it has inputs and change.
type draft struct {
	w      *Wallet
	tx     *wire.MsgTx
	rate   ln.FeeRate
	weight ln.Weight
	// paid includes the coins for the anchor reserve, which get their scripts last.
	paid    ln.Sat
	anchors int
	// limit is the most that it may pay. It cuts no more coins for the reserve and the pool than that allows.
	limit ln.Sat
}

func (w *Wallet) newDraft(rate ln.FeeRate) *draft {
	tx := wire.NewMsgTx(2)
	// Miners gain nothing by remining the tip if waiting transactions cannot go in it.
	tx.LockTime = uint32(w.state.Height)
	// One satoshi a virtual byte is a little less than relays once sizes are rounded.
	return &draft{w: w, tx: tx, rate: max(rate, ln.MinFeeRate), weight: bolt3.TxBaseWeight, limit: ln.MaxMoney}
}

// countWeight is what a count of inputs or outputs adds once it outgrows a byte.
func countWeight(n int) ln.Weight { return 4 * ln.Weight(wire.VarIntSerializeSize(uint64(n))-1) }

// InputsWeight is what so many coins add to a transaction.
func InputsWeight(n int) ln.Weight { return ln.Weight(n)*bolt3.KeyInputWeight + countWeight(n) }

func (d *draft) pay(out *wire.TxOut) *op.Error {
	amount := ln.Sat(out.Value)
	if dust := bolt3.DustLimit(out.PkScript); amount < dust || amount > ln.MaxMoney-d.paid {
		return op.BadField("amount_sat", "must be from the dust limit of %d sat to 21 million bitcoin, not %d", dust, amount)
	}
	d.paid, d.weight = d.paid+amount, d.weight+bolt3.OutputWeight(out.PkScript)
	d.tx.AddTxOut(wire.NewTxOut(out.Value, bytes.Clone(out.PkScript)))
	return nil
}

// addAnchors adds outputs for the reserve, or with a negative count takes some back.
func (d *draft) addAnchors(count int) {
	d.anchors += count
	d.paid, d.weight = d.paid+ln.Sat(count)*d.w.AnchorCoin(), d.weight+ln.Weight(count)*changeWeight
}

func (d *draft) addInputs(coins []Coin) {
	for _, c := range coins {
		d.tx.AddTxIn(&wire.TxIn{PreviousOutPoint: c.OutPoint, Sequence: replaceable})
	}
	d.weight += InputsWeight(len(coins))
}

// spend adds inputs, and returns what is left of them after the outputs and the arrears of their ancestors.
func (d *draft) spend(coins []Coin) ln.Sat {
	d.addInputs(coins)
	return Sum(coins) - d.paid - d.w.billAt(d.rate, nil).debtOf(coins, nil).owed()
}

// finish spends the coins that owner holds, and adds the wallet's own outputs.
func (d *draft) finish(owner string, coins []Coin) (fee ln.Sat) {
	left := d.spend(coins)
	arrears := Sum(coins) - d.paid - left
	affords := func(pieces int) bool { return arrears+d.rate.Fee(d.weight+ln.Weight(pieces+1)*changeWeight) <= d.limit }
	keep := func(amount ln.Sat) { d.tx.AddTxOut(wire.NewTxOut(int64(amount), d.w.NewScript(true))) }
	for range d.anchors {
		keep(d.w.AnchorCoin())
	}
	pieces, each := d.w.cut(owner, left-d.rate.Fee(d.weight+ln.Weight(d.w.Pool)*changeWeight))
	if d.rate > cheapRate && owner != splitOwner { // They may at most double the fee of a payment.
		pieces = min(pieces, int(d.weight/changeWeight))
	}
	if handle := d.handle(); pieces+d.anchors == 0 && handle > 0 && left-d.rate.Fee(d.weight+2*changeWeight) >= (1+handleShare)*handle {
		pieces, each = 1, handle
	}
	for pieces > 0 && (!affords(pieces) || d.rate.Fee(ln.Weight(pieces)*changeWeight) > left/splitShare) {
		pieces--
	}
	for range pieces {
		keep(each)
	}
	if change := left - ln.Sat(pieces)*each - d.rate.Fee(d.weight+ln.Weight(pieces+1)*changeWeight); change >= changeDust {
		keep(change)
	}
	return feeOf(d.tx, coins)
}

func feeOf(tx *wire.MsgTx, coins []Coin) ln.Sat {
	fee := Sum(coins)
	for _, out := range tx.TxOut {
		fee -= ln.Sat(out.Value)
	}
	return fee
}

// Terms say what a transaction from Build may cost.
type Terms struct {
	Rate ln.FeeRate
	// FeeLimit, if set, guides the choice of coins, and bounds those that are cut for the wallet itself. The caller checks the fee against it.
	FeeLimit ln.Sat
	// MaxCoins, if set, is the most inputs that it may have, besides any that spare it from paying an ancestor twice.
	MaxCoins int
	// Owed and SwapIn are as in Need.
	Owed, SwapIn bool
}

// Build reserves coins for owner and returns an unsigned transaction that pays the outputs, in their
// order. Any coins for the anchor reserve and the pool follow. Change comes last, or goes to the fee if it
// would be dust. coins are in the inputs' order, and may be the change of an earlier Send. The error is
// Busy if the money is there, but nothing more that spends it would relay before the next block.
func (w *Wallet) Build(owner string, outputs []*wire.TxOut, terms Terms) (tx *wire.MsgTx, coins []Coin, fee ln.Sat, err *op.Error) {
	d := w.newDraft(terms.Rate)
	d.limit = cmp.Or(terms.FeeLimit, d.limit)
	for _, out := range outputs {
		if err := d.pay(out); err != nil {
			return nil, nil, 0, err
		}
	}
	if w.AnchorReserve > 0 {
		d.addAnchors(w.AnchorsToAdd(w.View().Spendable - d.paid - d.rate.Fee(d.weight)))
	}
	outputCount := countWeight(len(outputs) + d.anchors + max(1, w.Pool))
	d.weight += outputCount
	chosen, dear, err := d.choose(owner, terms)
	// The reserve can wait for its coins, so they are never the reason for a refusal.
	for d.anchors > 0 && (err != nil || dear) {
		d.addAnchors(-1)
		chosen, dear, err = d.choose(owner, terms)
	}
	if err != nil {
		return nil, nil, 0, err
	}
	for _, c := range chosen {
		w.hold(owner, c)
	}
	coins = plain(chosen)
	fee = d.finish(owner, coins)
	weight := d.weight + ln.Weight(len(d.tx.TxOut)-len(outputs)-d.anchors)*changeWeight - outputCount
	w.building = append(w.building, &published{Own: &own{Coins: coins, Fee: fee}, tx: d.tx, id: d.tx.TxHash(), unsigned: weight, owner: owner})
	return d.tx, coins, fee, nil
}

// choose finds the coins for a draft, and reports whether they would take its fee over the limit.
func (d *draft) choose(owner string, terms Terms) (chosen []*coin, dear bool, err *op.Error) {
	w := d.w
	room := int((maxStandardWeight - d.weight - ln.Weight(1+w.Pool)*changeWeight) / bolt3.KeyInputWeight)
	if room < 1 {
		return nil, false, op.Errorf(op.Invalid, "%d outputs do not fit in one standard transaction", len(d.tx.TxOut))
	}
	need := Need{Amount: d.paid + d.rate.Fee(d.weight), FeeRate: d.rate, MaxCoins: min(room, cmp.Or(terms.MaxCoins, room)), Owed: terms.Owed, SwapIn: terms.SwapIn}
	if len(d.tx.TxOut) == 0 {
		need.Amount += d.rate.Fee(changeWeight) + changeDust
	}
	// The anchors stay in the wallet.
	leaving := need
	if terms.SwapIn { // Other deposits may not stand in for its change, by which it is bumped.
		need.Amount += BumpMoney - d.rate.Fee(changeWeight)
	}
	leaving.Amount -= ln.Sat(d.anchors) * w.AnchorCoin()
	if err = w.CheckSpare(owner, leaving); err != nil {
		return nil, false, err
	}
	chosen, arrears, err := w.gather(need, d)
	if err != nil {
		return nil, false, err
	}
	if leaving.Amount += arrears; arrears > 0 {
		if err = w.CheckSpare(owner, leaving); err != nil {
			return nil, false, err
		}
	}
	return chosen, d.overLimit(len(chosen), arrears), w.checkEarmarks(owner, chosen, need)
}

// overLimit reports whether the fee would pass the limit, with so many inputs and with change.
func (d *draft) overLimit(inputs int, arrears ln.Sat) bool {
	return arrears+d.rate.Fee(d.weight+InputsWeight(inputs)+changeWeight) > d.limit
}

// gather prefers spare coins, then change that is not final, with the least arrears, and last the handles and the coins kept for
// settlements. It does without change only if it must, since a child of the change is how a transaction is bumped.
// It passes over a choice whose arrears would break the fee limit, if another would not.
func (w *Wallet) gather(n Need, d *draft) (chosen []*coin, arrears ln.Sat, err *op.Error) {
	spare, b := w.spare(), w.billAt(n.FeeRate, nil)
	change, later := w.chainable(d.weight, false)
	arrearsOf := func(coins []*coin) ln.Sat { return b.debtOf(plain(coins), nil).owed() }
	ordinary := slices.DeleteFunc(slices.Clone(change), func(c *coin) bool { return w.isHandle(c.Coin) })
	paidFor := slices.DeleteFunc(slices.Clone(ordinary), func(c *coin) bool { return len(b.pack(c.OutPoint.Hash)) > 0 })
	all := slices.Concat(w.free(false), change)
	withChange := n
	withChange.Amount += n.FeeRate.Fee(changeWeight) + changeDust
	var dear []*coin
	for _, coins := range [][]*coin{spare, slices.Concat(spare, paidFor), slices.Concat(spare, ordinary), all, slices.Concat(w.free(false), paidFor)} {
		if chosen, err = w.pickWithArrears(b, coins, change, withChange); err != nil {
			continue
		}
		if arrears = arrearsOf(chosen); arrears == 0 || !d.overLimit(len(chosen), arrears) {
			return chosen, arrears, nil
		}
		if dear == nil {
			dear = chosen
		}
	}
	if dear != nil {
		return dear, arrearsOf(dear), nil
	}
	if chosen, err = w.pickWithArrears(b, all, change, n); err != nil && len(later) > 0 {
		if _, never := w.pickWithArrears(b, slices.Concat(all, later), nil, n); never == nil {
			err = tooManyUnconfirmed()
		}
	}
	if _, coming := w.beingBuilt(""); err != nil && err.Code != op.Busy && len(coming) > 0 {
		if _, never := w.pickFrom(slices.Concat(all, later, coming), n); never == nil {
			err = errChangeComing()
		}
	}
	return chosen, arrearsOf(chosen), err
}

func errChangeComing() *op.Error {
	return op.Errorf(op.Busy, "it needs the change of an opening that is being signed; try again in a moment")
}

// pickWithArrears chooses among coins, and adds any of change that spares it from paying an ancestor twice.
func (w *Wallet) pickWithArrears(b *bill, coins, change []*coin, n Need) ([]*coin, *op.Error) {
	for own := n.Amount; ; {
		chosen, err := w.pickFrom(slices.Clone(coins), n)
		if err != nil {
			return nil, err
		}
		debt := b.debtOf(plain(chosen), plain(change))
		due := own + debt.owed() + ln.Sat(len(debt.joined))*n.FeeRate.Fee(bolt3.KeyInputWeight) - Sum(debt.joined)
		if due <= n.Amount {
			return append(chosen, slices.DeleteFunc(slices.Clone(change), func(c *coin) bool { return !slices.Contains(debt.joined, c.Coin) })...), nil
		}
		n.Amount = due
	}
}

// Sign returns the witness that spends c as the given input of h's transaction. It waits on b, and
// needs no Wallet, so any of a node's groups can call it.
func Sign(b *curve.Batch, ring *keys.Ring, h *bolt3.Hasher, input int, c Coin) wire.TxWitness {
	var sig curve.Signature
	b.Sign(ring.Wallet(c.Path.Change, c.Path.Index), h.SigHash(input, bolt3.KeyScriptCode(c.Key), c.Amount), &sig)
	b.Wait()
	return bolt3.KeyWitness(c.Key, sig)
}

// SignBuilt fills in the witnesses of a transaction from Build.
func (w *Wallet) SignBuilt(tx *wire.MsgTx, coins []Coin) {
	b, h := w.env.Curve(), bolt3.NewHasher(tx)
	b.Each(len(coins), func(i int) { tx.TxIn[i].Witness = Sign(b, w.ring, h, i, coins[i]) })
}

// Send signs and publishes a transaction from Build.
func (w *Wallet) Send(tx *wire.MsgTx, coins []Coin, how Bumping) {
	w.send(tx, coins, w.bumped(how, feeOf(tx, coins)))
}

func (w *Wallet) send(tx *wire.MsgTx, coins []Coin, o own) *published {
	if o.Key != "" {
		markWithdrawal(tx, o.Sweep)
	}
	w.SignBuilt(tx, coins)
	o.Coins, o.Fee = coins, feeOf(tx, coins)
	p := &published{Own: &o}
	w.publish(p, tx)
	return p
}
