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
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.payer.Wire.Cut()
	release()
	w.Advance(3 * time.Second)
	p.Settle()
	w.Advance(time.Minute)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	w.hub.RestoreCopy(old)
	w.Heal()
	w.Mine(320)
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
