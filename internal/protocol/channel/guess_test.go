package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAHubWithNoEstimatePaysAPhoneAfterARise(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true, Watchful: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 2*rig.Coin)
	ours := w.Open(hub, 5_000_000, 0, phone)[0]
	hub.Guess(ln.SatPerVByte(5))
	w.Chain.SetFeeRate(ln.SatPerVByte(120))
	w.Mine(1)
	w.Advance(2 * time.Second)
	ours.Pay(ours.Far, 200_000_000).Fails(op.Busy) // An idle phone tells its estimate only when it is spoken to.
	ours.Pay(ours.Far, 200_000_000).Succeeds()
}

// The commitment is then ahead of the market, so the phone has no cause to tell its new estimate.
func TestAHubThatSeesARiseBeforeItsPhonePaysIt(t *testing.T) {
	w := rig.New(t, 1)
	w.Chain.SetFeeRate(ln.SatPerVByte(5))
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 2*rig.Coin)
	ours := w.Open(hub, 5_000_000, 0, phone)[0]
	phone.SetFeeRate(ln.SatPerVByte(5))
	w.Chain.SetFeeRate(ln.SatPerVByte(120))
	w.Mine(1)
	w.Advance(2 * time.Second)
	phone.SetFeeRate(0)
	w.Mine(1)
	w.Advance(2 * time.Second)
	ours.Pay(ours.Far, 200_000_000).Succeeds()
}
