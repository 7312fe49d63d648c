package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// shown adds up the parts of the balance of a node whose one channel is closing.
func (w *town) shown(e *rig.End) ln.Sat { return w.worth(e.Node) + e.View().Recovering }

func TestAForwardThatItsPayeeClaimsAfterItWasGivenUpIsALoss(t *testing.T) {
	t.Parallel()
	const small ln.Sat = 1500
	w := newTown(t)
	p, _ := w.hold(small)
	w.unheard(p)
	w.payee.Stop()
	w.mineUntil(300+2*w.window(), func() bool { return p.Answer != nil })
	require.NotNil(t, p.Failure())
	w.payee.Restart()
	for range 6 {
		w.Mine(1)
		w.hub.Crash()
	}
	require.Equal(t, -small.Msat(), w.exported(w.payee.Far)[ledger.Loss])
}

func TestAClosedChannelStaysClosedWhenThePeerTakesWhatIsItsOwn(t *testing.T) {
	t.Parallel()
	for name, settles := range map[string]bool{"it claims a payment": true, "it takes one back": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			from, us := w.payee, w.payee.Far
			if settles {
				from = us
			}
			p := from.Hold(from.Far, stake.Msat())
			w.Run()
			w.payee.Mute = true
			if settles {
				w.halfHeard(p)
			}
			w.payee.Wire.Cut()
			commitment := w.payee.Commitments()[0].Tx
			w.force(commitment)
			w.mineUntil(300, func() bool { return us.View().Status == op.ChannelClosed })
			w.payee.Mute = false
			for range 5 {
				w.Mine(1)
				require.Equal(t, op.ChannelClosed, us.View().Status)
			}
			spent, _ := w.minedSpend(w.outputOf(commitment, stake))
			require.NotZero(t, spent)
		})
	}
}

func TestASpliceOfAClosingChannelCountsOnce(t *testing.T) {
	t.Parallel()
	for name, mode := range modes {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			w.spliceIn(mode)
			w.Chain.SetFeeRate(10_000)
			w.forceClose(w.payee)
			w.Mine(3)
			require.InDelta(t, int64(w.opening[w.payee.Node]), int64(w.shown(w.payee)), float64(feeSlack))
		})
	}
}

func TestAnOldDiskFollowsLostSplicesToTheirClose(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	disk := w.payee.Backup()
	for _, mode := range []op.SpliceMode{op.SpliceNow, op.SpliceAuto} {
		w.spliceIn(mode)
		w.Mine(3)
	}
	w.payee.Call(&op.Close{Channel: w.payee.Alias})
	w.Run()
	w.payee.Restore(disk)
	w.Run()
	require.Equal(t, op.DoubtOpen|op.DoubtStale, w.doubts(w.payee.Node), "the lost splice has proved the disk stale")
	w.payee.Recover()
	require.Equal(t, op.DoubtOpen, w.doubts(w.payee.Node), "the close is not mined yet")
	w.Mine(3)
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
	require.Zero(t, w.doubts(w.payee.Node))
	sums := w.exported(w.payee)
	require.Equal(t, (3 * rig.Coin).Msat(), sums[ledger.Deposit])
	require.Zero(t, sums[ledger.Unknown])
	require.Equal(t, ln.Msat(-2_441_000), sums[ledger.Close], "the fees of the lost splices, which this disk cannot tell from payments")
}

func TestALostSpliceDoesNotTakeASiblingsCloseForItsOwn(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{KeysByPeer: true}, rig.Options{Alone: true, KeysByPeer: true})
	sibling := w.Open(w.hub, rig.Capacity/2, stake.Msat(), w.payee.Node)[0]
	disk := w.payee.Backup()
	w.spliceIn(op.SpliceNow)
	w.Mine(3)
	w.payee.Restore(disk)
	w.forceClose(sibling)
	w.Mine(6)
	require.Equal(t, op.ChannelClosed, sibling.Far.View().Status)
	require.Equal(t, op.ChannelForceClosing, w.payee.View().Status)

	w.forceClose(w.payee.Far)
	w.Mine(6)
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
	require.InDelta(t, int64(w.opening[w.payee.Node]+stake), int64(w.worth(w.payee.Node)), float64(feeSlack))
}

func TestAPaymentSettledOnAnOldDiskIsReversedWhenItsPayerTakesItBack(t *testing.T) {
	t.Parallel()
	for name, splices := range map[string]bool{"the disk lacks a payment": false, "it lacks a splice": true} {
		t.Run(name, func(t *testing.T) {
			w := newPhoneTown(t)
			p, expiry := w.hold(stake)
			disk := w.payee.Backup()
			w.payer.Pay(w.payee, 1_000_000).Succeeds()
			if splices {
				w.spliceIn(op.SpliceNow)
				w.Mine(3)
			}
			w.payee.Restore(disk)
			p.Settle()
			w.Run()
			w.forceClose(w.payee.Far)
			w.Mine(int(expiry-w.height()) + 6)
			require.NotNil(t, p.Failure())
			require.NotEqual(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			w.exported(w.payee)
		})
	}
}

func TestACooperativeCloseThatWaitsCountsOnce(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(w *town){
		"it outlasts a mempool's patience": func(w *town) { w.Mine(2100) },
		"it is forced": func(w *town) {
			w.forceClose(w.payee)
			w.payee.Crash()
			w.Mine(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			w.Chain.Hold(w.payee.View().Funding)
			w.payee.Call(&op.Close{Channel: w.payee.Alias})
			w.Run()
			hubHad := w.shown(w.payee.Far)
			wait(w)
			require.Equal(t, w.opening[w.payee.Node], w.shown(w.payee))
			require.Equal(t, hubHad, w.shown(w.payee.Far))
		})
	}
}
