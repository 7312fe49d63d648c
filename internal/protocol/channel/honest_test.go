package channel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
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

// Drained ends, splices and closes meet rates that the opener cannot pay in full.
func TestHonestEndsNeverRefuseEachOtherInASpike(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 7))
			w, hub, phone := reserved(t, 500)
			w.Burst = seed%3 == 0
			opener, other := hub, phone
			if seed%2 == 1 {
				opener, other = phone, hub
			}
			capacity := []ln.Sat{60_000, 300_000, 1_000_000, 5_000_000}[random.IntN(4)]
			first := w.Open(opener, capacity, (capacity / 3).Msat(), other)[0]
			ends, rates := []*rig.End{first, first.Far}, []float64{1, 3, 8, 20, 60, 300}
			var held []*rig.Payment
			for range 50 {
				switch e := ends[random.IntN(2)]; random.IntN(13) {
				case 0:
					e.SetFeeRate(ln.SatPerVByte(rates[random.IntN(len(rates))]))
				case 1:
					r := ln.SatPerVByte(rates[random.IntN(len(rates))])
					e.SetFeeRate(r)
					e.Far.SetFeeRate(r)
				case 2:
					for range []int{1, 4, 30}[random.IntN(3)] {
						held = append(held, e.Hold(e.Far, []ln.Msat{400_000, 3_000_000}[random.IntN(2)]))
					}
				case 3, 8:
					e.Pay(e.Far, max(1, e.View().Spendable))
				case 4:
					e.Out.Hold()
				case 5:
					e.Out.Release()
					e.Out.HoldAt([]lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck}[random.IntN(2)])
				case 6:
					e.Wire.Civil()
					e.Wire.Reconnect()
				case 7:
					for _, p := range held {
						if random.IntN(2) == 0 {
							p.Cancel()
						} else {
							p.Settle()
						}
					}
					held = nil
					e.Out.Release()
				case 9:
					w.Mine(1)
				case 10:
					e.Out.Release()
					e.Far.Out.Release()
					e.Call(&op.RequestSplice{Key: w.Key(), Channel: e.Alias, Amount: []ln.Sat{100_000, -max(1000, e.View().Spendable.Sat()*3/4)}[random.IntN(2)], Mode: op.SpliceNow, FeeLimit: 200_000})
				case 11:
					e.Out.Release()
				case 12:
					if random.IntN(8) == 0 {
						e.Call(&op.Close{Channel: e.Alias})
					}
				}
				w.Advance(time.Duration(random.IntN(3)) * time.Second)
			}
			w.Heal()
			for _, p := range held {
				p.Cancel()
			}
			w.Advance(time.Minute)
			w.Heal()
			w.Advance(time.Minute)
			first.Wire.Civil()
			v := first.View()
			w.Must(v.Status != op.ChannelForceClosing && v.Settled, "the channel is at rest", v)
		})
	}
}
