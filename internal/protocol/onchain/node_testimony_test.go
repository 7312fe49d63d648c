package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// eachRestore runs a test for each way in which a node of one machine can find itself on a stale disk.
func eachRestore(t *testing.T, test func(t *testing.T, restore func(*rig.Node, rig.Disk))) {
	t.Parallel()
	for name, restore := range map[string]func(*rig.Node, rig.Disk){
		"stale": (*rig.Node).RollBack, "suspect": (*rig.Node).RestoreCopy, "unverified": (*rig.Node).Restore,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, restore)
		})
	}
}

// settledWithThePayerAway has a forward that is younger than the backup, and has left its payee's channel.
func settledWithThePayerAway(t *testing.T) (*town, *rig.Payment, rig.Disk) {
	w, p, old := youngerThanACopy(t)
	w.payer.Wire.Cut()
	p.Settle()
	w.Advance(time.Minute)
	require.Zero(t, w.payee.View().HTLCs)
	return w, p, old
}

func (w *town) requireLossOfTheStake(channel *rig.End) {
	w.t.Helper()
	require.Regexp(w.t, "lost|ours to claim", channel.View().Alarm)
	w.Mine(10)
	require.InDelta(w.t, int64(-stake.Msat()), int64(w.exported(channel)[ledger.Loss]), float64(feeSlack.Msat()))
}

func TestARestoredHubCollectsAYoungerForwardThatWasSettledOffChain(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		for name, before := range map[string]func(*town){
			"at once": func(*town) {},
			"from a payee that gives no amounts": func(w *town) {
				rig.Edit(w.payee.Out, func(m *lnwire.PaidHTLCs) { m.Received = nil })
			},
			"after the payee's close is final": func(w *town) {
				w.forceClose(w.payee)
				w.Mine(10)
			},
		} {
			t.Run(name, func(t *testing.T) {
				w, p, old := settledWithThePayerAway(t)
				restore(w.hub, old)
				before(w)
				w.payee.Wire.Connect()
				w.Run()
				w.hub.Crash()
				w.payer.Wire.Connect()
				w.Mine(10)
				require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
				w.balance(gains{payer: -stake, payee: stake})
				require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
			})
		}
	})
}

func TestARestoredHubClaimsAYoungerHTLCThatItsPayerCountsAsPaid(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		w, p, old := youngerThanACopy(t)
		rig.Replace(w.payer.Far.Out, func(*lnwire.CommitmentSigned) []lnwire.Message { return nil })
		p.Settle()
		w.Advance(time.Second)
		p.Succeeds()
		restore(w.hub, old)
		w.payer.Wire.Connect()
		w.Mine(10)
		require.Equal(t, op.ChannelClosed, w.payer.Far.View().Status)
		w.forceClose(w.payee) // which never connects again
		w.Mine(10)
		require.InDelta(t, int64(w.opening[w.hub]), int64(w.worth(w.hub)), float64(feeSlack))
	})
}

func TestARestoredPhoneClaimsAHeldPaymentThatItHadSettled(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		for name, heard := range map[string]bool{"its hub has the preimage": true, "only its app has": false} {
			t.Run(name, func(t *testing.T) {
				w := newPhoneTown(t)
				p, _ := w.hold(stake)
				w.Advance(3 * time.Second)
				old := w.payee.Backup()
				w.paysPayee(1)
				w.settleUnsigned(p, heard)
				restore(w.payee.Node, old)
				w.Heal()
				if !heard {
					require.Equal(t, op.OutcomeUnknown, refusal(w.payee.Node, &op.SettleInvoice{Preimage: p.Preimage}).Code)
				}
				w.balance(gains{payer: -stake, payee: stake + 1, hub: -1})
				require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, p).Status)
				require.Zero(t, w.exported(w.payee)[ledger.Loss])
			})
		}
	})
}

// settleUnsigned leaves the HTLC in the payee's channel. heard says that the hub gets its preimage.
func (w *town) settleUnsigned(p *rig.Payment, heard bool) {
	rig.Replace(w.payee.Out, func(*lnwire.CommitmentSigned) []lnwire.Message { return nil })
	if !heard {
		w.payee.Wire.Cut()
	}
	p.Settle()
	w.Advance(time.Second)
}

func TestAStalePhoneClaimsAPaymentOfWhichItHasLostOnlyThePreimage(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	old := w.payee.Backup()
	w.settleUnsigned(p, true)
	w.payee.RollBack(old)
	w.Heal()
	w.balance(gains{payer: -stake, payee: stake})
	require.Zero(t, w.exported(w.payee)[ledger.Loss])
}

func TestARestoredHubTakesBackAYoungerForwardThatItsPayeeCancels(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		w, p, old := youngerThanACopy(t)
		restore(w.hub, old)
		p.Cancel()
		w.Heal()
		w.balance(gains{})
		require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
		require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
	})
}

func TestARestoredHubLeavesAYoungerForwardToAPayeeThatSettlesItAndSleeps(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	w.hub.RollBack(old)
	w.Heal()
	w.Mine(2)
	w.payee.Mute = true
	p.Settle()
	w.Mine(500)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
	w.payee.Mute = false
	w.balance(gains{payer: -stake, payee: stake})
}

func TestAForwardWhosePayeeReturnsTooLateIsALoss(t *testing.T) {
	eachRestore(t, func(t *testing.T, restore func(*rig.Node, rig.Disk)) {
		comeLate := func(w *town, p *rig.Payment, old rig.Disk) {
			restore(w.hub, old)
			w.payer.Wire.Connect()
			w.Advance(2 * time.Minute)
			w.Mine(700)
			require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
			w.payee.Wire.Connect()
			w.Run()
			w.Mine(5)
		}
		t.Run("younger than the backup", func(t *testing.T) {
			w, p, old := settledWithThePayerAway(t)
			comeLate(w, p, old)
			w.requireLossOfTheStake(w.payer.Far)
		})
		t.Run("waiting in the backup", func(t *testing.T) {
			w, p, old := settledAfterACopy(t, rig.Options{Alone: true}, "parked")
			comeLate(w, p, old)
			if w.payer.Far.View().Alarm != "" {
				w.requireLossOfTheStake(w.payer.Far)
			} else {
				w.requireLossOfTheStake(w.payee.Far)
			}
		})
	})
}

func TestAnHTLCThatARestoredHubCannotAccountForRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	w.hub.RollBack(old)
	p.Cancel()
	rig.Edit(w.payee.Out, func(m *lnwire.PaidHTLCs) { m.Received = nil })
	w.payee.Wire.Connect()
	w.Mine(5)
	require.Contains(t, w.payee.Far.View().Alarm, "200000 sat in HTLCs")
}

func TestAnOfferInOurOwnYoungerCommitmentIsALoss(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	hub := w.payee.Far
	w.payee.Wire.Cut()
	w.forceClose(hub)
	w.Mine(1)
	w.hub.RollBack(old)
	p.Cancel()
	givesNoDetails(w.payee)
	w.payee.Wire.Connect()
	w.Mine(5)
	require.Contains(t, hub.View().Alarm, "200000 sat in HTLCs")
	w.Mine(delay + 10)
	w.requireLossOfTheStake(hub)
}

func TestAnHTLCRaisesThatAlarmThoughItsPeerNeverGivesItsPoint(t *testing.T) {
	t.Parallel()
	w, _, old := settledWithThePayerAway(t)
	w.forceClose(w.payer)
	w.hub.RollBack(old)
	w.Mine(5)
	require.Contains(t, w.payer.Far.View().Alarm, " sat in HTLCs")
}
