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

func TestARestoredHubSeesTheClaimOfAYoungerChannelsOnlyOutput(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old, phone := w.hub.Backup(), w.Node("younger", rig.Options{})
	w.Fund([]*rig.Node{phone}, rig.Coin, rig.Coin)
	w.payee = w.Open(w.hub, 8*stake, 0, phone)[0].Far
	p, _ := w.hold(stake)
	w.payee.Call(&op.Close{Channel: w.payee.Alias, Force: true})
	w.Run()
	w.Mine(8)
	w.collectsWhatIsSettledAfter(old, p)
}

func TestARestoredHubFindsItsOwnCloseThatHasOnlyAnHTLCForIt(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old, phone := w.hub.Backup(), w.Node("younger", rig.Options{})
	w.Fund([]*rig.Node{phone}, 2*rig.Capacity, rig.Coin)
	w.payer = w.Open(phone, rig.Capacity, 0, w.hub)[0]
	p, _ := w.hold(stake)
	w.closeUnheard(w.payer.Far)
	w.Mine(4)
	w.collectsWhatIsSettledAfter(old, p)
	before := w.worth(w.hub)
	w.Mine(2020)
	require.InDelta(t, float64(stake), float64(w.worth(w.hub)-before), 5000, "the HTLC transaction's output is swept")
	require.Zero(t, w.exported(w.payee.Far)[ledger.PossibleLoss])
}

func (w *town) collectsWhatIsSettledAfter(restore rig.Disk, p *rig.Payment) {
	w.hub.RollBack(restore)
	w.hub.Recover()
	w.Heal()
	w.settleHeld(p)
	w.Mine(12)
	require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestARestoredPhoneTakesBackItsPaymentFromAYoungerCloseThatItHadSwept(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(*rig.Node, rig.Disk){"known to be stale": (*rig.Node).RollBack, "only suspect": (*rig.Node).RestoreCopy} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{}, rig.Options{})
			phone := w.Node("younger", rig.Options{Alone: true})
			w.Fund([]*rig.Node{phone}, 2*rig.Capacity, rig.Coin)
			old := phone.Backup()
			w.payer = w.Open(phone, rig.Capacity, 0, w.hub)[0]
			w.hold(stake)
			w.hub.Call(&op.Close{Channel: w.payer.Far.Alias, Force: true})
			w.Run()
			w.Mine(8)
			before := w.worth(phone)
			restore(phone, old)
			phone.Recover()
			w.Heal()
			w.Mine(10)
			w.Mine(320 + 2*w.window())
			require.InDelta(t, float64(stake), float64(w.worth(phone)-before), 5000)
		})
	}
}

func TestALostForwardThatWasDustIsALossAndSucceedsAtItsPayer(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"known channel", "younger channel", "no balance", "beside a small output", "after a reorg"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			old := w.hub.Backup()
			switch scene {
			case "younger channel":
				w.payer = w.anotherPayer("younger")
			case "no balance":
				phone := w.Node("younger", rig.Options{})
				w.Fund([]*rig.Node{phone}, 2*rig.Capacity, rig.Coin)
				w.payer = w.Open(phone, rig.Capacity, 0, w.hub)[0]
			case "beside a small output":
				w.hold(360)
			}
			p := w.losesSettledForward(old, 345)
			if scene == "after a reorg" {
				require.NoError(t, w.Chain.Reorg(w.Now(), 10))
				w.Mine(11)
			}
			w.hub.Crash()
			w.Heal()
			w.Mine(1100)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			require.Equal(t, ln.Msat(-345_000), w.exported(w.payee.Far)[ledger.Loss])
		})
	}
}

func TestALostForwardThatIsNotWorthItsClaimIsALossAndSucceedsAtItsPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	w.Chain.SetFeeRate(ln.SatPerVByte(5))
	p := w.losesSettledForward(w.hub.Backup(), 400)
	w.Mine(1100)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
	require.Equal(t, ln.Msat(-401_000), w.exported(w.payee.Far)[ledger.Loss])
}

func (w *town) losesSettledForward(old rig.Disk, amount ln.Sat) *rig.Payment {
	p, _ := w.hold(amount)
	w.payer.Wire.Cut()
	w.settleHeld(p)
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Mine(10)
	return p
}

// The payee's shard has lost nothing, and its letter is still in the mail.
func TestADustForwardThatThePayersShardHasLostIsOneLoss(t *testing.T) {
	t.Parallel()
	for _, payer := range []string{"seems present", "offline"} {
		t.Run(payer, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			old := w.hub.Backup()
			p := w.payer.Hold(w.payee, 300_000)
			w.Advance(time.Second)
			w.payer.Far.Out.Hold()
			if payer == "offline" {
				w.payer.Wire.Cut()
			}
			p.Settle()
			w.Run()
			w.payer.Wire.Cut()
			w.payer.Far.Out.Release()
			w.hub.OverrideOne(w.payer.Far.Shard(), old)
			w.Heal()
			w.Mine(20)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			require.InDelta(t, -300_000, int64(w.exported(w.payer.Far)[ledger.Loss]), 2000)
			require.NotEmpty(t, w.payer.Far.View().Alarm)
		})
	}
}
