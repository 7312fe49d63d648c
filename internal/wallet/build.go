package wallet

import (
	"bytes"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const (
	maxStandardWeight = 400_000
	// replaceable also turns the lock time on.
	replaceable = wire.MaxTxInSequenceNum - 2
)

// anyKeyScript has the size and kind of a change script.
var anyKeyScript = bolt3.KeyOutput(curve.Point{})

// Build reserves coins for owner and returns an unsigned transaction that pays the outputs, in their
// order. Any coins for the anchor reserve follow. Change comes last, or goes to the fee if it would be
// dust. coins are in the inputs' order.
func (w *Wallet) Build(owner string, outputs []*wire.TxOut, rate ln.FeeRate) (tx *wire.MsgTx, coins []Coin, fee ln.Sat, err *op.Error) {
	if rate < ln.MinFeeRate {
		// One satoshi a virtual byte is a little less than relays once sizes are rounded.
		rate = ln.MinFeeRate
	}
	tx = wire.NewMsgTx(2)
	// Miners gain nothing by remining the tip if waiting transactions cannot go in it.
	tx.LockTime = uint32(w.state.Height)
	var paid ln.Sat
	weight := bolt3.TxBaseWeight
	for _, out := range outputs {
		amount := ln.Sat(out.Value)
		if dust := bolt3.DustLimit(out.PkScript); amount < dust || amount > ln.MaxMoney-paid {
			return nil, nil, 0, op.BadField("amount_sat", "must be from the dust limit of %d sat to 21 million bitcoin, not %d", dust, amount)
		}
		paid, weight = paid+amount, weight+bolt3.OutputWeight(out.PkScript)
		tx.AddTxOut(wire.NewTxOut(out.Value, bytes.Clone(out.PkScript)))
	}
	changeWeight, dust := bolt3.OutputWeight(anyKeyScript), bolt3.DustLimit(anyKeyScript)
	anchors := 0
	if w.AnchorReserve > 0 {
		anchors = w.AnchorsToAdd(w.View().Spendable - paid - rate.Fee(weight))
		paid, weight = paid+ln.Sat(anchors)*w.AnchorCoin(), weight+ln.Weight(anchors)*changeWeight
	}
	weight += 4 * ln.Weight(wire.VarIntSerializeSize(uint64(len(outputs)+anchors+1))-1)
	room := int((maxStandardWeight - weight - changeWeight) / bolt3.KeyInputWeight)
	if room < 1 {
		return nil, nil, 0, op.Errorf(op.Invalid, "%d outputs do not fit in one standard transaction", len(outputs))
	}
	need := paid + rate.Fee(weight)
	if len(outputs) == 0 {
		need += rate.Fee(changeWeight) + dust
	}
	wanted := Need{Amount: need, FeeRate: rate, MaxCoins: room}
	if len(w.state.Earmarks) > 0 {
		if _, err = w.Foresee(owner, wanted); err != nil {
			return nil, nil, 0, err
		}
	}
	if coins, err = w.Reserve(owner, wanted); err != nil {
		return nil, nil, 0, err
	}
	fee = -paid
	for _, c := range coins {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: c.OutPoint, Sequence: replaceable})
		fee, weight = fee+c.Amount, weight+bolt3.KeyInputWeight
	}
	for range anchors {
		tx.AddTxOut(wire.NewTxOut(int64(w.AnchorCoin()), w.NewScript(true)))
	}
	if change := fee - rate.Fee(weight+changeWeight); change >= dust {
		tx.AddTxOut(wire.NewTxOut(int64(change), w.NewScript(true)))
		fee -= change
	}
	return tx, coins, fee, nil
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

// withdrawal is the stored answer to a Withdraw, which makes repeating it safe.
type withdrawal struct {
	Script []byte
	Amount ln.Sat
	Answer op.Withdrawn
}

func (w *Wallet) withdraw(r *op.Withdraw) (*op.Withdrawn, *op.Error) {
	if r.Key == "" {
		return nil, op.BadField("idempotency_key", "is required")
	}
	key := []byte(withdrawalPrefix + r.Key)
	if data := w.env.Get(key); data != nil {
		earlier := codec.Stored[withdrawal](data)
		if earlier.Amount != r.Amount || !bytes.Equal(earlier.Script, r.Script) {
			return nil, &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for another withdrawal"}
		}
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
	const owner = "withdrawal"
	tx, coins, fee, err := w.Build(owner, []*wire.TxOut{wire.NewTxOut(int64(r.Amount), r.Script)}, rate)
	if err != nil {
		return nil, err
	}
	w.SignBuilt(tx, coins)
	w.Publish(tx)
	w.Release(owner)
	record := &withdrawal{r.Script, r.Amount, op.Withdrawn{TxID: tx.TxHash(), Fee: fee}}
	w.env.Put(key, codec.Marshal(record))
	return &record.Answer, nil
}
