package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

// mix says which of a forward's two HTLCs have a claim window.
type mix struct{ in, out bool }

func eachMix(t *testing.T, test func(*town, mix)) {
	t.Parallel()
	features := map[bool]lnwire.Features{false: rig.Plain(), true: lnwire.Offered()}
	for _, m := range []mix{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("windows %+v", m), func(t *testing.T) {
			t.Parallel()
			w := newMixedTown(t, rig.Options{}, rig.Options{Features: features[m.in]}, rig.Options{Features: features[m.out]})
			test(w, m)
		})
	}
}

// passTo mines slowly enough for every block to be news.
func (w *town) passTo(height int32) {
	for w.height() < height {
		w.Advance(time.Minute)
		w.Mine(1)
	}
}

// settlesAndSleeps has the payee settle a forward unheard, and stop. It returns the expiry of the payee's HTLC.
func (w *town) settlesAndSleeps(amount ln.Sat) (*rig.Payment, int32) {
	p, expiry := w.claimUnheard(amount)
	w.payee.Stop()
	return p, expiry
}

// claimsInTheLastSafeBlock wakes the payee as late as it can, once the hub's close is mined. The hub must collect.
func (w *town) claimsInTheLastSafeBlock(p *rig.Payment, amount ln.Sat) {
	w.t.Helper()
	closed, _ := w.Chain.Lookup(w.closedBy(w.payee.Far).TxHash())
	w.passTo(closed.Height + int32(w.window()) - 2)
	w.payee.Restart()
	w.Advance(time.Minute)
	w.Mine(1)
	w.balance(gains{payer: -amount, payee: amount})
	require.Equal(w.t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
}

// awaitClose mines until the payee's channel has a commitment in a block.
func (w *town) awaitClose(funding wire.OutPoint) {
	for blocks := 0; w.Chain.Output(funding).Unspent; blocks++ {
		require.Less(w.t, blocks, 500)
		w.passTo(w.height() + 1)
	}
}

// The outgoing close is mined so late that its timeout has only a few blocks before the incoming HTLC expires.
func TestEveryMixOfAForwardOutlastsADelayOfNearlyTheDelta(t *testing.T) {
	delayed := func(w *town) *rig.Payment {
		p, expiry := w.settlesAndSleeps(stake)
		commitment := w.payee.Far.Commitments()[0].Tx
		w.hub.Mute = true
		w.passTo(expiry + int32(rig.Policy.ExpiryDelta) - 8)
		w.force(commitment)
		return p
	}
	t.Parallel()
	t.Run("the payee claims", func(t *testing.T) {
		eachMix(t, func(w *town, _ mix) {
			p := delayed(w)
			w.hub.Mute = false
			w.claimsInTheLastSafeBlock(p, stake)
			w.payer.Agree(0)
		})
	})
	t.Run("it never does", func(t *testing.T) {
		eachMix(t, func(w *town, _ mix) {
			p := delayed(w)
			w.hub.Mute = false
			output := w.outputOf(w.closedBy(w.payee.Far), stake)
			w.mineUntil(w.window()+6, func() bool { return p.Answer != nil })
			require.NotNil(w.t, p.Failure())
			require.False(w.t, w.Chain.Output(output).Unspent, "the payer is refunded only after the timeout")
			w.payee.Restart()
			w.balance(gains{})
			w.payer.Agree(0)
		})
	})
}

func TestTheHubAsksForTheWindowOnlyWhereTheOutgoingHTLCHasOne(t *testing.T) {
	eachMix(t, func(w *town, m mix) {
		want := rig.Policy.ExpiryDelta + uint16(risk.Window(m.out))
		hint := w.payee.View().Hint
		require.Equal(w.t, want, hint.Policy.ExpiryDelta)
		hint.Policy.ExpiryDelta--
		preimage := ln.Preimage{1}
		w.payer.Call(&op.Pay{Key: w.Key(), Payee: w.payee.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: stake.Msat(), Hints: [][]ln.Hop{{hint}}})
		w.Advance(time.Minute)
		require.Len(w.t, rig.Sent[*lnwire.UpdateFailHTLC](w.payer.Far.Out), 1, "one block less is refused")
		in, out := rig.Last[*lnwire.UpdateAddHTLC](w.payer.Out), rig.Sent[*lnwire.UpdateAddHTLC](w.payee.Far.Out)
		require.Len(w.t, out, 1, "the payer tries again with the delta that the failure names")
		require.Equal(w.t, m, mix{in.Windowed, out[0].Windowed})
		require.GreaterOrEqual(w.t, in.Expiry-out[0].Expiry, uint32(want))
	})
}

// The hub's disk is current, but bears a sign of a restore, so it waits for the payee for as long as it can.
func TestAHubThatDoubtsItsDiskLeavesTimeForTheWindow(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{}, rig.Options{Features: rig.Plain()}, rig.Options{})
	funding := w.payee.View().Funding
	p, _ := w.settlesAndSleeps(stake)
	w.hub.Override(w.hub.Backup())
	w.payer.Wire.Connect()
	w.awaitClose(funding)
	w.claimsInTheLastSafeBlock(p, stake)
}

func TestAShortSpikeRefundsNoSmallForwardThatItsPayeeCanStillClaim(t *testing.T) {
	t.Parallel()
	const small = 9000
	w := newTown(t)
	calm := w.Chain.FeeRate()
	p, expiry := w.settlesAndSleeps(small)
	w.passTo(expiry + 50)
	w.Chain.SetFeeRate(ln.SatPerVByte(40))
	w.passTo(expiry + 52)
	w.Chain.SetFeeRate(calm)
	w.claimsInTheLastSafeBlock(p, small)
}

// The outgoing close is held up past the whole delta. Only the incoming HTLC's window can save the forward then.
func TestAHubUsesTheIncomingWindowWhenTheOutgoingCloseIsLate(t *testing.T) {
	eachMix(t, func(w *town, m mix) {
		p, expiry := w.settlesAndSleeps(stake)
		commitment := w.payee.Far.Commitments()[0].Tx
		w.hub.Mute = true
		w.passTo(expiry + int32(rig.Policy.ExpiryDelta) + 130)
		w.force(commitment)
		w.hub.Mute = false
		if m.in {
			w.claimsInTheLastSafeBlock(p, stake)
			return
		}
		w.passTo(expiry + w.delta())
		require.NotNil(w.t, p.Failure(), "keeping a plain HTLC would only close its channel too")
		w.payer.Agree(0)
	})
}

func TestAHubKeepsAChannelOpenRatherThanWaitOutAForwardOfDust(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, expiry := w.settlesAndSleeps(600)
	w.hub.Mute = true
	w.passTo(expiry + w.delta() + 10)
	require.NotNil(t, p.Failure())
	w.payer.Agree(0)
}

// The claim's own commitment is mined long after the expiry, when stuck closes have all the coins that are not reserved.
func TestAClaimGetsAReservedCoinAsSoonAsItsCommitmentIsMined(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	crowd := w.crowd(10, 1_000_000, 0)
	w.keepOnlyReserve()
	expiry := w.owed(w.payer, stake)
	commitment := w.payer.Far.Commitments()[0].Tx
	w.hub.Mute = true
	w.Mine(int(expiry-w.height()) + 200)
	for _, e := range crowd {
		e.Stop()
	}
	w.Chain.SetFeeRate(dear)
	w.Mine(40) // Its child has tried for long enough to give its coin back.
	for _, e := range crowd {
		w.Chain.Hold(e.Far.View().Funding)
		w.forceClose(e.Far)
	}
	require.Equal(t, 4, lent(w.hub))
	w.hub.Mute = false
	w.force(commitment)
	w.Mine(5)
	claimed, _ := w.minedSpend(w.outputOf(commitment, stake))
	require.NotZero(t, claimed)
}

// The phone's first run, with 15 blocks left, is too short to be sure that its hub is silent.
func TestAPhoneThatWakesLateKeepsAWindowedPayment(t *testing.T) {
	t.Parallel()
	for name, hubCloses := range map[string]bool{"the hub closes": true, "the hub waits": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWatchfulTown(t)
			p, expiry := w.claimUnheard(stake)
			w.hub.Mute = !hubCloses
			for _, at := range []int32{expiry - 15, expiry + 30, expiry + 160} {
				w.payee.Stop()
				w.Mine(int(at - w.height()))
				w.payee.Restart()
				w.Advance(10 * time.Second)
			}
			w.payee.Stop()
			w.Mine(3)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			w.hub.Mute = false
			w.payee.Restart()
			w.balance(gains{payer: -stake, payee: stake})
		})
	}
}

func TestAPhoneWithASignOfARestoreClaimsWithoutPublishing(t *testing.T) {
	t.Parallel()
	for name, stale := range map[string]bool{"its disk is stale": true, "it was only moved": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWatchfulTown(t)
			p, expiry := w.claimUnheard(stake)
			funding, old := w.payee.View().Funding, w.payee.Backup()
			if stale {
				w.Heal()
				p.Succeeds()
			}
			w.payee.Stop()
			w.Mine(int(expiry - 8 - w.height()))
			w.payee.RestoreCopy(old)
			w.passTo(expiry)
			require.NotEmpty(t, w.payee.View().Alarm, "%+v", w.payee.View())
			w.passTo(expiry + 20)
			require.Empty(t, published(w.payee.Node, funding))
			w.Heal()
			w.balance(gains{payer: -stake, payee: stake})
		})
	}
}
