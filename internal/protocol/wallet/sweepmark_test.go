package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAWithdrawalOfEverythingIsKnownUnderAnyReserve(t *testing.T) {
	r := funded(t, 20_000_000)
	r.w.AnchorReserve = 5_000_000
	sent := r.group.Ask(&op.Withdraw{Key: "all", Script: chaintest.Anyone, All: true}).(*op.Withdrawn)
	tx := r.w.find(sent.TxID).tx
	require.Greater(t, len(tx.TxOut), 1, "it cuts the reserve's coins")
	r.w.AnchorReserve = 2_000_000
	require.True(t, r.w.maySweep(tx))
}
