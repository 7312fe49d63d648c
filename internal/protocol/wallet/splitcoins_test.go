package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAPressingCloseDoesNotWaitForChangeThatIsStuck(t *testing.T) {
	r := funded(t, 50_000, 50_000, 50_000, 50_000, 400_000, 9_000_000)
	require.IsType(t, &op.Withdrawn{}, r.group.Ask(&op.Withdraw{Key: "cheap", Script: anyKeyScript, Amount: 100_000, FeeRate: ln.MinFeeRate}))
	lend := func(channel ln.ShortID) (err *op.Error) {
		r.do(func() {
			r.w.AnchorReserve = 2_000_000
			r.w.Lender.CutForCloses()
			_, err = r.w.Lender.Lend(channel.String(), Need{Amount: 2000, FeeRate: market, ForClose: true, Pressing: true, Claimant: channel})
		})
		return err
	}
	for channel := range ln.ShortID(4) {
		require.Nil(t, lend(channel+1))
	}
	for range chain.FinalDepth + 1 {
		require.NotNil(t, lend(5), "the largest coin is kept for cutting")
		r.mine(1)
	}
	require.Nil(t, lend(5))
}
