package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// moveMarket lets idle channels hear of a new rate.
func moveMarket(w *rig.World, satPerVByte float64) {
	w.Chain.SetFeeRate(ln.SatPerVByte(satPerVByte))
	w.Mine(1)
	w.Advance(2 * time.Second)
}

// eitherOpener plays a story on a hub's channel with a phone, once for each of them as its opener.
func eitherOpener(t *testing.T, rate ln.FeeRate, push ln.Sat, story func(w *rig.World, opener, phone *rig.End)) {
	t.Helper()
	for _, name := range []string{"hub", "phone"} {
		t.Run(name, func(t *testing.T) {
			w, from, to := reserved(t, rate)
			if name == "phone" {
				from, to = to, from
			}
			opener := w.Open(from, 1_000_000, push.Msat(), to)[0]
			story(w, opener, map[string]*rig.End{"hub": opener.Far, "phone": opener}[name])
			opener.Wire.Civil()
		})
	}
}

func TestADrainedOpenerFollowsTheMarketAsFarAsItCanPay(t *testing.T) {
	eitherOpener(t, 500, 0, func(w *rig.World, opener, phone *rig.End) {
		opener.Pay(opener.Far, opener.View().Spendable).Succeeds()
		for _, rate := range []float64{6, 30} { // the second takes some of its reserve
			moveMarket(w, rate)
			w.Must(phone.View().CommitFeeRate >= ln.SatPerVByte(rate), "the commitment pays the market", phone.View())
			rig.Equal(w, "the alarm", phone.View().Alarm, "")
		}
		opener.Far.Pay(opener, 50_000_000).Succeeds()
	})
}

func TestAPhoneSaysWhenItsCommitmentCannotReachTheMarket(t *testing.T) {
	eitherOpener(t, 500, 500_000, func(w *rig.World, _, phone *rig.End) {
		phone.Wire.Cut()
		moveMarket(w, 100)
		w.Must(phone.View().Receivable > 400_000_000 && phone.View().Alarm == "", "a rate that will follow is no obstacle", phone.View())
		w.Heal()
		moveMarket(w, 600)
		v := phone.View()
		w.Must(strings.Contains(v.Alarm, "market") && v.Receivable < 250_000_000, "it says what it can take", v)
	})
}

func TestAnIdleChannelComesDownAfterASpike(t *testing.T) {
	eitherOpener(t, market, 900_000, func(w *rig.World, opener, phone *rig.End) {
		moveMarket(w, 50)
		phone.Wire.Reconnect() // so that the phone tells of the spike
		w.Advance(2 * time.Second)
		rig.Equal(w, "the rate in the spike", opener.View().CommitFeeRate, ln.SatPerVByte(100))
		moveMarket(w, 5)
		w.Must(opener.View().CommitFeeRate < ln.SatPerVByte(20), "it is within twice the aim", opener.View())
		opener.Pay(opener.Far, 75_000_000).Succeeds()
	})
}

func TestAClosingChannelFollowsTheMarketUntilItIsEmpty(t *testing.T) {
	eitherOpener(t, market, 500_000, func(w *rig.World, opener, phone *rig.End) {
		held := phone.Far.Hold(phone, 200_000_000)
		w.Run()
		phone.Call(&op.Close{Channel: phone.Alias})
		w.Run()
		moveMarket(w, 13)
		rig.Equal(w, "the rate", phone.View().CommitFeeRate, ln.SatPerVByte(26))

		opener.Mute, opener.Far.Mute = true, true
		held.Settle()
		held.Succeeds()
		rig.Last[*lnwire.ClosingSigned](opener.Out)
		opener.Wire.Sent = nil
		moveMarket(w, 40)
		rig.Equal(w, "fee updates once it is empty", len(rig.Sent[*lnwire.UpdateFee](opener.Out)), 0)
	})
}

func TestAHubThatDropsItsFeatureMustStillPrepayTimeouts(t *testing.T) {
	w, hub, phone := reserved(t, market)
	ours := w.Open(phone, 1_000_000, 0, hub)[0]
	hub.Features = lnwire.Offered().Without(lnwire.PrepaidClaims)
	ours.Wire.Reconnect()
	w.Run()
	ours.Hold(ours.Far, 200_000_000)
	w.Run()
	w.Must(rig.Last[*lnwire.UpdateAddHTLC](ours.Out).Fees.Timeout > 0, "the payment asks for a prepaid timeout")
}

func TestMoneyThatHasJustArrivedIsBusyAndNotLacking(t *testing.T) {
	w, alice, bob := openWith(t, rig.Capacity, 0, nil)
	alice.Out.HoldAt(lnwire.TypeRevokeAndAck)
	alice.Pay(bob, 400_000_000)
	w.Run()
	alice.Out.Pass(1)
	v := bob.View()
	w.Must(v.Local == 400_000_000 && v.Spendable == 0 && v.Arriving == 380_000_000, "it is his, and he cannot spend it yet", v)
	bob.Pay(alice, 300_000_000).Fails(op.Busy)
	bob.Pay(alice, 390_000_000).Fails(op.InsufficientFunds)
	w.Heal()
	bob.Pay(alice, 300_000_000).Succeeds()
}
