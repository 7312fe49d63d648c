package onchain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

func TestForceCloseShowsItsMoneyUntilItIsHome(t *testing.T) {
	t.Parallel()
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
	require.Empty(t, w.payee.Shard().Keys("H"))
	w.Mine(channel.ReceiptLife - int(w.height()-w.start) + 10) // the close came within 10 blocks
	require.Empty(t, w.payee.Shard().Keys("c"))
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
}

var modes = map[string]op.SpliceMode{"standard": op.SpliceNow, "settlement": op.SpliceAuto}

// eachCloser runs a test with the payee's channel closed by the payee, and then by the hub.
func eachCloser(t *testing.T, test func(w *town, closer *rig.End)) {
	t.Run("payee closes", func(t *testing.T) { w := newTown(t); test(w, w.payee) })
	t.Run("hub closes", func(t *testing.T) { w := newTown(t); test(w, w.payee.Far) })
}

func TestHazard36ForceCloseAtEachStageOfASplice(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func TestPeersErrorDoesNotUndoASignedMutualClose(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	funding := w.payee.View().Funding
	w.Chain.Hold(funding)
	w.payee.Call(&op.Close{Channel: w.payee.Alias})
	w.Run()
	mutual := w.payee.View().ClosingTx
	w.payee.Far.Out.Inject(&lnwire.Error{On: w.payee.On})
	w.Mine(5)
	for _, tx := range published(w.payee.Node, funding) {
		require.Equal(t, mutual, tx.TxHash())
	}
	require.Equal(t, 3*rig.Coin+rig.Half, w.worth(w.payee.Node)+w.payee.View().Recovering, "its money shows once")

	// The operator can still give up on it.
	w.forceClose(w.payee)
	w.force(w.payee.Broadcast[len(w.payee.Broadcast)-1])
	require.NotEqual(t, mutual, w.closedBy(w.payee).TxHash())
	w.balance(gains{})
}

func TestClosingChannelSignsNoInput(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

func TestAnchorPaysWhenFeesHaveRisen(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	w := newTown(t)
	w.payee.Wire.Cut()
	w.forceClose(w.payee)
	shard := w.payee.Shard()
	before := shard.Records
	w.payee.Broadcast = nil
	shard.Crash()
	w.Run()
	require.NotEmpty(t, w.payee.Broadcast)
	require.Equal(t, before+1, shard.Records, "the new leader had nothing to write, but must prove that it leads")
}

func TestCoinsForAnAnchorThatLostGoBack(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.payee.Wire.Cut()
	w.Chain.SetFeeRate(7500)
	w.forceClose(w.payee.Far)
	require.NotZero(t, w.hub.Wallet().Reserved)
	w.Chain.SetFeeRate(1250)
	w.force(w.payee.Commitments()[0].Tx)
	w.balance(gains{})
}
