package wallet

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/feed"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const withdrawalOwner = "withdrawal"

// Withdrew reports whether a withdrawal has been made under a key.
func (w *Wallet) Withdrew(key string) bool { return w.env.Get([]byte(withdrawalPrefix+key)) != nil }

func (w *Wallet) withdraw(r *op.Withdraw) (*op.Withdrawn, *op.Error) {
	if r.Key == "" {
		return nil, op.BadField("idempotency_key", "is required")
	}
	key := []byte(withdrawalPrefix + r.Key)
	if data := w.env.Get(key); data != nil {
		earlier := codec.Stored[op.Withdrawal](data)
		if earlier.Amount != r.Amount || !bytes.Equal(earlier.Script, r.Script) {
			return nil, &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for another withdrawal"}
		}
		earlier.Answer.Amount = cmp.Or(earlier.Answer.Amount, earlier.Amount) // format 4 kept none
		return &earlier.Answer, nil
	}
	// Any other script would not relay, and the coins would wait for ever.
	if !txscript.IsWitnessProgram(r.Script) && !txscript.IsPayToPubKeyHash(r.Script) && !txscript.IsPayToScriptHash(r.Script) {
		return nil, op.BadField("address", "is not of a standard kind")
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
	tx, coins, fee, err := w.Build(withdrawalOwner, []*wire.TxOut{wire.NewTxOut(int64(r.Amount), r.Script)}, rate)
	if err != nil {
		return nil, 0, err
	}
	w.Send(tx, coins, r.FeeRate != 0)
	w.Release(withdrawalOwner)
	return tx, fee, nil
}

// payAll spends every free coin that is worth its fee, with no change. The anchor reserve stays.
func (w *Wallet) payAll(r *op.Withdraw, rate ln.FeeRate) (*wire.MsgTx, ln.Sat, *op.Error) {
	d := w.newDraft(rate)
	d.weight += bolt3.OutputWeight(r.Script)
	change, more := w.chainable(d.weight + ln.Weight(len(w.free(false)))*bolt3.KeyInputWeight)
	if more {
		return nil, 0, tooManyUnconfirmed()
	}
	if _, earmarked := w.prospects(withdrawalOwner); earmarked > 0 {
		return nil, 0, op.Errorf(op.InsufficientFunds, "%d sat are kept for queued splices; cancel those, or name an amount", earmarked)
	}
	coins := slices.DeleteFunc(plain(slices.Concat(w.free(false), change)), func(c Coin) bool { return c.Amount <= d.rate.Fee(bolt3.KeyInputWeight) })
	amount := d.spend(coins)
	amount -= d.rate.Fee(d.weight)
	switch {
	case d.weight > maxStandardWeight:
		return nil, 0, op.Errorf(op.Invalid, "%d coins do not fit in one standard transaction; withdraw part first", len(coins))
	case amount < bolt3.DustLimit(r.Script):
		return nil, 0, op.Errorf(op.InsufficientFunds, "the wallet's spendable coins leave nothing to send after the fee")
	}
	d.tx.AddTxOut(wire.NewTxOut(int64(amount), bytes.Clone(r.Script)))
	w.send(d.tx, coins, own{Sweep: true})
	return d.tx, feeOf(d.tx, coins), nil
}

func (w *Wallet) withdrawals(r *op.ListWithdrawals) *op.Rows {
	return feed.Page(w.env, []byte(withdrawalPrefix), r.After, r.Limit)
}
