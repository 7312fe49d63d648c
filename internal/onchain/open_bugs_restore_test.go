package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugACopyRefundsAForwardWhosePreimageOnlyTheLostStateHad(t *testing.T) {
	t.Parallel()
	w, p, old := settledAfterACopy(t, rig.Options{Alone: true}, "parked")
	w.hub.RestoreCopy(old)
	w.payer.Wire.Connect() // and the payee stays away
	w.Mine(320 + 2*w.window())
	openbugs.Expect(t, "leads-7", w.status(w.payer, p) != op.PaymentFailed, "a forward that its payee was paid is not refunded")
}

func TestOpenBugAPaymentThatWasRetriedAfterTheCopyReadsFailedUntilTheDiskIsProvedOld(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, disk := w.retriedAfterACopy()
	w.payer.RestoreCopy(disk)
	openbugs.Expect(t, "operator-4", w.status(w.payer, p) != op.PaymentFailed, "a payment that was made does not read as failed")
}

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

func TestOpenBugAHubOnAnOldDiskPaysAloneIfItsPayerHidesItsPoint(t *testing.T) {
	t.Parallel()
	w, p, old := movedSinceACopy(t)
	w.settlesUnheard(p, old)
	w.payerNames(anotherPoint)
	openbugs.Expect(t, "wakes-1", !w.hubIsShort(p), "the hub collects what its payee has claimed")
}

func TestOpenBugAHubOnAnOldDiskLeavesAYoungerForwardThatIsCancelledInItsPayeesCommitment(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	w.hub.RestoreCopy(old)
	p.Cancel()
	w.Heal()
	w.Mine(320 + 2*w.window())
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
	openbugs.Expect(t, "tiller-2", w.worth(w.hub) > w.opening[w.hub]-stake/2, "the hub takes back what it has offered")
}
