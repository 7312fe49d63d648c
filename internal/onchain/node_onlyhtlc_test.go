package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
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

func TestALostForwardThatWasDustIsALossAndSucceedsAtItsPayer(t *testing.T) {
	t.Parallel()
	for name, younger := range map[string]bool{"known channel": false, "younger channel": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			old := w.hub.Backup()
			if younger {
				w.payer = w.anotherPayer("younger")
			}
			p, _ := w.hold(300)
			w.payer.Wire.Cut()
			w.settleHeld(p)
			w.hub.RollBack(old)
			w.hub.Recover()
			w.Heal()
			w.Mine(10)
			w.hub.Crash()
			w.Heal()
			w.Mine(10)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			require.Equal(t, ln.Msat(-300_000), w.exported(w.payee.Far)[ledger.Loss])
		})
	}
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
