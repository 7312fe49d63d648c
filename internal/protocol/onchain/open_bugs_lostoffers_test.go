package onchain_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAHubRefundsALostOfferWhoseClaimIsInTheMempool(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		w.payee.Wire.Cut()
		w.Chain.Hold(output)
		p.Settle()
		w.mineUntil(700, func() bool { return w.status(w.payer, p) != op.PaymentPending })
		require.NotNil(w.t, lastSpend(w.payee.Node, output), "the payee has broadcast its claim")
		require.Nil(w.t, w.minedTaker(output))
		openbugs.Expect(w.t, "logs-1", w.status(w.payer, p) == op.PaymentSucceeded, "a hub collects a forward whose preimage is in the mempool")
	})
}
