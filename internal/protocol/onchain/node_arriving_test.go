package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAStaleHubCollectsAForwardWhoseHTLCWasStillArriving(t *testing.T) {
	t.Parallel()
	for _, scene := range []struct{ movedOn, toldLate bool }{{}, {movedOn: true}, {toldLate: true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) {
			t.Parallel()
			w, p, old := copiedBeforeLockIn(t)
			w.payer.Wire.Cut()
			w.Heal()
			w.Advance(time.Second)
			require.Equal(t, 1, w.payee.View().HTLCs)
			if scene.movedOn {
				w.payer.Far.Pay(w.payer, 1000).Succeeds()
			}
			w.payer.Wire.Cut()
			p.Settle()
			w.Advance(time.Minute)
			w.hub.RollBack(old)
			if !scene.toldLate {
				w.requireNothingLost()
				require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
				return
			}
			w.payer.Wire.Connect()
			w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
			w.requireHubsRows(0, payersHTLC)
			w.payee.Wire.Connect()
			w.Mine(10)
			w.requireHubsRows(payersHTLC, 0)
			require.Contains(t, w.hubsAlarms(), "ours to claim")
		})
	}
}
