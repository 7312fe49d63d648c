package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestWhatHasNoDeadlineWaitsForTodaysRate(t *testing.T) {
	for name, ask := range map[string]func(phone *rig.End){
		"a close":      func(phone *rig.End) { phone.Call(&op.Close{Channel: phone.Alias}) },
		"a splice":     func(phone *rig.End) { phone.Request(-1_000_000, op.SpliceNow) },
		"a settlement": func(phone *rig.End) { phone.Request(-1_000_000, op.SpliceAuto) },
	} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			hub, phone := w.Node("hub", rig.Options{Hub: true, Watchful: true, SettleEvery: time.Hour}), w.Node("phone", rig.Options{Watchful: true})
			w.Fund([]*rig.Node{hub, phone}, 2*rig.Coin)
			ours := w.Open(phone, 5_000_000, 0, hub)[0]
			w.Chain.SetFeeRate(ln.SatPerVByte(2))
			for _, n := range []*rig.Node{hub, phone} {
				n.SetFeeRate(ln.SatPerVByte(60))
				n.Lose(rig.Dead)
			}
			w.Advance(15 * time.Minute)
			ask(ours)
			w.Advance(2 * time.Hour)
			for _, n := range []*rig.Node{hub, phone} {
				n.SetFeeRate(0)
				n.See()
			}
			w.Advance(time.Hour)
			var paid ln.Sat
			for _, id := range w.Chain.Mempool() {
				tx, _ := w.Chain.Lookup(id)
				paid += tx.Fee
			}
			w.Must(paid > 0 && paid < 2000, "it pays today's rate", paid)
		})
	}
}

// outOfDate is a hub and a phone, on a channel of the hub's, in a market of 2 sat/vB. The phone last heard of 300.
func outOfDate(t *testing.T) (w *rig.World, hubs, phones *rig.End) {
	w = rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
	w.Fund([]*rig.Node{hub, phone}, 2*rig.Coin)
	w.Chain.SetFeeRate(ln.SatPerVByte(2))
	hubs = w.Open(hub, 5_000_000, 1_000_000_000, phone)[0]
	phone.Lose(rig.Dead)
	w.Advance(15 * time.Minute)
	phone.SetFeeRate(ln.SatPerVByte(300))
	return w, hubs, hubs.Far
}

func TestNoSpliceIsJudgedByAnOldRate(t *testing.T) {
	w, _, ours := outOfDate(t)
	some := op.RequestSplice{Key: w.Key(), Channel: ours.Alias, Amount: -100_000, Mode: op.SpliceNow}
	all := op.RequestSplice{Key: w.Key(), Channel: ours.Alias, All: true, Mode: op.SpliceNow}
	for _, request := range []any{&op.QuoteSplice{Request: some}, &op.QuoteSplice{Request: all}, &all} {
		rig.Equal(w, "the refusal", rig.Ask[op.Error](ours.Node, request).Code, op.Unavailable)
	}
	all.FeeRate = ln.SatPerVByte(2)
	rig.Ask[op.PriceSplice](ours.Node, &op.QuoteSplice{Request: all})
	rig.Equal(w, "a request", rig.Ask[op.Splice](ours.Node, &some).Status, op.SpliceQueued)
	ours.SetFeeRate(0)
	ours.See()
	w.Advance(time.Minute)
	rig.Equal(w, "with today's rate", ours.Splice().Status, op.SplicePending)
}

func TestAnOldRateDoesNotRaiseThePeersClosingFee(t *testing.T) {
	w, hubs, ours := outOfDate(t)
	hubs.Call(&op.Close{Channel: hubs.Alias})
	w.Advance(time.Minute)
	tx, _ := w.Chain.Lookup(w.Chain.Mempool()[0])
	w.Must(tx.Fee < 400, "it pays the opener's offer", tx.Fee)
	rig.Equal(w, "the alarm", ours.View().Alarm, "")
}
