package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// lostPaymentToAKeeper has the hub forget a payment of its own, which a peer holds that keeps backups and has no extension of ours.
// It also forgets some earlier ones, which have succeeded.
func lostPaymentToAKeeper(t *testing.T, earlier int) (*town, *rig.Payment) {
	w := newMixedTown(t, rig.Options{Alone: true}, rig.Options{}, rig.Options{AnchorReserve: anchorReserve, Features: rig.Standard().Offer(lnwire.ProvideStorage)})
	old := w.hub.Backup()
	for range earlier {
		w.payee.Far.Pay(w.payee, 1_000_000).Succeeds()
	}
	p := w.payee.Far.Hold(w.payee, stake.Msat())
	w.Advance(3 * time.Second)
	require.Nil(t, p.Answer)
	w.hub.RollBack(old)
	rig.Replace(w.payee.Out, func(*lnwire.PaidHTLCs) []lnwire.Message { return nil })
	return w, p
}

func TestARestoredNodeTakesBackItsCancelledPaymentByItsBackupWithThePeer(t *testing.T) {
	t.Parallel()
	w, p := lostPaymentToAKeeper(t, 0)
	p.Cancel()
	w.requireNothingLost()
}

func TestARestoredNodeLeavesItsPayeeAPaymentThatItsBackupWithThePeerHas(t *testing.T) {
	t.Parallel()
	w, p := lostPaymentToAKeeper(t, 0)
	p.Settle()
	require.False(t, w.hubIsWholeInTheEnd())
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	w.requireHubsRows(0, 0)
}

// takesBackWithoutItsKeeper has the peer return the backup, close, and stay away. The hub may restart before that close is mined.
func takesBackWithoutItsKeeper(t *testing.T, restarts bool) bool {
	w, p := lostPaymentToAKeeper(t, 1) // so that the disk lacks the close's point
	p.Cancel()
	w.hub.Recover()
	rig.Edit(w.payee.Out, func(m *lnwire.ChannelReestablish) { m.MyCurrentPoint = anotherPoint }) // as Core Lightning does
	w.payee.Wire.Connect()
	w.Advance(3 * time.Second)
	require.Len(t, w.Chain.Mempool(), 1, "the peer's close")
	w.payee.Wire.Cut()
	if restarts {
		w.hub.Crash()
	}
	w.payer.Wire.Connect()
	w.Mine(delay + 320 + 2*w.window())
	whole := w.worth(w.hub) > w.opening[w.hub]-stake/2
	if !whole {
		w.requireHubsRows(0, stake)
	}
	w.requireNothingLost() // once the peer is back
	return whole
}

func TestARestoredNodeTakesBackItsCancelledPaymentThoughThePeerLeavesBeforeItsCloseIsMined(t *testing.T) {
	t.Parallel()
	require.True(t, takesBackWithoutItsKeeper(t, false))
}

func TestARestartBeforeACloseIsMinedKeepsTheBackupThatThePeerReturned(t *testing.T) {
	t.Parallel()
	require.True(t, takesBackWithoutItsKeeper(t, true))
}
