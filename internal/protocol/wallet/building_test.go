package wallet

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
)

// opening begins a transaction that is out for signatures.
func (r *rig) opening(amount int64) {
	r.do(func() {
		_, _, _, err := r.w.Build("opening", []*wire.TxOut{wire.NewTxOut(amount, chaintest.Anyone)}, Terms{Rate: market})
		require.Nil(r.t, err)
	})
}

func (r *rig) refusalOf(amount ln.Sat) op.Code {
	r.t.Helper()
	answer := r.group.Ask(&op.Withdraw{Key: "refused", Script: chaintest.Anyone, Amount: amount, All: amount == 0})
	require.IsType(r.t, &op.Error{}, answer)
	return answer.(*op.Error).Code
}

func TestAWithdrawalBesideAnOpeningLeavesWhatIsEarmarked(t *testing.T) {
	r := funded(t, 5_100_000, 5_100_000)
	r.do(func() { r.w.Earmark("splice", 4_000_000) })
	r.opening(4_500_000)
	require.Equal(t, op.InsufficientFunds, r.refusalOf(4_500_000))
}

func TestAWithdrawalThatNeedsTheChangeOfAnOpeningIsBusy(t *testing.T) {
	r := funded(t, 50_000_000)
	r.opening(200_000)
	require.Equal(t, []op.Code{op.Busy, op.Busy, op.InsufficientFunds}, []op.Code{r.refusalOf(100_000), r.refusalOf(0), r.refusalOf(49_900_000)})
}

func TestAWithdrawalMayHaveMoreInputsThanASplice(t *testing.T) {
	r := funded(t)
	_, err := r.chain.Fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(50_000, r.address())}, 600)...)
	require.NoError(t, err)
	r.mine(3)
	sent := r.withdraw("k", 15_000_000, 0)
	require.Contains(t, r.chain.Mempool(), sent.TxID)
}

func TestNoAnchorsAreCutFromWhatIsEarmarked(t *testing.T) {
	r := funded(t, 1_700_000)
	r.do(func() {
		r.w.AnchorReserve = 2_000_000
		require.Equal(t, 1, r.w.AnchorsToAdd(1_700_000))
		r.w.Earmark("push", 1_600_000)
		require.Zero(t, r.w.AnchorsToAdd(1_700_000))
	})
}
