package onchain_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestForceCloseShowsItsMoneyUntilItIsHome(t *testing.T) {
	w := newTown(t)
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
	w.forceClose(w.payee)
	v := w.payee.View()
	require.Equal(t, op.ChannelForceClosing, v.Status)
	require.Equal(t, rig.Half+stake, v.Recovering)

	w.Mine(10)
	require.Equal(t, op.ChannelClosed, w.payee.Far.View().Status, "the hub has no delay to wait for")
	require.Equal(t, w.closedBy(w.payee), w.closedBy(w.payee.Far))
	require.Equal(t, rig.Half+stake, w.payee.View().Recovering)
	w.balance(gains{payer: -stake, payee: stake})
	require.Zero(t, w.payee.View().Recovering)

	require.NotEmpty(t, w.payee.Shard().Keys("c"), "a reorg could still call for the records")
	w.Mine(100)
	require.Empty(t, w.payee.Shard().Keys("c"))
	require.Empty(t, w.payee.Shard().Keys("H"))
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
}

func TestHazard46PreimageFromTheChainGoesUpstream(t *testing.T) {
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

var modes = map[string]op.SpliceMode{"standard": op.SpliceNow, "settlement": op.SpliceAuto}

// eachCloser runs a test with the payee's channel closed by the payee, and then by the hub.
func eachCloser(t *testing.T, test func(w *town, closer *rig.End)) {
	t.Run("payee closes", func(t *testing.T) { w := newTown(t); test(w, w.payee) })
	t.Run("hub closes", func(t *testing.T) { w := newTown(t); test(w, w.payee.Far) })
}

func TestHazard36ForceCloseAtEachStageOfASplice(t *testing.T) {
	for name, mode := range modes {
		for _, depth := range []int{0, 1, 3} {
			t.Run(fmt.Sprintf("%s %d deep", name, depth), func(t *testing.T) {
				eachCloser(t, func(w *town, closer *rig.End) {
					paid, _ := w.hold(stake)
					splice := w.spliceIn(mode)
					unpaid, _ := w.hold(stake / 2)
					w.Mine(depth)
					w.payee.Wire.Cut()
					paid.Settle()
					w.forceClose(closer)
					w.balance(gains{payer: -stake, payee: stake})
					require.Equal(w.t, splice.TxHash(), w.closedBy(closer).TxIn[0].PreviousOutPoint.Hash)
					require.Equal(w.t, op.SpliceLocked, w.payee.Splice().Status)
					paid.Succeeds()
					require.NotNil(w.t, unpaid.Failure())
					w.payer.Agree(0)
				})
			})
		}
	}
}

func TestHazard36CandidateConfirmsAfterOurCommitmentOnTheOldFunding(t *testing.T) {
	eachCloser(t, func(w *town, closer *rig.End) {
		old := w.payee.View().Funding
		p, _ := w.hold(stake)
		w.hub.Mute = true
		w.payee.Request(spliced, op.SpliceAuto)
		w.settle()
		splice := w.hub.Broadcast[len(w.hub.Broadcast)-1]
		w.hub.Mute = false
		w.payee.Wire.Cut()
		p.Settle()
		w.forceClose(closer)
		require.True(w.t, w.Chain.Spenders(old)[0].InMempool, "the commitment on the old funding is published")

		w.force(splice)
		w.balance(gains{payer: -stake, payee: stake})
		require.Equal(w.t, splice.TxHash(), w.closedBy(closer).TxIn[0].PreviousOutPoint.Hash)
		require.Equal(w.t, op.SpliceLocked, w.payee.Splice().Status)
	})
}

func TestHazard38CandidatesCoinsAreFreeOnlyWhenTheCloseIsFinal(t *testing.T) {
	for name, mode := range modes {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			splice := w.spliceIn(mode)
			w.force(w.payee.Far.Commitments()[0].Tx)
			for range chain.FinalDepth - 1 {
				require.Equal(t, op.SplicePending, w.payee.Splice().Status)
				require.Equal(t, rig.Coin, w.payee.Wallet().Reserved)
				w.Mine(1)
			}
			require.Equal(t, op.SpliceFailed, w.payee.Splice().Status)
			require.Zero(t, w.payee.Wallet().Reserved)
			require.Equal(t, 3*rig.Coin, w.payee.Wallet().Spendable)

			w.hub.Broadcast, w.payee.Broadcast = nil, nil
			w.balance(gains{})
			for _, tx := range slices.Concat(w.hub.Broadcast, w.payee.Broadcast) {
				require.NotEqual(t, splice.TxHash(), tx.TxHash(), "the splice that lost is still being broadcast")
			}
		})
	}
}

func TestClosingChannelSignsNoInput(t *testing.T) {
	w := newTown(t)
	w.payee.Request(spliced, op.SpliceAuto)
	w.payee.Far.Out.HoldAt(lnwire.TypeAskSignatures)
	w.settle()
	w.payee.Out.Hold()
	w.forceClose(w.payee)
	w.payee.Far.Out.Pass(1)
	w.Heal()
	w.Advance(15 * time.Second)
	w.balance(gains{})
	require.Empty(t, rig.Sent[*lnwire.TxSignatures](w.payee.Out))
	require.Equal(t, op.SpliceFailed, w.payee.Splice().Status)
}

func TestHazard39ReorgSwapsOneCloseForAnother(t *testing.T) {
	for name, onCandidate := range map[string]bool{"same funding": false, "a candidate": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			p, _ := w.hold(stake)
			splice := w.spliceIn(op.SpliceAuto)
			w.payee.Wire.Cut()
			first, theirs := w.payee.Far.Commitments()[0].Tx, w.payee.Commitments()
			w.force(first)
			w.Mine(1)
			require.Equal(t, first.TxHash(), w.payee.View().ClosingTx)

			branch, want := []*wire.MsgTx{theirs[0].Tx}, op.SpliceFailed
			if onCandidate {
				branch, want = []*wire.MsgTx{splice, theirs[1].Tx}, op.SpliceLocked
			}
			require.NoError(t, w.Chain.Reorg(w.Now(), 2, branch...))
			p.Settle()
			w.Mine(1)
			require.Equal(t, op.SplicePending, w.payee.Splice().Status, "depth starts again")
			w.balance(gains{payer: -stake, payee: stake})
			require.Equal(t, branch[len(branch)-1].TxHash(), w.payee.Far.View().ClosingTx)
			require.Equal(t, want, w.payee.Splice().Status)
			require.NotContains(t, w.hub.Log.String(), "reorg")
		})
	}
}

func TestHazard45FailureWaitsForTheChainAndSparesTheIncomingChannel(t *testing.T) {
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
	w := newTown(t)
	p, expiry := w.hold(stake)
	w.payee.Stop()
	w.payee.Wire.Cut()
	w.hub.Mute = true
	w.Mine(int(expiry + int32(rig.Policy.ExpiryDelta) - 2 - w.height()))
	require.Nil(t, p.Answer)
	w.Mine(1)
	require.NotNil(t, p.Failure())
	w.Mine(20)
	w.payer.Agree(0)
	w.payer.Owns(rig.Half.Msat())
}

func TestHazard46PreimageFromEachCommitment(t *testing.T) {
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
	t.Run("incoming", func(t *testing.T) {
		w := newTown(t)
		p, expiry := w.hold(stake)
		w.payer.Out.Hold()
		p.Settle()
		w.Mine(int(expiry + int32(rig.Policy.ExpiryDelta) - 11 - w.height()))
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
		w.Mine(int(expiry - 13 - w.height()))
		require.Equal(t, op.ChannelForceClosing, w.payee.View().Status)
		w.Chain.Release(w.payee.View().Funding)
		w.balance(gains{payer: -stake, payee: stake})
	})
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
		w.Mine(300)
		require.Equal(t, op.ChannelOpen, w.payer.Far.View().Status)
	})
}

func TestAnchorPaysWhenFeesHaveRisen(t *testing.T) {
	w := newTown(t)
	require.Equal(t, anchorReserve, w.hub.Wallet().AnchorReserve)
	// The operator takes all that it can, which is not the reserve.
	script := rig.Ask[op.Address](w.payer.Node, &op.NewAddress{}).Script
	all := w.hub.Wallet().Spendable
	require.Equal(t, op.InsufficientFunds, rig.Ask[op.Error](w.hub, &op.Withdraw{Key: "too much", Script: script, Amount: all}).Code)
	rig.Ask[op.Withdrawn](w.hub, &op.Withdraw{Key: "all", Script: script, Amount: all - 2200})
	w.Mine(3)
	require.Zero(t, w.hub.Wallet().Spendable)

	w.payee.Wire.Cut()
	w.Chain.SetFeeRate(7500)
	w.forceClose(w.payee.Far)
	w.Mine(1)
	w.closedBy(w.payee)
	w.Chain.SetFeeRate(1250)
	w.balance(gains{hub: 2200 - all, payer: all - 2200})
}

func TestBlocksMissedWhileDown(t *testing.T) {
	w := newTown(t)
	p, expiry := w.hold(stake)
	old := w.payee.View().Funding
	w.spliceIn(op.SpliceAuto)
	w.hub.Stop()
	w.payee.Wire.Cut()
	w.payer.Wire.Cut()
	p.Settle()
	w.Mine(int(expiry + 30 - w.height()))
	w.hub.Broadcast = nil
	w.Heal()
	p.Succeeds()
	require.Empty(t, published(w.hub, old, w.payee.View().Funding), "the hub acted before it had caught up")
	w.balance(gains{payer: -stake, payee: stake})
	w.payer.Agree(0)
}

func TestCrashAtEveryTurnOfAClose(t *testing.T) {
	for _, victim := range []int{0, 2} {
		rig.Sweep(t, 20, func(t *testing.T, n int) bool {
			w := newTown(t)
			paid, _ := w.hold(stake)
			w.spliceIn(op.SpliceAuto)
			w.payee.Wire.Cut()
			paid.Settle()
			w.Run()
			w.Chain.SetFeeRate(2500)
			struck := w.AtTurn(2*n, w.nodes()[victim].Crash)
			w.payee.Call(&op.Close{Channel: w.payee.Alias, Force: true})
			w.Mine(4)
			w.BeforeTurn = nil
			w.Heal()
			w.Mine(5)
			paid.Succeeds()
			w.payer.Agree(0)
			require.Equal(t, op.SpliceLocked, w.payee.Splice().Status)
			require.Equal(t, op.ChannelClosed, w.payee.Far.View().Status)
			require.Equal(t, rig.Half+spliced+stake, w.payee.View().Recovering)
			require.Zero(t, w.hub.Wallet().Reserved+w.payee.Wallet().Reserved)
			if n%8 == 0 {
				w.balance(gains{payer: -stake, payee: stake})
			}
			return *struck
		})
	}
}

func TestCommitmentWaitsForARecordOfThisTerm(t *testing.T) {
	w := newTown(t)
	w.hub.Mute = true
	w.forceClose(w.payee.Far)
	shard := w.payee.Far.Shard()
	shard.Stalled, w.hub.Broadcast = true, nil
	shard.Crash()
	w.Run()
	require.Empty(t, w.hub.Broadcast)
	before := shard.Records
	shard.Stalled = false
	w.Run()
	require.NotEmpty(t, w.hub.Broadcast)
	require.Greater(t, shard.Records, before)
}
