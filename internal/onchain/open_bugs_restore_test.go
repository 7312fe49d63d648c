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

func TestOpenBugAPhoneThatFirstWakesLateNeedsAThirdSpellToEnforceItsClaim(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	_, expiry := w.claimUnheard(stake)
	funding := w.payee.View().Funding
	spellWith := func(left int32) {
		w.payee.Stop()
		w.Mine(int(expiry - left - w.height()))
		w.payee.Restart()
		w.Advance(10 * time.Second)
	}
	spellWith(15)
	inTheFirst := len(published(w.payee.Node, funding)) > 0
	spellWith(5)
	require.NotEmpty(t, published(w.payee.Node, funding))
	openbugs.Expect(t, "review-2", inTheFirst, "the first of two spells publishes, so that the second can claim")
}

func TestOpenBugAPaymentToASleepingPhoneOutlastsItsHoldWhenALoneHubRestarts(t *testing.T) {
	t.Parallel()
	w, p, _, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.hub.Crash()
	w.payer.Wire.Connect()
	w.Advance(10 * time.Minute)
	openbugs.Expect(t, "probe-4", w.status(w.payer, p) == op.PaymentFailed, "the payment fails once its hold is over")
}
