package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAWithdrawalOfFormat4IsBumped(t *testing.T) {
	r := funded(t, 9_000_000)
	r.chain.SetFeeRate(market)
	tx, _ := r.signed(1_000_000, market)
	r.publish(tx)
	r.chain.SetFeeRate(4 * market)
	r.group.Crash()
	r.mine(bumpAfter + 1)
	require.True(t, r.mined(tx.TxHash()))
}

func TestABumpLeavesWhatAQueuedSpliceKeeps(t *testing.T) {
	r := funded(t, 1_000_000)
	r.chain.SetFeeRate(market)
	sent := r.withdraw("k", 500_000, 0)
	r.do(func() { r.w.Earmark("a", 495_000) })
	r.chain.SetFeeRate(12 * market)
	r.mine(bumpAfter + 1)
	require.Len(t, r.chain.Mempool(), 1)
	require.Equal(t, op.InsufficientFunds, r.group.Ask(&op.BumpTx{TxID: sent.TxID}).(*op.Error).Code)

	r.chain.SetFeeRate(market)
	r.mine(3)
	require.True(t, r.mined(sent.TxID))
	require.NotEmpty(t, r.reserve("a", Need{Amount: 495_000}), "the splice gets its money")
}
