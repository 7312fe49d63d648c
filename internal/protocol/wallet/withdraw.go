package wallet

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/money/recovery"
)

const (
	withdrawalOwner = "withdrawal"
	// MaxSwept is how many coins fit in a standard transaction.
	MaxSwept = 1450
	// maxLeftBehind is the largest coin that a withdrawal of everything leaves out to keep within its fee limit.
	maxLeftBehind ln.Sat = 5_000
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
		if earlier.Withheld {
			return nil, op.ErrWithheld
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
	if err := cmp.Or(w.checkNotWithdrawn(r), w.Allowed.Check(r.Script)); err != nil {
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
	answer, err := pay(r, rate)
	if err != nil {
		return nil, err
	}
	record := &op.Withdrawal{Script: r.Script, Amount: r.Amount, Answer: *answer, Description: r.Description}
	record.Created = w.Feed.Date(w.env.Now())
	w.env.Put(key, codec.Marshal(record))
	return &record.Answer, nil
}

func (w *Wallet) payAmount(r *op.Withdraw, rate ln.FeeRate) (*op.Withdrawn, *op.Error) {
	limit := cmp.Or(r.FeeLimit, op.DefaultChainFeeLimit(r.Amount))
	tx, coins, fee, err := w.Build(withdrawalOwner, []*wire.TxOut{wire.NewTxOut(int64(r.Amount), r.Script)}, Terms{Rate: rate, FeeLimit: limit})
	if err != nil {
		return nil, err
	}
	defer w.Release(withdrawalOwner)
	if err := op.CheckFeeLimit(fee, limit); err != nil {
		return nil, err
	}
	kept := w.bumped(Bumping{Patient: r.FeeRate != 0, FeeLimit: r.FeeLimit}, fee)
	kept.Key = r.Key
	w.send(tx, coins, kept)
	return &op.Withdrawn{TxID: tx.TxHash(), Fee: fee, Amount: r.Amount}, nil
}

// payAll spends every free coin that is worth its fee, or the largest that fit, with no change. The anchor reserve
// stays, and what that lacks is cut first.
func (w *Wallet) payAll(r *op.Withdraw, rate ln.FeeRate) (*op.Withdrawn, *op.Error) {
	d := w.newDraft(rate)
	d.weight += bolt3.OutputWeight(r.Script)
	worthless := func(c *coin) bool { return c.Amount <= d.rate.Fee(bolt3.KeyInputWeight) }
	free := slices.DeleteFunc(w.free(false), worthless)
	change, later := w.chainable(d.weight+ln.Weight(min(len(free), MaxSwept))*bolt3.KeyInputWeight, true)
	if len(later) > 0 {
		return nil, tooManyUnconfirmed()
	}
	if err := w.checkSweep(); err != nil {
		return nil, err
	}
	coins := plain(append(free, slices.DeleteFunc(change, worthless)...))
	slices.SortStableFunc(coins, func(a, b Coin) int { return cmp.Compare(b.Amount, a.Amount) })
	all := Sum(coins)
	coins = coins[:min(len(coins), MaxSwept)]
	kept := w.cutsForReserve()
	d.weight += ln.Weight(len(kept)) * changeWeight
	for _, amount := range kept {
		d.paid += amount
	}
	coins = d.withoutDust(coins, r.FeeLimit)
	amount := d.spend(coins)
	if amount -= d.rate.Fee(d.weight); amount < bolt3.DustLimit(r.Script) {
		if _, coming := w.beingBuilt(""); len(coming) > 0 {
			return nil, errChangeComing()
		}
		return nil, op.Errorf(op.InsufficientFunds, "the wallet's spendable coins leave nothing to send after the fee and the reserve for closes")
	}
	// This is the whole fee, with what it pays for its unconfirmed ancestors.
	if err := op.CheckFeeLimit(Sum(coins)-d.paid-amount, cmp.Or(r.FeeLimit, op.DefaultChainFeeLimit(amount))); err != nil {
		return nil, err
	}
	d.tx.AddTxOut(wire.NewTxOut(int64(amount), bytes.Clone(r.Script)))
	for _, amount := range kept {
		d.tx.AddTxOut(wire.NewTxOut(int64(amount), w.NewScript(true)))
	}
	w.send(d.tx, coins, own{Sweep: true, Key: r.Key})
	answer := &op.Withdrawn{TxID: d.tx.TxHash(), Fee: feeOf(d.tx, coins), Amount: amount}
	answer.LeftOut = all - Sum(coins)
	return answer, nil
}

// withoutDust drops as few of a sweep's smallest coins as bring its fee within the limit, or the default one. Anybody can
// send us those. It drops none if that would not be enough, or would leave more than it spends. coins has the largest first.
func (d *draft) withoutDust(coins []Coin, limit ln.Sat) []Coin {
	arrears, left := d.w.billAt(d.rate, nil).debtOf(coins, nil).owed(), Sum(coins)-d.paid
	for n, all := len(coins), left; n > 0 && 2*left >= all; n-- {
		fee := arrears + d.rate.Fee(d.weight+InputsWeight(n))
		if fee <= cmp.Or(limit, op.DefaultChainFeeLimit(max(0, left-fee))) {
			return coins[:n]
		}
		if coins[n-1].Amount > maxLeftBehind {
			break
		}
		left -= coins[n-1].Amount
	}
	return coins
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
		record.Answer.TxID, record.Answer.Fee, record.Answer.Amount = p.id, p.Own.Fee, ln.Sat(p.tx.TxOut[0].Value)
	})
}

// lose has the key say so, unless it has been carried out in another form, or withheld.
func (w *Wallet) lose(p *published) {
	w.amend(p, func(record *op.Withdrawal) {
		record.Lost = record.Lost || record.Answer.TxID == p.id && !record.Withheld
	})
}

// withhold gives up the waiting withdrawals of which the vault has no form. Their coins are not spent back, since that could
// replace one that has left after all.
func (w *Wallet) withhold(e *recovery.Unacknowledged) {
	for _, id := range e.Waiting {
		p := w.find(id)
		if p == nil || p.Own == nil || p.Own.Key == "" || !p.unmined() || !format.Has(format.WithheldWithdrawals) {
			continue
		}
		acknowledged := func(form *published) bool {
			return form.Own != nil && form.Own.Key == p.Own.Key && !slices.Contains(e.Waiting, form.id)
		}
		if !slices.ContainsFunc(w.published, acknowledged) {
			w.amend(p, func(record *op.Withdrawal) { record.Withheld = true })
			e.Withheld = append(e.Withheld, id)
		}
	}
	for _, id := range e.Withheld {
		w.Log.Warn("a withdrawal was waiting for a vault that has lost entries, and is not sent", "txid", id)
		w.Forget(id)
	}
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
