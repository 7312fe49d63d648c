package onchain_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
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

func TestOpenBugARestoredHubPaysForAForwardWhosePayeeStaysAway(t *testing.T) {
	t.Parallel()
	w, p, old := settledAfterACopy(t, rig.Options{Alone: true}, "parked")
	w.hub.RollBack(old)
	w.payer.Wire.Connect()
	w.Advance(2 * time.Minute)
	w.Mine(700)
	w.payee.Wire.Connect()
	w.hub.Recover()
	short := w.hubIsShort(p)
	require.Greater(t, w.worth(w.hub), w.opening[w.hub]-stake-feeSlack, "it loses no more than the forward")
	openbugs.Expect(t, "leads-7", !short, "the hub collects the forward that it has paid")
}

func TestOpenBugARestoredHubPaysForAForwardWhosePayerHidesItsPoint(t *testing.T) {
	t.Parallel()
	w, p, old := movedSinceACopy(t)
	w.hub.RollBack(old)
	p.Settle()
	w.payerNames(anotherPoint)
	short := w.hubIsShort(p)
	require.Greater(t, w.worth(w.hub), w.opening[w.hub]-stake-feeSlack, "it loses no more than the forward")
	openbugs.Expect(t, "wakes-1", !short, "the hub collects the forward that it has paid")
}

func TestOpenBugAPaymentThatWasRetriedAfterAnUndeclaredBackupReadsFailed(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, disk := w.retriedAfterACopy()
	w.payer.RestoreCopy(disk)
	openbugs.Expect(t, "known-4", w.status(w.payer, p) != op.PaymentFailed, "a payment that was made does not read as failed")
}

func TestOpenBugASnapshotOfAWholeHostIsPaidOverACloseThatItsPeerHoldsBack(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	held := w.holdBackClose((*rig.Node).Restore, func() { w.payee.Pay(w.payee.Far, 5_000_000).Succeeds() })
	p := w.paysPayee(stake)
	w.payee.Crash()
	w.publish(held)
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
	status := invoiceOf(w.payee, p).Status
	openbugs.Expect(t, "known-4", status != op.InvoicePaid, "an invoice that the mined close lacks is not paid", status)
}

// hubIsWholeInTheEnd has every channel closed and swept.
func (w *town) hubIsWholeInTheEnd() bool {
	w.hub.Recover()
	w.payer.Wire.Connect()
	w.payee.Wire.Connect()
	w.Mine(delay + 320 + 2*w.window())
	require.Greater(w.t, w.worth(w.hub), w.opening[w.hub]-stake-feeSlack, "it loses no more than the HTLC")
	return w.worth(w.hub) > w.opening[w.hub]-stake/2
}

func TestOpenBugARestoredHubCannotSpendTheHTLCsOfItsOwnCommitmentUnlessThePeerSignsAgain(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	w.closeInTheLostState(w.payee)
	w.hub.RollBack(old)
	p.Cancel()
	givesNoDetails(w.payee)
	openbugs.Expect(t, "stale-1", w.hubIsWholeInTheEnd(), "the hub takes back what it has offered")
}

func TestOpenBugARestoredNodeLeavesItsOwnCancelledPaymentIfThePeerGivesNoTerms(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	p := w.payee.Far.Hold(w.payee, stake.Msat())
	w.Advance(3 * time.Second)
	w.hub.RollBack(old)
	p.Cancel()
	givesNoTerms(w.payee)
	whole := w.hubIsWholeInTheEnd()
	w.requireHubsRows(0, stake)
	openbugs.Expect(t, "stale-1", whole, "the node takes back its payment")
}

func TestOpenBugASnapshotOfAWholeHostRevokesALostCloseThatItsMempoolLacks(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old, lost := w.payee.Backup(), w.payee.Commitments()[0].Tx
	require.NoError(t, w.Chain.Submit(lost))
	w.payee.EmptyMempool = true
	w.payee.Restore(old)
	w.Heal()
	before := w.payee.View().LocalNumber
	w.payee.Far.Pay(w.payee, 5_000_000)
	w.Advance(time.Second)
	openbugs.Expect(t, "known-4", w.payee.View().LocalNumber == before, "a commitment that has been published is not revoked")
}

func TestOpenBugARestoredHubKeepsAForwardThatItsLostTimeoutTakesBackIfThePayeeGivesNoTerms(t *testing.T) {
	t.Parallel()
	repays := func(spoil func(payee *rig.End)) bool {
		l := newLostTimeout(t)
		l.payee.Out.Release()
		spoil(l.payee)
		l.reconnect = func() { // Heal would undo the spoiling.
			l.payer.Wire.Connect()
			l.payee.Wire.Connect()
		}
		l.forceClose(l.payer)
		l.hub.RollBack(l.early)
		l.reconnect()
		l.mineUntil(30, func() bool { return l.status(l.payer, l.payment) == op.PaymentSucceeded })
		l.force(l.timeout)
		balances := l.repaid()
		require.Equal(t, op.PaymentSucceeded, l.status(l.payer, l.payment))
		require.Equal(t, len(balances) == 0, strings.Contains(l.payee.Far.View().Alarm, l.payment.Preimage.Hash().String()), "what is not repaid has an alarm")
		return len(balances) > 0
	}
	require.True(t, repays(func(*rig.End) {}), "a payee that gives its terms")
	openbugs.Expect(t, "seed-hub-2", repays(givesNoTerms), "the hub repays the payee of a forward that it has collected")
}
