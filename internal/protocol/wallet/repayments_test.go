package wallet

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestAFullFundingOfRepaymentsPassesForNoOtherDebt(t *testing.T) {
	const push = 5_000_000
	r := funded(t, 5_000_000)
	var outputs []*wire.TxOut
	var marks []Mark
	for i := range byte(MaxRepayments) { // The first is from before format 8.
		script := append([]byte{0, 32, i}, make([]byte, 31)...)
		outputs, marks = append(outputs, wire.NewTxOut(20_000+int64(i), script)), append(marks, RepaymentMark(ln.NodeID{2, i}, push, uint64(i)))
	}
	r.do(func() {
		tx, coins, _, err := r.w.Build("opening", append(outputs, MarksOutput(marks)), Terms{Rate: market})
		require.Nil(t, err)
		r.w.Send(tx, coins, Bumping{})
		r.w.Release("opening")
	})
	require.Len(t, r.chain.Mempool(), 1)
	repaid := func(peer ln.NodeID, debt byte, capacity ln.Sat) (found bool) {
		r.do(func() {
			found = r.w.CheckUnrepaid(1, peer, push, uint64(debt), func(c ln.Sat) bool { return c == capacity }) != nil
		})
		return found
	}
	for range 5 {
		for i := range byte(MaxRepayments) {
			capacity := 20_000 + ln.Sat(i)
			require.True(t, repaid(ln.NodeID{2, i}, i, capacity))
			require.False(t, repaid(ln.NodeID{3, i}, i, capacity), "another peer's")
			require.Equal(t, i == 0, repaid(ln.NodeID{2, i}, 99, capacity), "another debt of that amount")
		}
		require.False(t, repaid(ln.NodeID{2, 0}, 99, 20_007), "another channel's capacity")
		r.mine(1)
	}
}

func FuzzMarks(f *testing.F) {
	f.Add(MarksOutput([]Mark{1, 2}).PkScript)
	f.Add(MarksOutput(slices.Repeat([]Mark{7}, MaxRepayments)).PkScript)
	f.Fuzz(func(t *testing.T, script []byte) {
		marks := marksOf(&wire.MsgTx{TxOut: []*wire.TxOut{{PkScript: script}}})
		require.Equal(t, marks, marksOf(&wire.MsgTx{TxOut: []*wire.TxOut{MarksOutput(marks)}}))
	})
}
