package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// withLostOffer has the payee's shard lose a held forward. The test gets its output in the commitment that the payee then closes with.
func withLostOffer(t *testing.T, shards int, test func(w *town, p *rig.Payment, output wire.OutPoint)) {
	t.Parallel()
	for name, scene := range map[string]struct {
		payee   rig.Options
		younger bool
	}{
		"a spliced payee":                   {},
		"a payee that gives no terms":       {payee: rig.Options{Features: rig.Standard(), AnchorReserve: anchorReserve}},
		"a payee whose channel is lost too": {younger: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newMixedTown(t, rig.Options{Shards: shards}, rig.Options{}, scene.payee)
			old, payee := w.hub.Backup(), w.payee
			if scene.younger {
				payee = w.Open(w.hub, rig.Capacity/4, 0, w.payee.Node)[0].Far
			}
			p := w.payer.Hold(payee, stake.Msat())
			w.Advance(3 * time.Second)
			output := w.outputOf(payee.Commitments()[0].Tx, stake)
			w.hub.OverrideOne(w.payee.Far.Shard(), old)
			w.Heal()
			w.Advance(time.Minute)
			w.Mine(3)
			test(w, p, output)
		})
	}
}

func TestAHubTakesBackAnOfferThatOnlyThePayersShardKnowsOf(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		p.Cancel()
		w.mineUntil(700, func() bool { return w.status(w.payer, p) != op.PaymentPending })
		require.Equal(w.t, op.PaymentFailed, w.status(w.payer, p))
		require.Equal(w.t, op.ChannelOpen, w.payer.View().Status)
		require.NotNil(w.t, w.minedTaker(output))
		w.requireNothingLost()
	})
}

func TestAHubRefundsNoLostOfferWhileItsPayeeCanStillClaimIt(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		w.payee.Wire.Cut()
		w.payee.Mute = true
		p.Settle()
		w.Chain.Hold(output)
		w.mineTo(int32(lastOffer(w.payer).Expiry) - 30)
		require.Equal(w.t, op.PaymentPending, w.status(w.payer, p))
		w.force(lastSpend(w.payee.Node, output))
		w.Mine(chain.FinalDepth + 1)
		require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
		w.exported(w.payer.Far)
	})
}

// The preimage reaches the forward by way of the shard of its hash, which may be slower than three blocks.
func TestAHubCollectsALostOfferWhoseClaimIsFinalBeforeItsPreimageIsBack(t *testing.T) {
	withLostOffer(t, 16, func(w *town, p *rig.Payment, output wire.OutPoint) {
		w.payee.Wire.Cut()
		w.payee.Mute = true
		p.Settle()
		w.Chain.Hold(output)
		w.mineTo(int32(lastOffer(w.payer).Expiry) - 30)
		hash := p.Preimage.Hash()
		require.False(w.t, w.hub.ShardOf(hash[:]) == w.payee.Far.Shard() || w.hub.ShardOf(hash[:]) == w.payer.Far.Shard(), "the scene needs three shards")
		w.hub.ShardOf(hash[:]).Stop()
		w.force(lastSpend(w.payee.Node, output))
		w.Mine(chain.FinalDepth + 1)
		w.Heal()
		w.Advance(time.Minute)
		require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
	})
}
