package onchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestAHubCollectsALostOfferWhoseClaimIsInTheMempool(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		w.payee.Wire.Cut()
		w.Chain.Hold(output)
		p.Settle()
		w.mineUntil(700, func() bool { return w.status(w.payer, p) != op.PaymentPending })
		require.NotNil(w.t, lastSpend(w.payee.Node, output), "the payee has broadcast its claim")
		require.Nil(w.t, w.minedTaker(output))
		require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))

		w.mineTo(int32(lastOffer(w.payer).Expiry) + 10)
		require.Nil(w.t, lastSpend(w.hub, output), "the output is the payee's")
		w.force(lastSpend(w.payee.Node, output))
		w.Mine(chain.FinalDepth)
		require.Zero(w.t, w.exported(w.payer.Far)[ledger.Loss])
	})
}

// lateClaim has the hub's timeout wait for a block, and then shows the hub a claim that the payee has kept back.
func (w *town) lateClaim(p *rig.Payment, output wire.OutPoint) (timeout, claim *wire.MsgTx) {
	w.payee.Wire.Cut()
	w.payee.Mute = true
	w.Chain.Hold(output)
	p.Settle()
	w.mineUntil(700, func() bool { return lastSpend(w.hub, output) != nil })
	timeout, claim = lastSpend(w.hub, output), lastSpend(w.payee.Node, output)
	w.hub.ShownUnmined = []*wire.MsgTx{claim}
	w.Advance(time.Minute)
	w.hub.ShownUnmined = nil
	return timeout, claim
}

func TestALostOfferIsRefundedIfItsTimeoutBeatsAnOverheardClaim(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		timeout, _ := w.lateClaim(p, output)
		if younger := len(w.payee.Channels()) > 1; younger {
			require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p), "the recovered channel does not know how long the payer can wait")
			return
		}
		w.force(timeout)
		w.mineUntil(700, func() bool { return w.status(w.payer, p) != op.PaymentPending })
		require.Equal(w.t, op.PaymentFailed, w.status(w.payer, p))
	})
}

func TestALostOfferIsCollectedAtItsPayersLastCall(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		_, claim := w.lateClaim(p, output)
		w.hub.Crash()
		w.payer.Wire.Cut()
		w.payer.Wire.Connect()
		w.mineTo(int32(lastOffer(w.payer).Expiry) - 15)
		require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
		w.force(claim)
		w.Mine(chain.FinalDepth)
		require.Zero(w.t, w.exported(w.payer.Far)[ledger.Loss])
	})
}

func TestAPayeeIsRepaidIfATimeoutBeatsTheClaimThatALostOfferWasCollectedBy(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		timeout, _ := w.lateClaim(p, output)
		w.mineTo(int32(lastOffer(w.payer).Expiry) - 15)
		require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
		w.force(timeout)
		w.payee.Mute = false
		w.Heal()
		w.Mine(chain.FinalDepth)
		w.hub.Recover()
		w.mineUntil(30, func() bool {
			w.Advance(2 * time.Minute)
			return slices.ContainsFunc(w.payee.Channels(), func(c op.Channel) bool { return c.Status == op.ChannelOpen && c.Local == stake.Msat() })
		})
	})
}

func TestAServerCannotInventTheClaimOfALostOffer(t *testing.T) {
	withLostOffer(t, 2, func(w *town, p *rig.Payment, output wire.OutPoint) {
		p.Cancel()
		script := new(bolt3.Keys).HTLCScript(bolt3.HTLC{Hash: p.Preimage.Hash(), Expiry: 1})
		forged := &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: output, Witness: wire.TxWitness{make([]byte, 71), p.Preimage[:], script}}}}
		w.hub.ShownUnmined = []*wire.MsgTx{forged}
		w.mineUntil(700, func() bool { return w.status(w.payer, p) != op.PaymentPending })
		require.Equal(w.t, op.PaymentFailed, w.status(w.payer, p))
	})
}

// The payer's channel is stale too, so nothing ties the output to a forward, and the hub cannot time it out.
func TestARestoredHubCollectsAForwardThatOnlyTheMempoolShows(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Alone: true}, rig.Options{}, foreignPayee)
	require.True(t, w.collectsFromTheMempool(w.hub.Backup(), w.Heal))
}

func TestARestoredHubReadsTheMempoolForAPayeeThatGivesNoPoint(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		balance       ln.Sat
		younger, seed bool
	}{
		"it had no balance":                       {},
		"its channel is younger":                  {balance: 100_000, younger: true},
		"a younger channel gives it no balance":   {younger: true},
		"it has a balance with a hub from a seed": {balance: 100_000, seed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			old := w.hub.Backup()
			if w.openToForeignPayee(scene.balance); !scene.younger {
				old = w.hub.Backup()
			}
			require.True(t, w.collectsFromTheMempool(old, func() {
				if scene.seed {
					w.hub.RestoreSeed(1)
				}
				w.closeInSilence()
			}))
		})
	}
}

func (w *town) openToForeignPayee(balance ln.Sat) {
	payee := w.Node("foreign", foreignPayee)
	w.Fund([]*rig.Node{payee}, rig.Coin, rig.Coin)
	w.payee = w.Open(w.hub, rig.Capacity, balance.Msat(), payee)[0].Far
}

// closeInSilence has the payee close, and give no point.
func (w *town) closeInSilence() {
	w.closeUnheard(w.payee)
	w.payer.Wire.Connect()
}

var foreignPayee = rig.Options{Features: rig.Standard(), AnchorReserve: anchorReserve}

func (w *town) collectsFromTheMempool(old rig.Disk, afterRestore func()) bool {
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	offer, incoming := w.outputOf(w.payee.Commitments()[0].Tx, stake), w.outputOf(w.payer.Commitments()[0].Tx, lastOffer(w.payer).Amount.Sat())
	w.Chain.Hold(offer)
	w.hub.RollBack(old)
	afterRestore()
	w.Advance(time.Minute)
	w.Mine(3)
	w.payee.Wire.Cut()
	p.Settle()
	w.mineUntil(700, func() bool { w.Advance(20 * time.Second); return w.minedTaker(incoming) != nil })
	require.Nil(w.t, w.minedTaker(offer))
	_, claimed := bolt3.PreimageIn(w.minedTaker(incoming).TxIn[0].Witness)
	return claimed
}
