package wallet

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// A funding that repays debts has their channels first, and an OP_RETURN output with a Mark for each. So
// a state that has lost its record of a repayment finds it on chain, and takes no other funding for it.

// Mark names a debt. It is never zero.
type Mark uint32

const (
	markSize = 4
	// MaxRepayments is how many marks a standard transaction can hold.
	MaxRepayments = txscript.MaxDataCarrierSize / markSize
)

// RepaymentMark takes letters.OpenChannel's Debt, which is zero before format 8.
func RepaymentMark(peer ln.NodeID, amount ln.Msat, debt uint64) Mark {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(peer[:], uint64(amount)), debt))
	return max(1, Mark(binary.BigEndian.Uint32(sum[:])))
}

// MarksOutput names what a funding's first outputs repay.
func MarksOutput(marks []Mark) *wire.TxOut {
	script, size := []byte{txscript.OP_RETURN}, byte(len(marks)*markSize)
	if size > txscript.OP_DATA_75 {
		script = append(script, txscript.OP_PUSHDATA1)
	}
	script = append(script, size)
	for _, mark := range marks {
		script = binary.BigEndian.AppendUint32(script, uint32(mark))
	}
	return wire.NewTxOut(0, script)
}

func marksOf(tx *wire.MsgTx) (marks []Mark) {
	i := slices.IndexFunc(tx.TxOut, func(out *wire.TxOut) bool { return txscript.IsNullData(out.PkScript) })
	if i < 0 {
		return nil
	}
	pushes, _ := txscript.PushedData(tx.TxOut[i].PkScript) // IsNullData has parsed it.
	for data := slices.Concat(pushes...); len(data) >= markSize; data = data[markSize:] {
		marks = append(marks, Mark(binary.BigEndian.Uint32(data)))
	}
	return marks
}

// CheckUnrepaid is OutcomeUnknown if any state of the wallet's has repaid a debt from that height on. A mark from before format 8
// names only the peer and the amount, so it counts only with a capacity that fits.
func (w *Wallet) CheckUnrepaid(since int32, peer ln.NodeID, amount ln.Msat, debt uint64, fits func(capacity ln.Sat) bool) *op.Error {
	exact, vague := RepaymentMark(peer, amount, debt), RepaymentMark(peer, amount, 0)
	outputs := slices.Clone(w.lostOutputs())
	for _, p := range w.expected() {
		if p.Own != nil { // A peer can add any output to a splice.
			outputs = append(outputs, w.paidOut(p.id, p.tx)...)
		}
	}
	for _, o := range outputs {
		named := o.Mark == exact
		if o.Mark == vague {
			named = fits(o.Amount)
		}
		if named && o.mayFund() && o.Height >= since {
			return o.fundedAlready()
		}
	}
	return w.checkCaughtUp()
}
