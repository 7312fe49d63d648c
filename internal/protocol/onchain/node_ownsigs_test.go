package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func keeper() rig.Options {
	return rig.Options{AnchorReserve: anchorReserve, Features: rig.Standard().Offer(lnwire.ProvideStorage)}
}

// saysOnlyWhatIsStandard drops what our node would tell a closing peer besides.
func saysOnlyWhatIsStandard(peer *rig.End) {
	rig.Replace(peer.Out, func(*lnwire.PaidHTLCs) []lnwire.Message { return nil })
	givesNoDetails(peer)
}

func TestARestoredNodeTimesOutTheHTLCsOfItsOwnCommitmentByItsBackupWithThePeer(t *testing.T) {
	t.Parallel()
	for _, payments := range []int{1, 3} {
		t.Run(fmt.Sprint(payments), func(t *testing.T) {
			t.Parallel()
			w := newMixedTown(t, rig.Options{Alone: true}, rig.Options{}, keeper())
			old := w.hub.Backup()
			var held []*rig.Payment
			for range payments {
				held = append(held, w.payee.Far.Hold(w.payee, stake.Msat()))
				w.payee.Far.Hold(w.payee, 1000)
				w.Advance(3 * time.Second)
			}
			require.Equal(t, 2*payments, w.payee.View().HTLCs)
			w.closeInTheLostState(w.payee)
			w.hub.RollBack(old)
			for _, p := range held {
				p.Cancel()
			}
			saysOnlyWhatIsStandard(w.payee)
			w.requireNothingLost()
		})
	}
}

func TestARestoredHubCollectsOnItsOwnCommitmentThoughTheKeeperLeavesBeforeItIsMined(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Alone: true}, keeper(), rig.Options{})
	old := w.hub.Backup()
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	w.payer.Wire.Cut()
	w.forceClose(w.payer.Far)
	w.settleHeld(p)
	w.hub.RollBack(old)
	w.hub.Recover()
	saysOnlyWhatIsStandard(w.payer)
	w.payer.Wire.Connect()
	w.Advance(3 * time.Second)
	w.payer.Wire.Cut()
	w.hub.Crash()
	w.payee.Wire.Connect()
	w.mineUntil(1000, func() bool { return w.status(w.payer, p) != op.PaymentPending })
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}
