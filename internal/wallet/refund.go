package wallet

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
)

// refundPrefix is a settlement's, since format 4 has their refunds there.
const refundPrefix = "sr"

// refund pays coins back to the wallet. It follows the market, and lasts until each is spent for good.
type refund struct {
	Coins  []Coin
	Change []byte
	// Fee is that of the latest transaction, and Without has the coins that others had spent before it.
	Fee     ln.Sat
	Without []wire.OutPoint `cbor:",omitempty"`

	key []byte
}

// Refund ends the transactions that have been signed with these coins and are no longer wanted. Such a one
// stays valid until an input is spent, and would kill whatever was given its coin next. The first fee is at
// the market's rate, or at least rate.
func (w *Wallet) Refund(coins []Coin, rate ln.FeeRate) {
	r := &refund{Coins: coins, Change: w.NewScript(true), key: append([]byte(refundPrefix), coinKey(coins[0].OutPoint)...)}
	w.refunds = append(w.refunds, r)
	w.renew(r, max(rate, w.source.FeeRate()))
	w.saveRefund(r)
}

func (w *Wallet) loadRefunds() {
	w.env.Scan([]byte(refundPrefix), nil, func(key, value []byte) bool {
		r := codec.Stored[refund](value)
		r.key = bytes.Clone(key)
		w.refunds = append(w.refunds, r)
		return true
	})
}

func (w *Wallet) saveRefund(r *refund) { w.env.Put(r.key, codec.Marshal(r)) }

// Spent reports whether the blocks so far have taken a coin from the wallet.
func (w *Wallet) Spent(c Coin) bool {
	record := w.coins[c.OutPoint]
	return record == nil || !record.unspent()
}

// renew publishes a refund's next transaction, if the last has lost a coin or pays less than rate.
func (w *Wallet) renew(r *refund, rate ln.FeeRate) (renewed bool) {
	var coins []Coin
	var without []wire.OutPoint
	for _, c := range r.Coins {
		if w.Spent(c) {
			without = append(without, c.OutPoint)
		} else {
			coins = append(coins, c)
		}
	}
	weight := bolt3.TxBaseWeight + ln.Weight(len(coins))*bolt3.KeyInputWeight + bolt3.OutputWeight(r.Change)
	budget := Sum(coins) - bolt3.DustLimit(r.Change)
	fee, least := min(rate.Fee(weight), budget), ln.MinFeeRate.Fee(weight)
	if r.Fee != 0 && slices.Equal(without, r.Without) {
		// A block that we have yet to read may hold the last.
		if fee <= r.Fee || w.state.Height < w.present() {
			return false
		}
		least += r.Fee
	}
	if least > budget {
		return false
	}
	r.Fee, r.Without = max(fee, least), without
	tx := &wire.MsgTx{Version: 2, TxOut: []*wire.TxOut{wire.NewTxOut(int64(Sum(coins)-r.Fee), r.Change)}}
	for _, c := range coins {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: c.OutPoint, Sequence: wire.MaxTxInSequenceNum - 2})
	}
	w.SignBuilt(tx, coins)
	w.Publish(tx)
	w.Log.Info("spending coins to end a transaction that was given up", "txid", tx.TxHash(), "fee_sat", r.Fee)
	return true
}

// followRefunds renews the refunds that need it after a block, and drops those that are over.
func (w *Wallet) followRefunds() (changed bool) {
	open := func(c Coin) bool {
		record := w.coins[c.OutPoint]
		return record != nil && chain.Depth(record.SpentAt, w.state.Height) < chain.FinalDepth
	}
	w.refunds = slices.DeleteFunc(w.refunds, func(r *refund) bool {
		over := !slices.ContainsFunc(r.Coins, open)
		switch {
		case over:
			w.env.Delete(r.key)
		case w.renew(r, w.source.FeeRate()):
			w.saveRefund(r)
		default:
			return false
		}
		changed = true
		return over
	})
	return changed
}
