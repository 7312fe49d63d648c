package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestASweepWhoseOutputIsReservedIsNotReplaced(t *testing.T) {
	for name, reorged := range map[string]bool{"never mined": false, "mined and undone": true} {
		t.Run(name, func(t *testing.T) {
			r := funded(t, 1_000_000)
			sweep := r.bump(r.withdraw("k", 10_000, 0).TxID, 2*market)
			if reorged {
				r.mine(1)
				r.chain.SetFeeRate(5 * market)
				r.reorg(1)
				require.False(t, r.mined(sweep.TxID))
			}
			r.do(func() {
				_, _, _, err := r.w.Build("opening", nil, Terms{Rate: market})
				require.Nil(t, err)
			})
			require.IsType(t, &op.Error{}, r.group.Ask(&op.BumpTx{TxID: sweep.TxID, FeeRate: 10 * market}))
			require.Contains(t, r.chain.Mempool(), sweep.TxID)
		})
	}
}
