package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// payersHTLC is the output for a forward of the stake.
var payersHTLC = (stake.Msat() + rig.Policy.Fee(stake.Msat())).Sat()

func (w *town) requireHubsRows(lost, possible ln.Sat) {
	w.t.Helper()
	rows := w.exported(w.payer.Far)
	require.Equal(w.t, []ln.Sat{lost, possible}, []ln.Sat{(-rows[ledger.Loss] - rows[ledger.Gain]).Sat(), (-rows[ledger.PossibleLoss]).Sat()})
}

func TestARefundedPayerIsAPossibleLossUntilItsPayeeShowsThatItIsALoss(t *testing.T) {
	eachLostScene(t, func(w *town, scene lostScene) {
		p, old := scene.stage(w, &w.payer)
		closedAt := w.height()
		w.payer.Wire.Cut()
		w.hub.Mute = true
		p.Settle()
		w.Advance(time.Minute)
		w.hub.RollBack(old)
		w.hub.Mute = false
		w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
		w.payer.Wire.Connect() // the hub may only now recognise the close, whose HTLC is spent
		w.Mine(5)
		if scene.ownClose {
			w.Mine(int(closedAt + delay + 10 - w.height()))
			require.Contains(w.t, w.hubsAlarms(), "possible_loss", "a row that waits for our delay raises the alarm again")
		}
		w.requireHubsRows(0, payersHTLC)

		w.hub.Crash()
		w.payee.Wire.Connect()
		w.Mine(10)
		w.requireHubsRows(payersHTLC, 0)
	})
}

func TestAllThatAPeerHidesBehindItsPointIsAPossibleLoss(t *testing.T) {
	t.Parallel()
	w, _, old := settledWithThePayerAway(t)
	balance := w.payer.View().Local.Sat()
	w.forceClose(w.payer)
	w.hub.RollBack(old)
	w.Mine(8)
	require.Contains(t, w.payer.Far.View().Alarm, "possible_loss")
	w.requireHubsRows(0, payersHTLC+balance)
	w.Mine(delay)
	w.requireHubsRows(0, payersHTLC) // the sweep of its balance has shown which is which
}

func TestAnOfferWithNoTermsIsAPossibleLossUntilItIsTakenBack(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	w.hub.RollBack(old)
	p.Cancel()
	givesNoTerms(w.payee)
	w.payee.Wire.Connect()
	w.Mine(8)
	require.Contains(t, w.payee.Far.View().Alarm, "possible_loss")
	w.requireHubsRows(0, stake)
	unchanged := w.endPeriod(w.payee.Far)
	w.requireNothingLost()
	unchanged()
}

func TestALossIsNotAlsoAPossibleLoss(t *testing.T) {
	t.Parallel()
	w, p, old := movedSinceACopy(t)
	balance := w.payer.View().Local.Sat()
	w.closeUnheard(w.payer)
	w.payer.Stop()
	w.hub.RollBack(old)
	p.Settle()
	w.payee.Wire.Connect()
	w.Mine(600)
	w.requireHubsRows(payersHTLC, balance)
}

func TestAnOfferThatWasWrittenOffIsAGainOnceThePeerSignsItAgain(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	p, old := lostScene{ownClose: true, olderHTLC: true}.stage(w, &w.payee)
	w.hub.RollBack(old)
	p.Cancel()
	w.Mine(delay + 10)
	require.Equal(t, -stake.Msat(), w.exported(w.payee.Far)[ledger.Loss])
	w.requireNothingLost()
}

func TestAForwardThatWasFailedAndThenPaidIsOneLoss(t *testing.T) {
	t.Parallel()
	for _, onChain := range []bool{false, true} {
		w, p, old := movedSinceACopy(t)
		w.payee.Far.Pay(w.payee, 1000).Succeeds()
		w.payee.Far.Pay(w.payee, 1000).Succeeds()
		w.payer.Wire.Cut()
		if onChain {
			w.closeUnheard(w.payee)
			w.payee.Mute = true
		}
		p.Settle()
		w.Advance(time.Minute)
		w.closeUnheard(w.payee)
		w.hub.RollBack(old)
		w.payer.Wire.Connect()
		w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
		if w.payee.Mute = false; !onChain {
			w.payee.Wire.Connect()
		}
		w.Mine(delay)
		w.requireHubsRows(stake, 0)
	}
}
