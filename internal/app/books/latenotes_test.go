package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestANoteThatComesAfterTheRefundIsBookedAsALoss(t *testing.T) {
	for name, lose := range map[string]func(*rig.Node, rig.Disk){"unnoticed": (*rig.Node).Restore, "a copy": (*rig.Node).RestoreCopy} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
			backup := a.collectBehindThePayersBack()
			show := a.keepShowing(func(*lnwire.DebtNote) {})
			lose(a.hub, backup)
			a.connectWithoutNotes()
			a.Advance(5 * time.Minute)
			require.Equal(t, op.PaymentFailed, a.payment().Status)
			show()
			a.hub.Recover()
			for range 2 {
				show()
				require.Equal(t, pushed, a.delivered())
				require.Equal(t, -pushed, a.export(a.hub).by[ledger.Loss].Amount)
				a.hub.Crash()
			}
		})
	}
}

func TestALateNoteIsNoLossIfTheLostStateHadCollected(t *testing.T) {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	backup := a.collectBehindThePayersBack()
	a.payer.Wire.Connect()
	a.Advance(time.Second)
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	a.hub.Restore(backup)
	a.connectWithoutNotes()
	a.Advance(5 * time.Minute)
	a.hub.Recover()
	show()
	show()
	require.Equal(t, pushed, a.delivered())
	require.NotEqual(t, -pushed, a.export(a.hub).by[ledger.Loss].Amount)
}
