package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestAnOverrideRefundsNoForwardThatWasNotYetLockedIn(t *testing.T) {
	t.Parallel()
	for name, override := range map[string]func(*town, rig.Disk){
		"of every group":       func(w *town, old rig.Disk) { w.hub.Override(old) },
		"of the payer's shard": func(w *town, old rig.Disk) { w.hub.OverrideOne(w.payer.Far.Shard(), old) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			w.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
			p := w.payer.Hold(w.payee, stake.Msat())
			w.Run()
			old := w.hub.Backup()
			w.payer.Out.Release()
			w.Advance(3 * time.Second)
			require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
			override(w, old)
			w.Heal()
			w.Advance(time.Minute)
			w.hub.Crash()
			w.Heal()
			require.Equal(t, op.PaymentPending, w.status(w.payer, p))
			p.Settle()
			w.Mine(6)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			w.payer.Agree(0)
		})
	}
}

func TestAHubForwardsAgainAfterAnOverrideHasTakenOneShardBack(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	crowd := w.crowd(8, 1_000_000, 500_000)
	back, old := w.payer.Far.Shard(), w.hub.Backup()
	w.payer.Pay(w.payee, 1000).Succeeds()
	w.Advance(time.Minute)
	w.hub.OverrideOne(back, old)
	w.Heal()
	var tried int
	for _, e := range crowd {
		if e.Far.Shard() == back {
			e.Pay(w.payee, 1000).Succeeds()
			w.payee.Pay(e, 1000).Succeeds()
			tried++
		}
	}
	require.NotZero(t, tried)
}
