package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAPaymentWhoseTimeoutReplacesItsPayeesClaimDeliversNothing(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	r := w.beforeExpiry(w.payee.Far, w.payee)
	w.hub.Mute = true
	w.Mine(1)
	r.timeout = lastSpend(w.hub, r.output)
	r.finish(false)
	r.payment.Succeeds()
	require.NoError(t, w.Chain.Reorg(w.Now(), chain.FinalDepth+1, r.timeout))
	w.Mine(2 * chain.FinalDepth)
	hash := r.payment.Preimage.Hash()
	paid := w.hub.ShardOf(hash[:]).Ask(&op.GetPayment{Hash: hash}).(*op.Payment)
	require.Equal(t, []any{op.PaymentSucceeded, stake.Msat()}, []any{paid.Status, paid.Undelivered})
}
