package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAForceCloseIsLostWhenBothEndsHaveOnlyTheirSeeds(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.closeUnheard(w.payee)
	w.Mine(5)
	w.hub.RestoreSeed(1)
	w.payee.RestoreSeed(1)
	w.dialHub(w.payee)
	w.Heal()
	w.Mine(1)
	require.Equal(t, op.DoubtBackup, w.doubts(w.payee.Node))
	openbugs.Expect(t, "operator-11", len(recovered(w.payee.Node)) > 0, "the phone finds its balance")
}

func TestOpenBugAPaymentToASleepingPhoneOutlastsItsHoldWhenALoneHubRestarts(t *testing.T) {
	t.Parallel()
	w, p, _, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.hub.Crash()
	w.payer.Wire.Connect()
	w.Advance(10 * time.Minute)
	openbugs.Expect(t, "probe-4", w.status(w.payer, p) == op.PaymentFailed, "the payment fails once its hold is over")
}
