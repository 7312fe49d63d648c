package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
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
