package onchain_test

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestHazard46PreimageFromTheChainGoesUpstream(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, _ := w.hold(stake)
	w.payee.Wire.Cut()
	p.Settle()
	w.forceClose(w.payee)
	w.Mine(2)
	p.Succeeds()
	w.balance(gains{payer: -stake, payee: stake})
	w.payer.Agree(0)
}

func TestHazard45FailureWaitsForTheChainAndSparesTheIncomingChannel(t *testing.T) {
	t.Parallel()
	for name, amount := range map[string]ln.Sat{"with an output": stake, "dust": 100} {
		t.Run(name, func(t *testing.T) {
			eachCloser(t, func(w *town, closer *rig.End) {
				p, expiry := w.hold(amount)
				w.payee.Wire.Cut()
				w.forceClose(closer)
				// The timeout is mined in the block after the expiry, and a close without it in the next.
				final := expiry + chain.FinalDepth
				if amount < stake {
					final = w.height() + chain.FinalDepth
				}
				w.Mine(int(final - w.height() - 1))
				require.Nil(w.t, p.Answer)
				w.Mine(1)
				require.NotNil(w.t, p.Failure())
				w.balance(gains{})
				w.payer.Agree(0)
				w.payer.Owns(rig.Half.Msat())
			})
		})
	}
}

func TestStuckForwardIsFailedAtTheLastMoment(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, rig.Options{Features: rig.Plain()})
	p, expiry := w.hold(stake)
	w.payee.Stop()
	w.payee.Wire.Cut()
	w.hub.Mute = true
	w.Mine(int(expiry + w.delta() - 2 - w.height()))
	require.Nil(t, p.Answer)
	w.Mine(1)
	require.NotNil(t, p.Failure())
	w.Mine(20)
	w.payer.Agree(0)
	w.payer.Owns(rig.Half.Msat())
}

func TestHazard46PreimageFromEachCommitment(t *testing.T) {
	t.Parallel()
	for _, whose := range []string{"hub's", "payee's older", "payee's newer"} {
		t.Run(whose, func(t *testing.T) {
			w := newTown(t)
			p, _ := w.hold(stake)
			txs := map[string]*wire.MsgTx{"hub's": w.payee.Far.Commitments()[0].Tx}
			// The hub signs a second commitment, and never hears that the first is revoked.
			w.payee.Out.Hold()
			if whose == "payee's older" {
				w.payee.Far.Out.Hold()
			}
			w.payee.Far.Pay(w.payee, 1000)
			w.Run()
			txs[whose] = cmp.Or(txs[whose], w.payee.Commitments()[0].Tx)
			w.payee.Wire.Cut()
			p.Settle()
			w.force(txs[whose])
			w.Mine(1)
			p.Succeeds()
			w.balance(gains{payer: -stake, payee: stake})
		})
	}
}

func TestHazard46PreimageFromTheMempool(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, _ := w.hold(stake)
	w.payee.Wire.Cut()
	w.forceClose(w.payee.Far)
	w.Mine(1)
	p.Settle()
	w.Advance(15 * time.Second)
	p.Succeeds()
}

func TestHazard46UpstreamHasClosedAlready(t *testing.T) {
	t.Parallel()
	for name, byHub := range map[string]bool{"by the hub": true, "by the payer": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			first, _ := w.hold(stake)
			second, _ := w.hold(stake / 2)
			closer := w.payer
			if byHub {
				closer = closer.Far
			}
			w.forceClose(closer)
			for _, p := range []*rig.Payment{first, second} {
				w.Mine(10)
				p.Settle()
				w.Mine(2)
				p.Succeeds()
			}
			w.balance(gains{payer: -stake * 3 / 2, payee: stake * 3 / 2})
			w.payee.Agree(0)
		})
	}
}

func TestHazard47KnownPreimageWinsOverACloseWithoutTheHTLC(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, _ := w.hold(stake)
	w.payer.Wire.Cut()
	// The payee gets a commitment without the HTLC, and the hub never sees the old one revoked.
	p.Settle()
	w.payee.Out.Hold()
	w.payee.Out.Pass(2)
	w.payee.Wire.Cut()
	w.forceClose(w.payee)
	w.Mine(1)
	require.Len(t, w.closedBy(w.payee).TxOut, 4, "two balances and two anchors")
	w.hub.Crash()
	w.Mine(5)
	w.hub.Crash()
	w.Heal()
	p.Succeeds()
	w.balance(gains{payer: -stake, payee: stake})
}

func TestHazard48ClaimIsRepublishedWithAFeeThatOnlyRises(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, expiry := w.hold(stake)
	w.payee.Wire.Cut()
	w.forceClose(w.payee.Far)
	w.Mine(int(expiry - 15 - w.height()))
	w.payee.Mute, w.payee.Broadcast = true, nil // as if each claim were evicted at once
	p.Settle()
	w.Run()
	var kept []int64
	for range 13 {
		require.NotEmpty(t, w.payee.Broadcast, "nothing was offered for block %d", w.height()+1)
		kept, w.payee.Broadcast = append(kept, w.payee.Broadcast[0].TxOut[0].Value), nil
		w.Mine(1)
	}
	require.IsNonIncreasing(t, kept)
	require.Less(t, kept[12], kept[0]-5000)
	require.GreaterOrEqual(t, kept[12], int64(stake/2))
	w.payee.Mute = false
	w.Mine(2)
	p.Succeeds()
}

func TestHazard49OwnInvoicesPreimageStaysSecretOnChain(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, _ := w.hold(stake)
	rig.Ask[op.Invoice](w.hub, &op.AddInvoice{Hash: p.Preimage.Hash(), Preimage: &p.Preimage, Secret: [32]byte{1}, Amount: stake.Msat()})
	w.forceClose(w.payer)
	w.balance(gains{})
	require.NotNil(t, p.Failure())
	for _, tx := range w.hub.Broadcast {
		require.False(t, bytes.Contains(chain.EncodeTx(tx), p.Preimage[:]))
	}
}

func TestHazard50DeadlinesRunWhileThePeerIsSilent(t *testing.T) {
	t.Parallel()
	t.Run("incoming", func(t *testing.T) {
		w := newTown(t)
		p, expiry := w.hold(stake)
		w.payer.Out.Hold()
		p.Settle()
		ahead := int32(18)
		if !w.payer.Windowed() { // The stake is large enough for a hub to close early.
			ahead = 72
		}
		w.Mine(int(expiry + w.delta() - ahead - 1 - w.height()))
		require.Equal(t, op.ChannelOpen, w.payer.Far.View().Status)
		w.Mine(1)
		require.Equal(t, op.ChannelForceClosing, w.payer.Far.View().Status)
		w.balance(gains{payer: -stake, payee: stake})
	})
	t.Run("incoming, sooner with a candidate open", func(t *testing.T) {
		w := newTown(t)
		p, expiry := w.hold(stake)
		w.Chain.Hold(w.payee.View().Funding)
		w.spliceIn(op.SpliceAuto)
		w.payee.Wire.Cut()
		p.Settle()
		w.Mine(int(expiry - 21 - w.height()))
		require.Equal(t, op.ChannelForceClosing, w.payee.View().Status)
		w.Chain.Release(w.payee.View().Funding)
		w.balance(gains{payer: -stake, payee: stake})
	})
	for left, closesAt := range map[int32]int32{19: 17, 15: 13} {
		t.Run("incoming, settled late", func(t *testing.T) {
			w := newTown(t)
			p, expiry := w.hold(stake)
			w.Mine(int(expiry - left - w.height()))
			w.payee.Wire.Cut()
			p.Settle()
			w.Run()
			w.Mine(int(expiry - closesAt - 1 - w.height()))
			require.Equal(t, op.ChannelOpen, w.payee.View().Status)
			w.Mine(1)
			require.Equal(t, op.ChannelForceClosing, w.payee.View().Status)
			w.balance(gains{payer: -stake, payee: stake})
		})
	}
	t.Run("outgoing, in a pause", func(t *testing.T) {
		w := newTown(t)
		p, expiry := w.hold(stake)
		w.payee.Out.Hold()
		w.payee.Far.Request(-stake, op.SpliceNow)
		w.Mine(int(expiry + 1 - w.height()))
		require.True(t, w.payee.Far.View().Paused)
		w.Mine(1)
		require.Equal(t, op.ChannelForceClosing, w.payee.Far.View().Status)
		w.balance(gains{})
		require.NotNil(t, p.Failure())
		w.payer.Agree(0)
	})
	t.Run("incoming dust is not worth the channel", func(t *testing.T) {
		w := newTown(t)
		p, _ := w.hold(100)
		w.payer.Stop()
		w.payer.Wire.Cut()
		p.Settle()
		w.Mine(300 + 2*w.window())
		require.Equal(t, op.ChannelOpen, w.payer.Far.View().Status)
	})
}

func TestPreimageIsReportedOnce(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, _ := w.hold(stake)
	w.payer.Out.Hold()
	p.Settle()
	p.Succeeds()
	w.forceClose(w.payer)
	w.balance(gains{payer: -stake, payee: stake})
	require.NotContains(t, w.payer.Log.String(), "ERROR")
}

func TestHTLCTimesOutOnThePeersNewerCommitment(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.payee.Out.Hold()
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Run()
	w.payee.Wire.Cut()
	w.forceClose(w.payee)
	w.balance(gains{})
	require.NotNil(t, p.Failure())
}

// Only the spike in fees makes it small.
func TestASmallPaymentIsNotReportedFailedWhileItsPayeeCanClaimIt(t *testing.T) {
	t.Parallel()
	for _, claims := range []bool{true, false} {
		w := newTown(t)
		hub := w.payee.Far
		p := hub.Hold(w.payee, 20_000_000)
		w.Run()
		w.payee.Wire.Cut()
		p.Settle()
		w.Run()
		w.payee.Mute, w.hub.Mute = true, true
		w.Chain.SetFeeRate(20_000)
		w.Mine(300 + 2*w.window())
		require.Nil(t, p.Answer)
		if claims {
			w.Chain.SetFeeRate(ln.MinFeeRate)
			w.payee.Mute = false
		}
		w.mineUntil(1008, func() bool { return p.Answer != nil })
		require.Equal(t, claims, p.Failure() == nil)
	}
}
