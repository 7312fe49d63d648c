package channel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// Bursts of payments that reach the limit on fees cross changes of both estimates, and connections drop under them.
func TestHonestEndsNeverRefuseEachOtherAtTheLimits(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 133, 177} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			w, hub, phone := reserved(t, 500)
			opener, other := hub, phone
			if seed%4 == 3 {
				opener, other = phone, hub
			}
			first := w.Open(opener, 700_000, 350_000_000, other)[0]
			ends, rates := []*rig.End{first, first.Far}, []float64{1, 1, 3, 20, 60}
			var held []*rig.Payment
			for range 40 {
				switch e := ends[random.IntN(2)]; random.IntN(8) {
				case 0, 1:
					e.SetFeeRate(ln.SatPerVByte(rates[random.IntN(len(rates))]))
				case 2, 3:
					for range []int{1, 40, 80}[random.IntN(3)] {
						held = append(held, e.Hold(e.Far, 600_000))
					}
				case 4:
					e.Out.Hold()
				case 5:
					e.Out.Release()
					e.Out.HoldAt(lnwire.TypeCommitmentSigned)
				case 6:
					e.Wire.Civil()
					e.Wire.Reconnect()
					e.Out.HoldAt(lnwire.TypeUpdateFee)
				case 7:
					for _, p := range held {
						p.Cancel()
					}
					held = nil
					e.Out.Release()
				}
				w.Advance(time.Duration(random.IntN(3)) * time.Second)
			}
			w.Heal()
			w.Advance(time.Minute)
			first.Wire.Civil()
			w.Must(first.View().Status == op.ChannelOpen && first.View().Settled, "the channel is at rest", first.View())
		})
	}
}
