package wallet

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/feebump"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
)

// refund pays coins back to the wallet. It follows the market within a limit, and lasts until each is spent for good.
type refund struct {
	Coins  []Coin `cbor:"1,keyasint"`
	Change []byte `cbor:"2,keyasint"`
	// Fee is that of the latest transaction, and Without has the coins that others had spent before it.
	Fee     ln.Sat          `cbor:"3,keyasint"`
	Without []wire.OutPoint `cbor:"4,keyasint,omitempty"`
	// Since is the height at which it began. Limit, unless it is zero, is the most that it pays.
	Since int32  `cbor:"5,keyasint,omitzero"`
	Limit ln.Sat `cbor:"6,keyasint,omitzero"`
	// Rival is set if it ends a claim.
	Rival *Rival `cbor:"7,keyasint,omitempty"`

	key []byte
}

// Refund ends the transactions that have been signed with these coins and are no longer wanted. Such a one
// stays valid until an input is spent, and would kill whatever was given its coin next. The first fee is at
// the market's rate, or at least rate, and none is over limit. With no limit it waits out a spike.
func (w *Wallet) Refund(coins []Coin, rate ln.FeeRate, limit ln.Sat) {
	w.startRefund(&refund{Coins: coins, Limit: limit}, rate)
}

func (w *Wallet) startRefund(r *refund, rate ln.FeeRate) {
	r.Change, r.Since, r.key = w.NewScript(true), w.present(), append([]byte(keyspace.Refunds), coinKey(r.Coins[0].OutPoint)...)
	w.refunds = append(w.refunds, r)
	w.renew(r, rate.Fee(r.weight(len(r.Coins))))
	w.saveRefund(r)
}

func (w *Wallet) refundOf(c Coin) *refund {
	if i := slices.IndexFunc(w.refunds, func(r *refund) bool { return slices.Contains(r.Coins, c) }); i >= 0 {
		return w.refunds[i]
	}
	return nil
}

func (r *refund) weight(coins int) ln.Weight {
	return bolt3.TxBaseWeight + ln.Weight(coins)*bolt3.KeyInputWeight + bolt3.OutputWeight(r.Change)
}

// limit is the most that it pays.
func (r *refund) limit(amount ln.Sat, weight ln.Weight, height int32) ln.Sat {
	if r.recalled() {
		return amount - bolt3.DustLimit(r.Change)
	}
	return min(cmp.Or(r.Limit, feebump.RefundBudget(amount, weight, height-r.Since)), amount-bolt3.DustLimit(r.Change))
}

func (r *refund) recalled() bool { return r.Rival != nil && r.Rival.Recalled }

// outbid is the fee with which it replaces its rival.
func (r *refund) outbid() ln.Sat {
	return feebump.Bid{Fee: r.Rival.Fee, Weight: r.Rival.Weight}.Outbid(r.weight(len(r.Coins)))
}

// Outbid takes the mempool's refusal of a transaction. If that is a refund, and its rival pays too little to be
// mined, the rival is what keeps it out.
func (w *Wallet) Outbid(refused *Refused) {
	i := slices.IndexFunc(w.published, func(p *published) bool { return p.id == refused.TxID })
	if i < 0 {
		return
	}
	c := w.coins[w.published[i].tx.TxIn[0].PreviousOutPoint]
	if c == nil {
		return
	}
	r := w.refundOf(c.Coin)
	if r == nil || r.Rival == nil {
		return
	}
	// A dear rival is left to be mined or dropped: what it recovers would have to be paid for again.
	cheap := r.Rival.Fee < w.source.FeeRate().Fee(r.Rival.Weight) && r.outbid() <= feebump.PatientFee(Sum(r.Coins), r.weight(len(r.Coins)), 0)
	if cheap || r.recalled() {
		w.renew(r, r.outbid())
		w.saveRefund(r)
	}
}

func (w *Wallet) loadRefunds() {
	w.env.Scan([]byte(keyspace.Refunds), nil, func(key, value []byte) bool {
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

// renew publishes a refund's next transaction, if the last has lost a coin, or pays less than the market or than
// wanted. It leaves alone one whose coin has been lent to a close.
func (w *Wallet) renew(r *refund, wanted ln.Sat) (renewed bool) {
	var coins []Coin
	var without []wire.OutPoint
	for _, c := range r.Coins {
		switch {
		case w.Spent(c):
			without = append(without, c.OutPoint)
		case r.Rival != nil && w.coins[c.OutPoint].Claimant != 0:
			return false
		default:
			coins = append(coins, c)
		}
	}
	weight := r.weight(len(coins))
	next := feebump.Tx{Weight: weight}
	if r.Fee != 0 && slices.Equal(without, r.Without) {
		if w.state.Height < w.present() {
			return false // A block that we have yet to read may hold the last.
		}
		next.Replaces = feebump.Bid{Fee: r.Fee, Weight: weight}
	}
	fee, ok := next.Next(max(next.Needs(w.source.FeeRate()), wanted), r.limit(Sum(coins), weight, w.state.Height))
	if !ok {
		return false
	}
	r.Fee, r.Without = fee, without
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
		var wanted ln.Sat
		if r.recalled() && w.state.Height > r.Since+1 { // the miners may have a rival that our server lacks
			wanted = r.outbid()
		}
		switch {
		case over:
			w.env.Delete(r.key)
		case w.renew(r, wanted):
			w.saveRefund(r)
		default:
			return false
		}
		changed = true
		return over
	})
	return changed
}
