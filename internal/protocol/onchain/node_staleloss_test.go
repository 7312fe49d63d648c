package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func (w *town) hubsAlarms() (all string) {
	for _, c := range w.hub.Channels() {
		all += c.Alarm
	}
	return all
}

// closeInTheLostState has the hub publish a commitment that its backup lacks.
func (w *town) closeInTheLostState(phone *rig.End) {
	phone.Wire.Cut()
	w.forceClose(phone.Far)
	w.Mine(1)
}

func TestAPaidForwardThatItsPayerTakesBackIsALossInAnyCommitment(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct{ youngerChannel, lostSplice, ownClose bool }{
		"the payer's, of a younger channel": {youngerChannel: true},
		"ours, of a younger channel":        {youngerChannel: true, ownClose: true},
		"ours":                              {ownClose: true},
		"ours, on a lost splice":            {lostSplice: true, ownClose: true},
	} {
		for _, payee := range []string{"settles", "settles and tells late", "cancels"} {
			t.Run(name+", "+payee, func(t *testing.T) {
				t.Parallel()
				w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
				old := w.hub.Backup()
				if scene.youngerChannel {
					w.payer = w.anotherPayer("younger")
				}
				if scene.lostSplice {
					w.spliceThePayers()
				}
				w.payer.Pay(w.payee, stake.Msat()).Succeeds() // its preimage and amount must not make a loss of the next
				w.Advance(3 * time.Second)
				p, _ := w.hold(stake)
				w.Advance(3 * time.Second)
				w.payer.Wire.Cut()
				if scene.ownClose {
					w.closeInTheLostState(w.payer)
				}
				w.hub.Mute = true
				if payee == "cancels" {
					p.Cancel()
				} else {
					p.Settle()
				}
				w.Advance(time.Minute)
				w.hub.RollBack(old)
				w.hub.Mute = false
				givesNoDetails(w.payer)
				w.payer.Wire.Connect()
				if payee != "settles and tells late" {
					w.payee.Wire.Connect()
				}
				w.mineUntil(900, func() bool { return w.status(w.payer, p) == op.PaymentFailed })
				if payee == "settles and tells late" {
					w.Mine(delay + 200)
					w.payee.Wire.Connect()
					w.Run()
				}
				w.Mine(10)
				if payee == "cancels" {
					require.NotContains(t, w.hubsAlarms(), "ours to claim")
					w.Mine(delay)
					require.Zero(t, w.exported(w.payee.Far)[ledger.Loss])
					return
				}
				require.Contains(t, w.hubsAlarms(), "ours to claim")
				w.hub.Crash()
				w.Mine(delay)
				require.Equal(t, -(stake.Msat() + rig.Policy.Fee(stake.Msat())).Sat().Msat(), w.exported(w.payee.Far)[ledger.Loss])
			})
		}
	}
}

func TestARestoredHubCollectsAForwardThatIsClaimedOnAYoungerChannel(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	w.payee = w.anotherPayer("younger")
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	w.hub.RollBack(old)
	p.Settle()
	w.Heal()
	w.Mine(20)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
	require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
}

func TestTheBackupHasThePointOfThePeersNextCommitment(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	p, _ := w.hold(stake)
	w.closeUnheard(w.payer)
	w.payer.Stop()
	p.Settle()
	w.Advance(time.Minute)
	w.hub.RollBack(old)
	w.payee.Wire.Connect()
	require.False(t, w.hubIsShort(p))
	require.Zero(t, w.exported(w.payee.Far)[ledger.Loss])
}

func TestAnOfferInOurOwnCommitmentOnALostSpliceIsALoss(t *testing.T) {
	t.Parallel()
	w, p, old := youngerThanACopy(t)
	w.spliceIn(op.SpliceNow)
	w.Mine(4)
	w.closeInTheLostState(w.payee)
	w.hub.RollBack(old)
	p.Cancel()
	givesNoDetails(w.payee)
	w.payee.Wire.Connect()
	w.Mine(5)
	require.Contains(t, w.payee.Far.View().Alarm, " 200000 sat in HTLCs")
	w.Mine(delay + 10)
	w.requireLossOfTheStake(w.payee.Far)
}

func TestTheOnlyOutputOfAPeerThatHadNoBalanceRaisesAnAlarmUntilItGivesItsPoint(t *testing.T) {
	t.Parallel()
	for name, isHTLC := range map[string]bool{"an HTLC": true, "its balance": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			phone := w.Node("empty", rig.Options{})
			w.Fund([]*rig.Node{phone}, rig.Coin, rig.Coin)
			w.payee = w.Open(w.hub, 8*stake, 0, phone)[0].Far
			old := w.hub.Backup()
			w.paysPayee(1)
			if isHTLC {
				w.hold(stake)
			} else {
				w.paysPayee(stake - 1)
			}
			w.closeUnheard(w.payee)
			w.hub.RollBack(old)
			w.Mine(5)
			require.Contains(t, w.payee.Far.View().Alarm, "200000 sat that may be an HTLC")
			w.payee.Wire.Connect()
			w.Mine(1)
			require.Empty(t, w.payee.Far.View().Alarm)
			require.Zero(t, w.exported(w.payee.Far)[ledger.Loss])
		})
	}
}

// The hub sees a payee's preimage, and an unspent HTLC of just that amount and its fee. They are two payments.
func TestAnHTLCThatFitsAPaidForwardOnlyByItsAmountIsNoLoss(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
	w.Advance(3 * time.Second)
	p, _ := w.hold(stake)
	w.closeUnheard(w.payer)
	w.payer.Stop()
	p.Cancel()
	w.Advance(time.Minute)
	w.hub.RollBack(old)
	w.payee.Wire.Connect()
	w.Mine(5)
	require.Contains(t, w.payer.Far.View().Alarm, " sat in HTLCs")
	w.Mine(320 + 2*w.window())
	require.InDelta(t, int64(w.opening[w.hub]), int64(w.worth(w.hub)), float64(feeSlack))
	require.Zero(t, w.exported(w.payee.Far)[ledger.Loss])
}
