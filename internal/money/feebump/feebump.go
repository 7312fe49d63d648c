// Package feebump decides how the fee of an unconfirmed transaction is raised, by RBF or by CPFP.
//
// Every bump takes three decisions. schedule.go gives the feerate to aim for, budget.go the most that may be spent,
// and this file the fee that reaches the feerate and that mempools will accept. The package has no state and no
// wallet, so a shard can still bump a penalty while the control group is down.
package feebump

import "harborlane.example/spliced/internal/base/ln"

// Bid is what a transaction offers to miners. The zero value stands for no transaction.
type Bid struct {
	Fee    ln.Sat
	Weight ln.Weight
}

// Rate rounds down.
func (b Bid) Rate() ln.FeeRate {
	if b.Weight == 0 {
		return 0
	}
	return ln.FeeRate(int64(b.Fee) * 1000 / int64(b.Weight))
}

// Outbid is the least fee for which mempools take a transaction of that weight in place of b. Under BIP 125 it must
// match both the old fee and the old feerate, and pay for its own relay on top.
func (b Bid) Outbid(weight ln.Weight) ln.Sat {
	match := b.Fee
	if b.Weight > 0 && weight > b.Weight {
		match = b.Fee * ln.Sat(weight) / ln.Sat(b.Weight)
	}
	return match + ln.MinFeeRate.Fee(weight)
}

// Tx describes a transaction whose fee is to be chosen.
type Tx struct {
	Weight ln.Weight
	// Parent is the unconfirmed transaction that it pays for by CPFP, if any. Arrears is what any further ancestors lack.
	Parent  Bid
	Arrears ln.Sat
	// Replaces is the transaction that it must put out of the mempools by RBF, if any.
	Replaces Bid
}

// Needs is the fee that brings the transaction and its ancestors to a feerate. It is negative if the parent pays for both.
func (t Tx) Needs(rate ln.FeeRate) ln.Sat {
	return rate.Fee(t.Weight+t.Parent.Weight) - t.Parent.Fee + t.Arrears
}

// Reaches is the feerate of the transaction and its parent together, if it pays that fee.
func (t Tx) Reaches(fee ln.Sat) ln.FeeRate {
	return Bid{Fee: fee + t.Parent.Fee, Weight: t.Weight + t.Parent.Weight}.Rate()
}

// Least is the lowest fee at which it relays.
func (t Tx) Least() ln.Sat { return t.Replaces.Outbid(t.Weight) }

// Fee is the lowest that both reaches a feerate and relays.
func (t Tx) Fee(rate ln.FeeRate) ln.Sat { return max(t.Needs(rate), t.Least()) }

// Next gets as near to a wanted fee as a budget allows. It reports false if there is nothing new to publish: the budget does
// not pay for relay, or the same transaction is out already and either pays enough or cannot be outbid. A transaction
// that has changed is worth publishing even if it cannot outbid the last, which may have left the mempools.
func (t Tx) Next(wanted, budget ln.Sat) (fee ln.Sat, ok bool) {
	if old := t.Replaces; old.Fee > 0 && old.Weight == t.Weight && (wanted <= old.Fee || t.Least() > budget) {
		return 0, false
	}
	fee = min(max(wanted, t.Least()), budget)
	if fee < ln.MinFeeRate.Fee(t.Weight) {
		return 0, false
	}
	return fee, true
}
