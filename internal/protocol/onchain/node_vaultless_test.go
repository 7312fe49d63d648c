package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/lab/rig"
)

// A day after the expiry its timeout is mined, and the second stage needs nothing that a backup lacks.
func TestAPhoneWithNoVaultRecoversAPaymentMadeDuringASpliceFromAnyBackup(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, rig.Options{Alone: true})
	old := w.payer.Backup()
	w.addCandidates(1)
	w.hold(stake)
	offer := lastOffer(w.payer)
	output, _ := w.closePayers(offer.Amount.Sat())
	w.hub.Stop()
	w.mineTo(int32(offer.Expiry) + bolt3.ClaimWindow + 10)
	w.payer.RestoreCopy(old)
	w.Mine(refundDelay + 20)

	timeout := w.minedTaker(output)
	require.NotNil(t, timeout, "the payment has been taken back")
	secondStage := output
	secondStage.Hash, secondStage.Index = timeout.TxHash(), 0
	require.NotNil(t, w.minedTaker(secondStage), "and swept")
}
