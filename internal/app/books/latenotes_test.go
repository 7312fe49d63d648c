package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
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

func TestALateNoteIsALossWheneverItsPayerSignsForTheRefund(t *testing.T) {
	for name, play := range map[string]func(t *testing.T, a *arrival){
		"after the note": func(t *testing.T, a *arrival) {
			a.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
			a.Advance(5 * time.Second)
			a.payer.Wire.Cut()
			rig.Replace(a.phone.Out, func(m *lnwire.ArrivalAnswer) []lnwire.Message { return []lnwire.Message{m} })
			for range 10 {
				a.phone.Wire.Reconnect()
				a.Advance(time.Minute)
				a.Mine(1)
			}
			require.NotEmpty(t, a.payer.Far.Shard().Keys(keyspace.LatePushes))
			require.Zero(t, a.export(a.hub).by[ledger.Loss].Amount)
			a.hub.Crash()
			a.Mine(1)
			a.Heal()
		},
		"and then closes": func(_ *testing.T, a *arrival) {
			a.Advance(5 * time.Minute)
			a.payer.Call(&op.Close{Channel: a.payer.Alias})
			a.Advance(time.Minute)
			a.Mine(130)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
			backup := a.collectBehindThePayersBack()
			show := a.keepShowing(func(*lnwire.DebtNote) {})
			a.hub.Restore(backup)
			a.connectWithoutNotes()
			play(t, a)
			a.Advance(5 * time.Minute)
			show()
			a.hub.Recover()
			for range 2 {
				show()
				require.Equal(t, pushed, a.delivered())
				require.Equal(t, op.PaymentFailed, a.payment().Status)
				require.Equal(t, -pushed, a.export(a.hub).by[ledger.Loss].Amount)
				a.hub.Crash()
			}
		})
	}
}

func TestOpenBugANoteThatIsHeldBackCostsARestoredHubThePayment(t *testing.T) {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	backup := a.collectBehindThePayersBack()
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	a.hub.Restore(backup)
	a.connectWithoutNotes()
	a.Advance(5 * time.Minute)
	show()
	a.hub.Recover()
	show()
	openbugs.Expect(t, "joiner-3", a.delivered() == 0 || a.payment().Status == op.PaymentSucceeded, "a payee is paid only if its payer has paid")
}

func TestOpenBugManyClosesPushOutANoteAfterARestoreThatIsUnnoticed(t *testing.T) {
	status := noteAfterManyCloses(t, func(a *arrival, backup rig.Disk) {
		a.hub.Restore(backup)
		a.phone.Wire.Cut()
		a.phone.Call(&op.Close{Channel: a.phone.Alias, Force: true})
		a.Advance(time.Minute)
		a.Mine(130)
	})
	openbugs.Expect(t, "joiner-2", status == op.InvoicePaid, "a payment that the hub has collected arrives", status)
}
