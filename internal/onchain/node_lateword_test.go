package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestAQuickRollbackRefundsNoParkedForwardWhosePayeeStaysAway(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "parked")
	release()
	w.Advance(3 * time.Second)
	require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
	w.hub.Restore(old)
	w.payer.Wire.Connect()
	w.collects(p)
}

func TestAQuickRollbackOffersNoParkedForwardThatItMayHaveRefunded(t *testing.T) {
	t.Parallel()
	w, p, old, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.hub.Stop()
	w.hub.Restore(old)
	w.payee.Wire.Connect()
	w.Advance(5 * time.Second)
	require.Equal(t, op.InvoiceOpen, invoiceOf(w.payee, p).Status)
}

func TestACopyCollectsAForwardWhosePayerIsBackAfterTheClaim(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]int{"soon after": 6, "when the close is 100 blocks deep": 104} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, p, old := copiedBeforeLockIn(t)
			w.payer.Far.Out.Release()
			w.Advance(3 * time.Second)
			w.payer.Stop()
			w.hub.RestoreCopy(old)
			w.payee.Wire.Connect()
			w.Advance(time.Minute)
			w.Mine(2)
			p.Settle()
			w.Mine(away)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			w.payee.Wire.Cut()
			w.hub.Crash()
			w.payer.Restart()
			w.payer.Wire.Connect()
			w.Advance(time.Minute)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			w.payer.Agree(0)
		})
	}
}

func TestACopyCollectsAForwardInItsMailThatWasClaimedWhileItWasDown(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "in the mail")
	release()
	w.Advance(3 * time.Second)
	w.hub.Stop()
	p.Settle()
	w.forceClose(w.payee)
	w.Mine(6)
	w.hub.RestoreCopy(old)
	w.payer.Wire.Connect()
	w.Advance(time.Minute)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestACopyRefundsNoForwardInItsMailWhileItIsBlind(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true, Watchful: true}, "in the mail")
	release()
	w.Advance(3 * time.Second)
	w.hub.Lose(rig.Dead)
	w.outwait(w.hub)
	w.hub.RestoreCopy(old)
	w.payer.Wire.Connect()
	w.Advance(time.Minute)
	w.hub.See()
	w.collects(p)
}
