package settlement_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAScheduledSettlementWaitsForTodaysRate(t *testing.T) {
	for name, resumed := range map[string]bool{"the timer": false, "a resumed muster": true} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			hub, phone := w.Node("hub", rig.Options{Hub: true, Watchful: true, SettleEvery: time.Hour}), w.Node("phone", rig.Options{})
			w.Fund([]*rig.Node{hub, phone}, 2*rig.Coin)
			ours := w.Open(phone, 5_000_000, 0, hub)[0]
			w.Chain.SetFeeRate(ln.SatPerVByte(2))
			list := func() *op.Settlements { return rig.Ask[op.Settlements](hub, &op.ListSettlements{}) }
			w.Advance(list().Next.Sub(w.Now()) + time.Minute)
			ours.Request(-1_000_000, op.SpliceAuto)
			w.Advance(time.Minute)
			if !resumed {
				hub.Lose(rig.Dead)
			}
			w.Advance(list().Next.Sub(w.Now()) + 100*time.Millisecond)
			hub.SetFeeRate(ln.SatPerVByte(10))
			if resumed {
				hub.Lose(rig.Dead)
				hub.Control().Stop()
				w.Advance(15 * time.Minute)
				hub.Restart()
			}
			w.Advance(10 * time.Minute)
			rig.Equal(w, "settlements with no rate", len(list().Settlements), 0)
			hub.SetFeeRate(0)
			hub.See()
			w.Advance(time.Minute)
			rig.Equal(w, "settlements", len(list().Settlements), 1)
			rig.Equal(w, "its rate", list().Settlements[0].FeeRate, ln.SatPerVByte(2))
		})
	}
}
