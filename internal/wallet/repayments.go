package wallet

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// A funding that repays debts says so in its lock time, which is a date long past. Each debt sets some of that date's low bits. So
// a state that has lost its record of a repayment finds it on chain, and takes no other funding for it.
const (
	repaymentEra = 3 << repaymentBits
	// The lock time has repaymentBits, of which a debt sets up to bitsPerDebt.
	repaymentBits, bitsPerDebt = 28, 6
)

// RepaymentMark is the lock time of a funding that repays one debt. Those of several are joined by OR.
func RepaymentMark(peer ln.NodeID, amount ln.Msat) uint32 {
	mark, sum := uint32(repaymentEra), sha256.Sum256(binary.BigEndian.AppendUint64(peer[:], uint64(amount)))
	for _, b := range sum[:bitsPerDebt] {
		mark |= 1 << (b % repaymentBits)
	}
	return mark
}

func hasMark(lockTime, mark uint32) bool {
	return lockTime>>repaymentBits == repaymentEra>>repaymentBits && lockTime&mark == mark
}

// CheckUnrepaid is OutcomeUnknown if any state of the wallet's has sent a funding with that mark and a capacity that fits, from that height on.
func (w *Wallet) CheckUnrepaid(since int32, mark uint32, fits func(capacity ln.Sat) bool) *op.Error {
	outputs := slices.Clone(w.lostOutputs())
	for _, p := range w.expected() {
		outputs = append(outputs, w.paidOut(p.id, p.tx)...)
	}
	for _, o := range outputs {
		if o.mayFund() && hasMark(o.LockTime, mark) && o.Height >= since && fits(o.Amount) {
			return o.fundedAlready()
		}
	}
	return w.checkCaughtUp()
}
