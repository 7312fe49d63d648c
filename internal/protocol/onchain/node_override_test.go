package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestAnOverrideRefundsNoForwardThatWasNotYetLockedIn(t *testing.T) {
	t.Parallel()
	for name, override := range map[string]func(*town, rig.Disk){
		"of every group":       func(w *town, old rig.Disk) { w.hub.Override(old) },
		"of the payer's shard": func(w *town, old rig.Disk) { w.hub.OverrideOne(w.payer.Far.Shard(), old) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			w.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
			p := w.payer.Hold(w.payee, stake.Msat())
			w.Run()
			old := w.hub.Backup()
			w.payer.Out.Release()
			w.Advance(3 * time.Second)
			require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
			override(w, old)
			w.Heal()
			w.Advance(time.Minute)
			w.hub.Crash()
			w.Heal()
			require.Equal(t, op.PaymentPending, w.status(w.payer, p))
			p.Settle()
			w.Mine(6)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			w.payer.Agree(0)
		})
	}
}

func TestAHubForwardsAgainAfterAnOverrideHasTakenOneShardBack(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	crowd := w.crowd(8, 1_000_000, 500_000)
	back, old := w.payer.Far.Shard(), w.hub.Backup()
	w.payer.Pay(w.payee, 1000).Succeeds()
	w.Advance(time.Minute)
	w.hub.OverrideOne(back, old)
	w.Heal()
	var tried int
	for _, e := range crowd {
		if e.Far.Shard() == back {
			e.Pay(w.payee, 1000).Succeeds()
			w.payee.Pay(e, 1000).Succeeds()
			tried++
		}
	}
	require.NotZero(t, tried)
}

func TestAHubFindsAChannelThatAnOverrideHasLost(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.hub.Backup()
	young := w.crowd(1, 1_000_000, 200_000)[0]
	w.hub.Override(old)
	w.Heal()
	w.Mine(1)
	w.hub.Crash()
	found := recovered(w.hub)
	require.Len(t, found, 1)
	require.Equal(t, young.ID, found[0].Peer)
	require.InDelta(t, 800_000, int64(found[0].Recovering), 10_000)
}

func TestAFailoverLongAfterAnOverrideHoldsAPaymentOnlyForItsTime(t *testing.T) {
	t.Parallel()
	for name, confirmed := range map[string]bool{"its payee has been back": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{HoldFor: 20 * time.Second}, rig.Options{})
			w.hub.Override(w.hub.Backup())
			if confirmed {
				w.Heal()
				w.payee.Wire.Cut()
			}
			w.payer.Wire.Connect()
			w.Advance(time.Minute)
			p := w.payer.Pay(w.payee, stake.Msat())
			w.Advance(time.Second)
			w.hub.Crash()
			w.payer.Wire.Connect()
			w.Advance(20 * time.Second)
			require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
		})
	}
}

func TestAPeersWordAfterAnOverrideOutlastsAFailoverButNoOverride(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]bool{"a failover": false, "an override": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			funding := w.payee.View().Funding
			w.hub.Override(w.hub.Backup())
			w.Heal()
			if again {
				w.hub.Override(w.hub.Backup())
			}
			w.hub.Crash()
			if again {
				require.Equal(t, op.Conflict, refusal(w.hub, &op.Close{Channel: w.payee.Far.Alias, Force: true}).Code)
			} else {
				w.forceClose(w.payee.Far)
			}
			w.Run()
			require.Equal(t, again, len(published(w.hub, funding)) == 0)
		})
	}
}

func TestAPaymentOfTheHubsThatAnOverrideHasCutInTwoEnds(t *testing.T) {
	t.Parallel()
	for name, offerIsLost := range map[string]bool{"its channel has forgotten the offer": true, "its shard has forgotten the result": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			hub := w.payee.Far
			var p *rig.Payment
			var hash ln.Hash
			var before rig.Disk
			for p == nil || w.hub.ShardOf(hash[:]) == hub.Shard() {
				before = w.hub.Backup()
				p = hub.Hold(w.payee, 1000)
				w.Run()
				hash = p.Preimage.Hash()
			}
			w.Advance(time.Minute) // until the offer has left the mail
			if offerIsLost {
				w.hub.OverrideOne(hub.Shard(), before)
			} else {
				during := w.hub.Backup()
				p.Settle()
				p.Succeeds()
				w.Advance(time.Minute)
				w.hub.OverrideOne(w.hub.ShardOf(hash[:]), during)
			}
			w.Heal()
			w.Mine(100)
			require.Equal(t, op.PaymentPending, w.status(hub, p))
			w.hub.Crash()
			w.Heal()
			w.Mine(250 + 2*w.window())
			require.Equal(t, op.PaymentUnknown, w.status(hub, p))
		})
	}
}

func TestAnOverduePaymentFailsWhenItsPayeeGivesItBackAfterAnOverride(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	hub := w.payee.Far
	p := hub.Hold(w.payee, 500_000_000)
	w.Advance(time.Minute)
	w.payee.Stop()
	w.hub.OverrideOne(hub.Shard(), w.hub.Backup())
	w.Mine(350 + 2*w.window())
	require.Equal(t, op.PaymentUnknown, w.status(hub, p))
	w.payee.Restart()
	w.Heal()
	w.Mine(10)
	require.Equal(t, op.PaymentFailed, w.status(hub, p))
}

// The payee's shard has lost nothing, and is given the preimage before the payer is back.
func TestAnOverriddenShardCollectsAForwardThatItHadNotTaken(t *testing.T) {
	t.Parallel()
	for name, arriving := range map[string]bool{"it has no record of the HTLC": false, "the HTLC was not yet locked in": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			old := w.hub.Backup()
			w.payer.Out.HoldAt(lnwire.TypeRevokeAndAck)
			p := w.payer.Hold(w.payee, stake.Msat())
			w.Run()
			if arriving {
				old = w.hub.Backup()
			}
			w.payer.Out.Release()
			w.Advance(3 * time.Second)
			w.hub.OverrideOne(w.payer.Far.Shard(), old)
			w.payee.Wire.Connect()
			w.Advance(time.Minute)
			p.Settle()
			w.Advance(time.Minute)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			w.Heal()
			w.Advance(time.Minute)
			w.Mine(6)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
		})
	}
}

// The close of such a channel is recovered under another alias than the forward names.
func TestAHubCollectsAForwardWhosePayersWholeChannelIsLost(t *testing.T) {
	t.Parallel()
	for _, settled := range []string{"before the override", "before the close", "after the close"} {
		t.Run("settled "+settled, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			old := w.hub.Backup()
			payer := w.Open(w.hub, rig.Capacity, (rig.Capacity / 2).Msat(), w.payer.Node)[0].Far
			p := payer.Hold(w.payee, stake.Msat())
			settle := func(when string) {
				w.Advance(3 * time.Second)
				if when == settled {
					p.Settle()
					w.Advance(time.Minute)
				}
			}
			w.Advance(3 * time.Second)
			require.Equal(t, 1, payer.View().HTLCs)
			payer.Wire.Cut()
			settle("before the override")
			w.hub.OverrideOne(payer.Far.Shard(), old)
			w.payee.Wire.Connect()
			settle("before the close")
			w.hub.Crash()
			w.Heal()
			w.Mine(4)
			settle("after the close")
			w.Mine(10)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			require.Equal(t, op.PaymentSucceeded, w.status(payer, p))
		})
	}
}

// The payer's shard has lost nothing, and has dropped the offer since the payee's shard had acknowledged it.
func TestAHubCollectsAForwardThatOnlyThePayeesShardHasLost(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"the payee settles afterwards", "the payee has settled unheard", "the payee's channel is lost too"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			old, payee := w.hub.Backup(), w.payee
			if scene == "the payee's channel is lost too" {
				payee = w.Open(w.hub, rig.Capacity/4, 0, w.payee.Node)[0].Far
			}
			p := w.payer.Hold(payee, stake.Msat())
			w.Advance(3 * time.Second)
			if scene == "the payee has settled unheard" {
				payee.Wire.Cut()
				p.Settle()
			}
			w.hub.OverrideOne(w.payee.Far.Shard(), old)
			w.hub.Crash()
			w.Heal()
			w.Advance(time.Minute)
			p.Settle()
			w.Mine(10)
			require.Equal(t, op.InvoicePaid, invoiceOf(payee, p).Status)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			require.Equal(t, op.ChannelOpen, w.payer.View().Status)
			w.Mine(6)
			w.exported(w.payer.Far)
		})
	}
}

func TestAnUnpaidForwardThatThePayeesShardHasLostFailsWithoutAClose(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.hub.Backup()
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(3 * time.Second)
	w.hub.OverrideOne(w.payee.Far.Shard(), old)
	w.Heal()
	w.mineUntil(700, func() bool { return w.status(w.payer, p) != op.PaymentPending })
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
	require.Equal(t, op.ChannelOpen, w.payer.View().Status)
}

func TestAnOverrideDoesNotFailAForwardThatIsStillCarried(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(3 * time.Second)
	for range 2 {
		w.hub.OverrideOne(w.payee.Far.Shard(), w.hub.Backup())
		w.Heal()
		w.Advance(time.Minute)
	}
	p.Settle()
	w.Mine(10)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
	w.exported(w.payer.Far)
}

// collectsLostPreimage overrides the payer's shard alone. The payee's channel has lost nothing, so it stays open and its peer does not repeat the preimage.
func (w *town) collectsLostPreimage(t *testing.T, payer string, beforeHTLC bool) {
	old := w.hub.Backup()
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(time.Second)
	if !beforeHTLC {
		old = w.hub.Backup()
	}
	w.payer.Far.Out.Hold()
	switch payer {
	case "offline":
		w.payer.Wire.Cut()
	case "silent":
		w.Advance(6 * time.Second)
	}
	p.Settle()
	w.Advance(time.Second)
	if payer == "not signing" {
		w.Mine(2)
	}
	w.payer.Wire.Cut()
	if payer == "gone since" {
		w.Mine(1)
	}
	w.payer.Far.Out.Release()
	w.Advance(time.Minute) // The payee's shard drops its acknowledged letter.
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	require.Equal(t, op.PaymentPending, w.status(w.payer, p))

	w.hub.OverrideOne(w.payer.Far.Shard(), old)
	w.Heal()
	w.Mine(10)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestAHubCollectsAForwardWhosePreimageOnlyThePayersShardHasLost(t *testing.T) {
	t.Parallel()
	for _, beforeHTLC := range []bool{false, true} {
		for _, payer := range []string{"offline", "silent", "gone since", "not signing"} {
			t.Run(fmt.Sprint("payer ", payer, ", HTLC lost too: ", beforeHTLC), func(t *testing.T) {
				t.Parallel()
				w := newTown(t)
				w.collectsLostPreimage(t, payer, beforeHTLC)
				var lost ln.Msat
				if beforeHTLC && (payer == "gone since" || payer == "not signing") { // Those seemed present, so no shard has kept the forward.
					lost = stake.Msat() + rig.Policy.Fee(stake.Msat())
				}
				_, halves := w.exportedWithHalves(w.payee.Far)
				require.Equal(t, -lost, halves)
			})
		}
	}
}

// endsBehindAnOverride has a forward end while its payer seems present, and takes the payer's shard back to before that.
func (w *town) endsBehindAnOverride(p *rig.Payment, end func()) op.PaymentStatus {
	w.Advance(time.Second)
	old := w.hub.Backup()
	w.payer.Far.Out.Hold()
	end()
	w.Advance(time.Second)
	w.payer.Wire.Cut()
	w.payer.Far.Out.Release()
	w.Advance(time.Minute) // The payee's shard drops its acknowledged letter.
	w.hub.OverrideOne(w.payer.Far.Shard(), old)
	w.Heal()
	w.Mine(10)
	return w.status(w.payer, p)
}

func TestAPayeeRepeatsAPreimageThatWasLostWithAShardThatTookItsPayerForPresent(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p := w.payer.Hold(w.payee, stake.Msat())
	require.Equal(t, op.PaymentSucceeded, w.endsBehindAnOverride(p, p.Settle))
}

func TestAnotherPayersReceiptCollectsNoRepeatedForward(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p := w.anotherPayer("first").Pay(w.payee, stake.Msat())
	w.Advance(time.Second)
	p.Succeeds()
	w.payee.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	w.payAgain(w.payer, p, stake)
	require.NotEqual(t, op.PaymentSucceeded, w.endsBehindAnOverride(p, w.payee.Out.Release))
	require.NotEmpty(t, rig.Sent[*lnwire.PaidHTLCs](w.payee.Out), "the receipt was given")
}

func TestAnotherShardKeepsThePreimageOfAPayeeThatIsNotSpliced(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{}, rig.Options{}, rig.Options{Features: rig.Standard(), AnchorReserve: anchorReserve})
	p := w.payer.Hold(w.payee, stake.Msat())
	require.Equal(t, op.PaymentSucceeded, w.endsBehindAnOverride(p, p.Settle))
	w.exported(w.payee.Far)
}

func TestAPayeeRepeatsThePreimageOfAForwardThatWasDust(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p := w.payer.Hold(w.payee, 50_000)
	require.Equal(t, op.PaymentSucceeded, w.endsBehindAnOverride(p, p.Settle))
}

func TestAPayeeRepeatsThePreimageOfAnInvoiceForWhichItHasAlsoRefusedAnHTLC(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	other := w.anotherPayer("other")
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(time.Second)
	w.payee.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	w.payAgain(other, p, stake)
	w.payee.Out.Release()
	w.Advance(time.Second)
	require.Equal(t, op.PaymentFailed, w.status(other, p))
	require.Equal(t, op.PaymentSucceeded, w.endsBehindAnOverride(p, p.Settle))
}

func TestAFailureThatThePayersShardHasLostNeedsNoClose(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(time.Minute)
	old := w.hub.Backup()
	w.payer.Wire.Cut()
	p.Cancel()
	w.Advance(time.Minute) // The payee's shard drops its acknowledged letter.
	w.hub.OverrideOne(w.payer.Far.Shard(), old)
	w.Heal()
	w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
	require.Equal(t, op.ChannelOpen, w.payer.View().Status)
}

// The payee's shard has lost nothing, so it must know the forward again wherever that waits.
func TestAForwardThatThePayersOverriddenShardRepeatsIsPaidAndBookedOnce(t *testing.T) {
	t.Parallel()
	for _, place := range []string{"parked", "held", "on chain"} {
		t.Run(place, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{HoldFor: 5 * time.Minute}, rig.Options{})
			w.hub.Override(w.hub.Backup()) // From here on a payee's word can end a doubt.
			w.Heal()
			w.payer.Pay(w.payee, 1000).Succeeds()
			w.Advance(time.Minute)
			if place == "parked" {
				w.payee.Wire.Cut()
			}
			p := w.payer.Hold(w.payee, stake.Msat())
			w.Advance(time.Minute)
			if place == "on chain" {
				w.forceClose(w.payee)
				w.Mine(4)
			}
			shard := w.payer.Far.Shard()
			w.payer.Wire.Cut()
			shard.Stop()
			shard.Overrides++
			shard.Restart()
			w.Advance(time.Minute)
			w.Heal()
			w.Advance(time.Minute)
			p.Settle()
			w.Mine(10)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			require.Zero(t, w.exported(w.payer.Far)[ledger.Gain])
		})
	}
}

func TestTheMailProvesThatAnOverrideHasLostTheRepeatOfAFailedPayment(t *testing.T) {
	t.Parallel()
	for want, repeated := range map[op.PaymentStatus]bool{op.PaymentUnknown: true, op.PaymentFailed: false} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			pay := op.Pay{Key: "once", Payee: w.payee.ID, Keysend: new(ln.Preimage), Amount: 1000, FinalDelta: 200}
			for pay.Keysend[0] == 0 || w.hub.ShardOf(pay.Hash[:]) == w.payee.Far.Shard() {
				pay.Keysend[0]++
				pay.Hash = pay.Keysend.Hash()
			}
			shard := w.hub.ShardOf(pay.Hash[:])
			try := func() op.PaymentStatus {
				call := shard.Call(new(pay))
				w.Advance(5 * time.Minute)
				return rig.Answer[op.Payment](w.World, call).Status
			}
			w.payee.Wire.Cut()
			require.Equal(t, op.PaymentFailed, try())
			old := w.hub.Backup()
			if repeated {
				w.Heal()
				require.Equal(t, op.PaymentSucceeded, try())
			}
			w.payee.Stop()
			w.hub.OverrideOne(shard, old)
			w.Advance(time.Second)
			require.Equal(t, want, shard.Ask(&op.GetPayment{Hash: pay.Hash}).(*op.Payment).Status)
		})
	}
}

func TestASweepOfAnEarlierRestoreIsNoDeposit(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.hub.Backup()
	w.crowd(1, 1_000_000, 200_000)
	restore := func() map[ledger.Kind]ln.Msat {
		w.hub.RollBack(old)
		w.hub.Recover()
		w.Heal()
		w.Mine(20)
		return w.exported(w.payer.Far)
	}
	first, second := restore(), restore()
	require.Equal(t, first[ledger.Deposit], second[ledger.Deposit])
	require.Equal(t, first[ledger.Sweep], second[ledger.Sweep])
}
