package wallet

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const (
	withdrawalOwner = "withdrawal"
	// MaxSwept is how many coins fit in a standard transaction.
	MaxSwept = 1450
)

func withdrawalKey(key string) []byte { return []byte(keyspace.Withdrawals + key) }

// Withdrew reports whether a withdrawal has been made under a key.
func (w *Wallet) Withdrew(key string) bool { return w.env.Get(withdrawalKey(key)) != nil }

func (w *Wallet) withdraw(r *op.Withdraw) (*op.Withdrawn, *op.Error) {
	if r.Key == "" {
		return nil, op.BadField("idempotency_key", "is required")
	}
	key := withdrawalKey(r.Key)
	if data := w.env.Get(key); data != nil {
		earlier := codec.Stored[op.Withdrawal](data)
		if earlier.Amount != r.Amount || !bytes.Equal(earlier.Script, r.Script) {
			return nil, &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for another withdrawal"}
		}
		if earlier.Lost && earlier.Amount == 0 && w.History.Rollbacks > 0 { // A bump of one of everything replaces it.
			return nil, op.Errorf(op.OutcomeUnknown, "another transaction has spent the coins of the withdrawal %v, and may be its bump from after the backup", earlier.Answer.TxID)
		}
		if earlier.Lost {
			return nil, op.Errorf(op.Rejected, "the withdrawal %v can never be mined, since another transaction has spent its coins", earlier.Answer.TxID)
		}
		earlier.Answer.Amount = cmp.Or(earlier.Answer.Amount, earlier.Amount) // format 4 kept none
		return &earlier.Answer, nil
	}
	// Any other script would not relay, and the coins would wait for ever.
	if !txscript.IsWitnessProgram(r.Script) && !txscript.IsPayToPubKeyHash(r.Script) && !txscript.IsPayToScriptHash(r.Script) {
		return nil, op.BadField("address", "is not of a standard kind")
	}
	if err := w.checkNotWithdrawn(r); err != nil {
		return nil, err
	}
	rate := r.FeeRate
	if rate == 0 {
		rate = w.source.FeeRate()
	}
	pay := w.payAmount
	if r.All {
		pay = w.payAll
	}
	tx, fee, err := pay(r, rate)
	if err != nil {
		return nil, err
	}
	record := &op.Withdrawal{Script: r.Script, Amount: r.Amount, Answer: op.Withdrawn{TxID: tx.TxHash(), Fee: fee, Amount: ln.Sat(tx.TxOut[0].Value)}}
	w.env.Put(key, codec.Marshal(record))
	return &record.Answer, nil
}

func (w *Wallet) payAmount(r *op.Withdraw, rate ln.FeeRate) (*wire.MsgTx, ln.Sat, *op.Error) {
	limit := cmp.Or(r.FeeLimit, op.DefaultChainFeeLimit(r.Amount))
	tx, coins, fee, err := w.Build(withdrawalOwner, []*wire.TxOut{wire.NewTxOut(int64(r.Amount), r.Script)}, Terms{Rate: rate, FeeLimit: limit})
	if err != nil {
		return nil, 0, err
	}
	defer w.Release(withdrawalOwner)
	if err := op.CheckFeeLimit(fee, limit); err != nil {
		return nil, 0, err
	}
	w.send(tx, coins, own{BumpAt: w.bumpAt(r.FeeRate != 0), Key: r.Key})
	return tx, fee, nil
}

// payAll spends every free coin that is worth its fee, or the largest that fit, with no change. The anchor reserve
// stays, and what that lacks is cut first.
func (w *Wallet) payAll(r *op.Withdraw, rate ln.FeeRate) (*wire.MsgTx, ln.Sat, *op.Error) {
	d := w.newDraft(rate)
	d.weight += bolt3.OutputWeight(r.Script)
	worthless := func(c *coin) bool { return c.Amount <= d.rate.Fee(bolt3.KeyInputWeight) }
	free := slices.DeleteFunc(w.free(false), worthless)
	change, later := w.chainable(d.weight+ln.Weight(min(len(free), MaxSwept))*bolt3.KeyInputWeight, true)
	if len(later) > 0 {
		return nil, 0, tooManyUnconfirmed()
	}
	if err := w.checkSweep(); err != nil {
		return nil, 0, err
	}
	coins := plain(append(free, slices.DeleteFunc(change, worthless)...))
	slices.SortStableFunc(coins, func(a, b Coin) int { return cmp.Compare(b.Amount, a.Amount) })
	coins = coins[:min(len(coins), MaxSwept)]
	kept := w.cutsForReserve()
	d.weight += ln.Weight(len(kept)) * changeWeight
	for _, amount := range kept {
		d.paid += amount
	}
	amount := d.spend(coins)
	if amount -= d.rate.Fee(d.weight); amount < bolt3.DustLimit(r.Script) {
		if _, coming := w.beingBuilt(""); len(coming) > 0 {
			return nil, 0, errChangeComing()
		}
		return nil, 0, op.Errorf(op.InsufficientFunds, "the wallet's spendable coins leave nothing to send after the fee and the reserve for closes")
	}
	// This is the whole fee, with what it pays for its unconfirmed ancestors.
	if err := op.CheckFeeLimit(Sum(coins)-d.paid-amount, cmp.Or(r.FeeLimit, op.DefaultChainFeeLimit(amount))); err != nil {
		return nil, 0, err
	}
	d.tx.AddTxOut(wire.NewTxOut(int64(amount), bytes.Clone(r.Script)))
	for _, amount := range kept {
		d.tx.AddTxOut(wire.NewTxOut(int64(amount), w.NewScript(true)))
	}
	w.send(d.tx, coins, own{Sweep: true, Key: r.Key})
	return d.tx, feeOf(d.tx, coins), nil
}

// keyOf returns the key of the withdrawal that a sweep carries out. In format 5 only its first form is on record.
func (w *Wallet) keyOf(sweep *published) string {
	key := sweep.Own.Key
	if key != "" {
		return key
	}
	w.env.Scan([]byte(keyspace.Withdrawals), nil, func(stored, value []byte) bool {
		first := w.find(codec.Stored[op.Withdrawal](value).Answer.TxID)
		if first != nil && first.Own != nil && first.Own.Coins[0] == sweep.Own.Coins[0] {
			key = string(stored[len(keyspace.Withdrawals):])
			first.Own.Key = key
			w.savePublished(first)
		}
		return key == ""
	})
	return key
}

// answerWith has a withdrawal's key answer with the form of it that is newest, or mined.
func (w *Wallet) answerWith(p *published) {
	w.amend(p, func(record *op.Withdrawal) {
		record.Answer = op.Withdrawn{TxID: p.id, Fee: p.Own.Fee, Amount: ln.Sat(p.tx.TxOut[0].Value)}
	})
}

// lose has the key say so, unless it has been carried out in another form.
func (w *Wallet) lose(p *published) {
	w.amend(p, func(record *op.Withdrawal) { record.Lost = record.Lost || record.Answer.TxID == p.id })
}

func (w *Wallet) amend(p *published, change func(*op.Withdrawal)) {
	if p.Own.Key != "" {
		record := codec.Stored[op.Withdrawal](w.env.Get(withdrawalKey(p.Own.Key)))
		change(record)
		w.env.Put(withdrawalKey(p.Own.Key), codec.Marshal(record))
	}
}

func (w *Wallet) withdrawals(r *op.ListWithdrawals) *op.Rows {
	return feed.Page(w.env, []byte(keyspace.Withdrawals), r.After, r.Limit)
}
