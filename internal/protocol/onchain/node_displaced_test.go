package onchain_test

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// restoredAfterAClose has the hub's commitment in the last block, and the phone's own in hand.
func restoredAfterAClose(t *testing.T) (w *town, rival *wire.MsgTx) {
	t.Helper()
	w = newPhoneTown(t)
	w.payee.Wire.Cut()
	w.payee.Mute = true
	w.forceClose(w.payee)
	rival = w.payee.Broadcast[len(w.payee.Broadcast)-1]
	w.payee.Mute = false
	w.payee.RestoreSeed(1)
	w.dialHub(w.payee)
	w.Heal()
	w.Advance(time.Minute)
	w.Mine(1)
	require.Len(t, recovered(w.payee.Node), 1)
	require.Zero(t, w.doubts(w.payee.Node)&op.DoubtOpen)
	return w, rival
}

func TestARestoredPhoneDoubtsWhileAReorgKeepsItsCommitmentOut(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string]int{"briefly": 2, "for longer than the stand-in waits": onchain.ForgetDepth + 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, rival := restoredAfterAClose(t)
			funding := rival.TxIn[0].PreviousOutPoint
			w.Chain.Hold(funding)
			require.NoError(t, w.Chain.Reorg(w.Now(), 1))
			for range blocks {
				w.Mine(1)
				require.Equal(t, op.DoubtOpen, w.doubts(w.payee.Node)&op.DoubtOpen)
			}
			w.payee.Crash()
			require.Equal(t, op.DoubtOpen, w.doubts(w.payee.Node)&op.DoubtOpen)
			w.Chain.Release(funding)
			w.Mine(1)
			require.Len(t, recovered(w.payee.Node), 1)
			require.Zero(t, w.doubts(w.payee.Node)&op.DoubtOpen)
		})
	}
}

func TestARestoredPhoneDoesNotWaitForACommitmentThatARivalHasReplaced(t *testing.T) {
	t.Parallel()
	w, rival := restoredAfterAClose(t)
	require.NoError(t, w.Chain.Reorg(w.Now(), 1, rival))
	for range onchain.ForgetDepth + 2 {
		w.Mine(1)
		require.Zero(t, w.doubts(w.payee.Node)&op.DoubtOpen)
	}
	require.Zero(t, w.doubts(w.payee.Node))
	require.InDelta(t, int64(rig.Half), int64(recovered(w.payee.Node)[0].Recovering), float64(feeSlack))
}

func TestAChannelIsNotCalledForfeitedOnceAReorgHasReplacedTheCheat(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	disk := w.hub.Backup()
	w.payee.Pay(w.payee.Far, stake.Msat()).Succeeds()
	w.payee.Wire.Cut()
	w.payee.Mute = true
	w.forceClose(w.payee)
	ours := w.payee.Broadcast[len(w.payee.Broadcast)-1]
	w.hub.Restore(disk)
	w.hub.SetAlone(false)
	w.hub.Crash()
	w.forceClose(w.payee.Far)
	w.mineUntil(200, func() bool { return strings.Contains(w.payee.View().CloseReason, "forfeits") })
	require.NoError(t, w.Chain.Reorg(w.Now(), 1, ours))
	w.Mine(1)
	require.Equal(t, ours.TxHash(), w.payee.View().ClosingTx)
	require.NotContains(t, w.payee.View().CloseReason, "forfeits")
}
