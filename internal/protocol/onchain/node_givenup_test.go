package onchain_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// lastFunded returns the hub's latest claim on a commitment that has a coin for its fee.
func (w *town) lastFunded(commitment *wire.MsgTx) *wire.MsgTx {
	for _, tx := range slices.Backward(w.hub.Broadcast) {
		if len(tx.TxIn) == 2 && tx.TxIn[0].PreviousOutPoint.Hash == commitment.TxHash() {
			return tx
		}
	}
	require.FailNow(w.t, "the hub has made no such claim")
	return nil
}

// neverFree mines, and checks that the wallet does not offer the coin of a claim that could still be mined.
func (w *town) neverFree(claim *wire.MsgTx, blocks int) {
	for range blocks {
		w.Mine(1)
		w.hub.Crash()
		require.False(w.t, slices.ContainsFunc(w.hub.Wallet().Coins, func(c op.Coin) bool {
			return c.OutPoint == claim.TxIn[1].PreviousOutPoint && (c.ReservedBy == "" || c.ReservedBy == "anchor reserve")
		}), "its coin is free at height %d", w.height())
	}
}

func TestTheCoinOfAChildThatWasLeftOutIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	for name, minedLate := range map[string]bool{"it is lost": false, "it is mined late": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			w.payee.Stop()
			commitment := w.payee.Far.Commitments()[0].Tx
			w.Chain.SetFeeRate(10_000)
			w.Mine(1)
			w.hub.Mute = true
			w.forceClose(w.payee.Far)
			child := w.lastFunded(commitment)
			w.force(commitment)
			w.hub.Mute = false
			if minedLate {
				w.Chain.Hold(child.TxIn[0].PreviousOutPoint)
				require.NoError(t, w.Chain.Submit(child))
			}
			w.neverFree(child, 6)
			w.Chain.Release(child.TxIn[0].PreviousOutPoint)
			w.Mine(4)

			r, _ := w.Chain.Lookup(child.TxHash())
			require.Equal(t, minedLate, r.Height != 0)
			require.False(t, w.Chain.Output(child.TxIn[1].PreviousOutPoint).Unspent)
			require.Zero(t, w.hub.Wallet().Reserved+w.hub.Wallet().Pending)
			require.Empty(t, w.hub.Control().Keys("sr"))
			w.exported(w.payee.Far)
		})
	}
}

func TestTheCoinOfAClaimThatTheMarketLeftBehindIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	const small ln.Sat = 3000
	w := newTown(t)
	_, expiry := w.hold(small)
	w.payee.Stop()
	w.forceClose(w.payee.Far)
	w.Mine(int(expiry - w.height()))
	timeout := w.lastFunded(w.closedBy(w.payee.Far))
	w.Chain.SetFeeRate(10_000)
	w.neverFree(timeout, 6)
	require.Error(t, w.Chain.Force(timeout))
	require.Zero(t, w.hub.Wallet().Reserved+w.hub.Wallet().Pending)

	w.Chain.SetFeeRate(1250)
	w.mineUntil(3, func() bool { return !w.Chain.Output(timeout.TxIn[0].PreviousOutPoint).Unspent })
}

func TestNoChannelClosesForAnHTLCThatIsNotWorthClaiming(t *testing.T) {
	t.Parallel()
	const small ln.Sat = 3700
	overdue := func(t *testing.T) (w *town, succeeds func()) {
		w = newTown(t)
		p, _ := w.hold(small)
		expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](w.payer.Out).Expiry)
		w.payer.Wire.Cut()
		p.Settle()
		w.Chain.SetFeeRate(3000)
		w.Mine(int(expiry-w.height()) - 5)
		require.Equal(t, op.ChannelOpen, w.payer.Far.View().Status)
		return w, func() {
			p.Succeeds()
			require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
		}
	}
	t.Run("its payer comes back", func(t *testing.T) {
		w, succeeds := overdue(t)
		w.Heal()
		succeeds()
		w.payer.Agree(0)
	})
	t.Run("the market falls", func(t *testing.T) {
		w, succeeds := overdue(t)
		w.Chain.SetFeeRate(1250)
		w.Mine(4)
		succeeds()
	})
}
