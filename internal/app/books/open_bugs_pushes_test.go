package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestOpenBugANoteThatComesAfterTheRefundIsPaidWithNoLossRow(t *testing.T) {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	backup := a.collectBehindThePayersBack()
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	a.hub.Restore(backup)
	a.connectWithoutNotes()
	a.Advance(5 * time.Minute)
	require.Equal(t, op.PaymentFailed, a.payment().Status)
	show()
	a.hub.Recover()
	show()
	require.Equal(t, pushed, a.delivered())
	openbugs.Expect(t, "joiner-3", a.export(a.hub).by[ledger.Loss].Amount == -pushed, "the hub's export has the loss")
}
