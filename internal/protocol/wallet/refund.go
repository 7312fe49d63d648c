package wallet

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/feebump"
)

// Refunder follows the wallet's refunds.
type Refunder struct {
	wallet *Wallet
	all    []*refund
}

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
	// Ceiling, if set, bounds one that has no Limit, and so waits out a spike.
	Ceiling ln.Sat `cbor:"8,keyasint,omitzero"`

	key []byte
	// ordered is set during an operator's bump.
	ordered bool
}

// Refund ends the transactions that have been signed with these coins and are no longer wanted. Such a one
// stays valid until an input is spent, and would kill whatever was given its coin next. The first fee is at
// the market's rate, or at least rate, and none is over limit. With no limit it waits out a spike.
func (f *Refunder) Refund(coins []Coin, rate ln.FeeRate, limit ln.Sat) {
	f.start(&refund{Coins: coins, Limit: limit}, rate)
}

// RefundPatiently is a Refund that waits out a spike, and never pays more than a ceiling, unless that is zero.
func (f *Refunder) RefundPatiently(coins []Coin, ceiling ln.Sat) {
	f.start(&refund{Coins: coins, Ceiling: ceiling}, 0)
}

func (f *Refunder) start(r *refund, rate ln.FeeRate) {
	r.Change, r.Since, r.key = f.wallet.NewScript(true), f.wallet.present(), append([]byte(keyspace.Refunds), coinKey(r.Coins[0].OutPoint)...)
	f.all = append(f.all, r)
	f.renew(r, rate.Fee(r.weight(len(r.Coins))))
	f.save(r)
}

func (f *Refunder) of(c Coin) *refund {
	if i := slices.IndexFunc(f.all, func(r *refund) bool { return slices.Contains(r.Coins, c) }); i >= 0 {
		return f.all[i]
	}
	return nil
}

// sending returns the refund of a published transaction's first coin, or nil.
func (f *Refunder) sending(id chainhash.Hash) *refund {
	if p := f.wallet.find(id); p != nil {
		if c := f.wallet.coins[p.tx.TxIn[0].PreviousOutPoint]; c != nil {
			return f.of(c.Coin)
		}
	}
	return nil
}

// bump brings a refund up to a rate that the operator has named, whatever its limit. It answers once the chain server has.
func (f *Refunder) bump(r *refund, rate ln.FeeRate, call *group.Call) {
	w := f.wallet
	coins := slices.DeleteFunc(slices.Clone(r.Coins), w.Spent)
	fee := rate.Fee(r.weight(len(coins)))
	if len(coins) > 0 && fee > Sum(coins)-bolt3.DustLimit(r.Change) {
		call.Reply(op.Errorf(op.InsufficientFunds, "the bump needs %d sat, which is more than its coins hold", fee))
		return
	}
	if len(coins) > 0 && fee > r.Fee {
		if err := w.checkBump(max(fee, feebump.Bid{Fee: r.Fee}.Outbid(r.weight(len(coins)))) - r.Fee); err != nil {
			call.Reply(err)
			return
		}
		r.ordered = true
		f.renew(r, fee)
		r.ordered = false
		f.save(r)
	}
	for _, p := range w.live() {
		if bytes.Equal(p.tx.TxOut[0].PkScript, r.Change) {
			p.refundFee = r.Fee
			w.awaitRelay(p, call)
			w.broadcast(p)
			return
		}
	}
	call.Reply(errNotBumpable())
}

func (r *refund) weight(coins int) ln.Weight {
	return bolt3.TxBaseWeight + ln.Weight(coins)*bolt3.KeyInputWeight + bolt3.OutputWeight(r.Change)
}

// limit is the most that it pays.
func (r *refund) limit(amount ln.Sat, weight ln.Weight, height int32) ln.Sat {
	if r.recalled() || r.ordered {
		return amount - bolt3.DustLimit(r.Change)
	}
	return min(cmp.Or(r.Limit, feebump.RefundBudget(amount, weight, height-r.Since)), cmp.Or(r.Ceiling, amount), amount-bolt3.DustLimit(r.Change))
}

func (r *refund) recalled() bool { return r.Rival != nil && r.Rival.Recalled }

// outbid is the fee with which it replaces its rival.
func (r *refund) outbid() ln.Sat {
	return r.Rival.Outbid(r.weight(len(r.Coins)))
}

// Outbid takes the mempool's refusal of a transaction. If that is a refund, and its rival pays too little to be
// mined, the rival is what keeps it out.
func (f *Refunder) Outbid(refused *Refused) {
	r := f.sending(refused.TxID)
	if r == nil || r.Rival == nil {
		return
	}
	// A dear rival is left to be mined or dropped: what it recovers would have to be paid for again.
	cheap := r.Rival.Fee < f.wallet.source.FeeRate().Fee(r.Rival.Weight) && r.outbid() <= feebump.PatientFee(Sum(r.Coins), r.weight(len(r.Coins)), 0)
	if cheap || r.recalled() {
		f.renew(r, r.outbid())
		f.save(r)
	}
}

func (f *Refunder) load() {
	f.wallet.env.Scan([]byte(keyspace.Refunds), nil, func(key, value []byte) bool {
		r := codec.Stored[refund](value)
		r.key = bytes.Clone(key)
		f.all = append(f.all, r)
		return true
	})
}

func (f *Refunder) save(r *refund) { f.wallet.env.Put(r.key, codec.Marshal(r)) }

// renew publishes a refund's next transaction, if the last has lost a coin, or pays less than the market or than
// wanted. It leaves alone one whose coin has been lent to a close.
func (f *Refunder) renew(r *refund, wanted ln.Sat) (renewed bool) {
	var coins []Coin
	var without []wire.OutPoint
	for _, c := range r.Coins {
		switch {
		case f.wallet.Spent(c):
			without = append(without, c.OutPoint)
		case r.Rival != nil && f.wallet.coins[c.OutPoint].Claimant != 0:
			return false
		default:
			coins = append(coins, c)
		}
	}
	weight := r.weight(len(coins))
	next := feebump.Tx{Weight: weight}
	if r.Fee != 0 && slices.Equal(without, r.Without) {
		if f.wallet.state.Height < f.wallet.present() {
			return false // A block that we have yet to read may hold the last.
		}
		next.Replaces = feebump.Bid{Fee: r.Fee, Weight: weight}
	}
	if !r.ordered {
		wanted = max(wanted, next.Needs(f.wallet.source.FeeRate()))
	}
	fee, ok := next.Next(wanted, r.limit(Sum(coins), weight, f.wallet.state.Height))
	if !ok {
		return false
	}
	r.Fee, r.Without = fee, without
	tx := &wire.MsgTx{Version: 2, TxOut: []*wire.TxOut{wire.NewTxOut(int64(Sum(coins)-r.Fee), r.Change)}}
	for _, c := range coins {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: c.OutPoint, Sequence: wire.MaxTxInSequenceNum - 2})
	}
	f.wallet.SignBuilt(tx, coins)
	f.wallet.Publish(tx)
	f.wallet.Log.Info("spending coins to end a transaction that was given up", "txid", tx.TxHash(), "fee_sat", r.Fee)
	return true
}

// follow renews the refunds that need it after a block, and drops those that are over.
func (f *Refunder) follow() (changed bool) {
	open := func(c Coin) bool {
		record := f.wallet.coins[c.OutPoint]
		return record != nil && chain.Depth(record.SpentAt, f.wallet.state.Height) < chain.FinalDepth
	}
	f.all = slices.DeleteFunc(f.all, func(r *refund) bool {
		over := !slices.ContainsFunc(r.Coins, open)
		var wanted ln.Sat
		if r.recalled() && f.wallet.state.Height > r.Since+1 { // the miners may have a rival that our server lacks
			wanted = r.outbid()
		}
		switch {
		case over:
			f.wallet.env.Delete(r.key)
		case f.renew(r, wanted):
			f.save(r)
		default:
			return false
		}
		changed = true
		return over
	})
	return changed
}
