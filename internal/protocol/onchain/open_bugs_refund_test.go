package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugTheClaimWindowPutsOffTheRefundOfAPaymentThatALoneHubNeverSent(t *testing.T) {
	t.Parallel()
	blocksToRefund := func(features lnwire.Features) int {
		w, p, _, _ := copiedMidway(t, rig.Options{Alone: true, Features: features}, "parked")
		w.hub.Crash()
		w.payer.Wire.Connect()
		w.Advance(10 * time.Minute)
		blocks := 0
		for ; w.status(w.payer, p) == op.PaymentPending && blocks < 1000; blocks++ {
			w.Mine(1)
		}
		require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
		return blocks
	}
	later := blocksToRefund(lnwire.Offered()) - blocksToRefund(rig.Plain())
	openbugs.ExpectOver(t, "manual-16", later, 0, bolt3.ClaimWindow, "a payment that never reached its payee is refunded as soon as a plain one")
}
