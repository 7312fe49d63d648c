package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAResumedPhoneClaimsWhatTheLostOneHasShownThePreimageOf(t *testing.T) {
	w, end := calmWithVaults(t)
	defer end()
	w.setUp()
	phone := w.peers()[0]
	old, payee := phone.machines[0], w.endsOf(phone)[0]
	ask[op.Done](phone, payee.shard(), &op.SetForeground{Foreground: true})
	phone.tenant.distance, phone.latency = ms, 600*ms
	w.miner.gap = func() time.Duration { return w.blockGap }
	w.storming = true
	w.start(payee.other(), payee, 1_000_000, accept)
	revoked := payee.revoked
	require.True(t, w.until(5*time.Second, func() bool { return payee.inVault().Channel.LocalNumber > revoked }))
	old.vaultless = true
	require.True(t, w.until(5*time.Second, func() bool { return len(payee.fulfilled) > 0 }))
	for _, k := range old.life.links {
		k.mute = true // The signature that follows the preimage is lost.
	}
	require.True(t, w.until(5*time.Second, func() bool { return len(payee.other().paidOffers) > 0 }))
	old.downUntil = math.MaxInt64
	old.crash()
	w.sleep(w.blocks(105)) // of 120, which leaves fewer than its invoice asks for
	phone.restoreFromVault(true, 1)
	w.sleep(20 * time.Second)

	require.True(t, phone.amnesiac)
	require.Equal(t, op.InvoicePaid, ask[op.Invoice](phone, payee.shard(), &op.GetInvoice{Hash: w.payments[0].order.Hash}).Status)
}
