package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// copiedBeforeLockIn copies a hub that has answered a payer's signature, and has yet to get its revocation.
func copiedBeforeLockIn(t *testing.T) (*town, *rig.Payment, rig.Disk) {
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: 20 * time.Second}, rig.Options{})
	w.payer.Far.Out.Hold()
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Run()
	require.NotEmpty(t, rig.Sent[*lnwire.UpdateAddHTLC](w.payer.Out))
	require.Equal(t, op.InvoiceOpen, invoiceOf(w.payee, p).Status)
	return w, p, w.hub.Backup()
}

// collects has the payee claim a payment that must still be pending, and the hub lose nothing by it.
func (w *town) collects(p *rig.Payment) {
	w.Advance(time.Minute)
	w.hub.Crash()
	w.Heal()
	w.Mine(5)
	require.Equal(w.t, op.PaymentPending, w.status(w.payer, p))
	p.Settle()
	w.balance(gains{payer: -stake, payee: stake})
	p.Succeeds()
}

func TestARestoredHubRefundsNoForwardThatWasNotYetLockedIn(t *testing.T) {
	t.Parallel()
	for name, payeeFirst := range map[string]bool{"the payee is back first": true, "the payer is": false} {
		t.Run(name, func(t *testing.T) {
			w, p, old := copiedBeforeLockIn(t)
			w.payer.Far.Out.Release()
			w.Advance(3 * time.Second)
			require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
			w.hub.RestoreCopy(old)
			if payeeFirst {
				w.payee.Wire.Connect()
				w.Advance(time.Second)
			}
			w.payer.Wire.Connect()
			w.collects(p)
		})
	}
}

func TestAForwardThatWasNotYetLockedInFailsOnACurrentDisk(t *testing.T) {
	t.Parallel()
	w, p, _ := copiedBeforeLockIn(t)
	w.hub.Crash()
	w.payer.Far.Out.Release()
	w.Heal()
	p.Fails(op.PeerOffline)
	w.payer.Agree(0)
	w.payee.Agree(0)
}

func TestAQuickRollbackRefundsNoParkedForwardOnceTheDiskIsProvedOld(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "parked")
	release()
	w.Advance(3 * time.Second)
	require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
	w.hub.Restore(old)
	w.Heal()
	w.collects(p)
}

// The copy has the payer's signature, but not its revocation, so it has not passed the HTLC on.
func TestACopyRefundsNoForwardWhoseRevocationWasOnItsWay(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	w.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Run()
	old := w.hub.Backup()
	w.payer.Out.Release()
	w.Advance(3 * time.Second)
	require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
	w.hub.RestoreCopy(old)
	w.Heal()
	w.collects(p)
}

func TestADoubtedForwardWakesItsPayee(t *testing.T) {
	t.Parallel()
	w, p, _, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.hub.Stop()
	w.Advance(2 * time.Minute)
	w.hub.Restart()
	w.payer.Wire.Connect()
	w.Advance(time.Second)
	before := len(rig.Events[op.Wake](w.hub))
	w.Advance(10 * time.Minute)
	require.Greater(t, len(rig.Events[op.Wake](w.hub)), before)
	w.Heal()
	p.Fails(op.PeerOffline)
	before = len(rig.Events[op.Wake](w.hub))
	w.payee.Wire.Cut()
	w.Advance(2 * time.Hour)
	require.Len(t, rig.Events[op.Wake](w.hub), before, "and no more once it has ended")
}

func (w *town) endHolds() {
	for _, shard := range w.hub.Groups[1:] {
		shard.Call(&op.EndHolds{})
	}
	w.Run()
}

func TestAForwardThatIsArrivingAsTheHubStopsFailsWithoutItsPayee(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]bool{"it came before the notice": true, "it came after": false} {
		t.Run(name, func(t *testing.T) {
			w := newTownWith(t, rig.Options{Alone: true, HoldFor: 20 * time.Second}, rig.Options{})
			if !before {
				w.endHolds()
			}
			w.payer.Far.Out.Hold()
			p := w.payer.Hold(w.payee, stake.Msat())
			w.Run()
			if before {
				w.endHolds()
			}
			w.hub.Crash()
			w.payer.Far.Out.Release()
			w.payer.Wire.Connect()
			w.Advance(time.Minute)
			require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
			require.True(t, p.Failure().Code.Retryable())
			w.Heal()
			w.payer.Pay(w.payee, stake.Msat()).Succeeds()
		})
	}
}

func TestAStopRefundsNoForwardThatALostStateMayHavePassedOn(t *testing.T) {
	t.Parallel()
	w, p, old := copiedBeforeLockIn(t)
	w.payer.Far.Out.Release()
	w.Advance(3 * time.Second)
	w.hub.RestoreCopy(old)
	w.endHolds()
	w.hub.Crash()
	w.payer.Wire.Connect()
	w.collects(p)
}
