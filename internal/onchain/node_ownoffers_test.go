package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// lostPaymentToAKeeper has the hub forget a payment of its own, which a peer holds that keeps backups and has no extension of ours.
func lostPaymentToAKeeper(t *testing.T) (*town, *rig.Payment) {
	w := newMixedTown(t, rig.Options{Alone: true}, rig.Options{}, rig.Options{AnchorReserve: anchorReserve, Features: rig.Standard().Offer(lnwire.ProvideStorage)})
	old := w.hub.Backup()
	p := w.payee.Far.Hold(w.payee, stake.Msat())
	w.Advance(3 * time.Second)
	require.Nil(t, p.Answer)
	w.hub.RollBack(old)
	rig.Replace(w.payee.Out, func(*lnwire.PaidHTLCs) []lnwire.Message { return nil })
	return w, p
}

func TestARestoredNodeTakesBackItsCancelledPaymentByItsBackupWithThePeer(t *testing.T) {
	t.Parallel()
	w, p := lostPaymentToAKeeper(t)
	p.Cancel()
	w.requireNothingLost()
}

func TestARestoredNodeLeavesItsPayeeAPaymentThatItsBackupWithThePeerHas(t *testing.T) {
	t.Parallel()
	w, p := lostPaymentToAKeeper(t)
	p.Settle()
	require.False(t, w.hubIsWholeInTheEnd())
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	w.requireHubsRows(0, 0)
}
