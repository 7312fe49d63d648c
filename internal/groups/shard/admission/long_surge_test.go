package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// longSurge stands at peak from 10 to 60 s. That outlasts the 30 s for which payers retry, so retries reach their full number.
func longSurge(seed int, peak float64) scenario {
	return scenario{seed: uint64(seed), length: 110 * second, offered: between(0.6, peak, 10*second, 50*second), speed: steady(1)}
}

func TestALongSurgeKeepsAdmittedPaymentsFastAndIsSoonOver(t *testing.T) {
	for seed, peak := range []float64{1.3, 2, 2} {
		m := longSurge(seed, peak).run()
		assert.Greater(t, m.leanest(11, 60), 0.9, "goodput at %v times the capacity", peak)
		m.staysFast(t, peak)
		if peak >= 2 {
			assert.Less(t, total(m.refused[65:100]), 35*modelCapacity/100, "5 s after the surge, new payments go through")
		} else {
			assert.Zero(t, total(m.refused[:40]), "a line holds its first 30 s")
			assert.Less(t, total(m.refused[65:80]), 4*modelCapacity, "5 s after the surge, few are refused")
			assert.Less(t, total(m.refused[80:100]), 20*modelCapacity/100, "new payments go through once the older ones have")
		}
		assert.Zero(t, total(m.asked[100:]), "nobody asks once the retries have ended")
	}
}

func TestAStallJustUnderCapacityCausesNoRefusal(t *testing.T) {
	for seed, stall := range []time.Duration{300 * time.Millisecond, second, second, 2 * second} {
		s := longSurge(seed, 0.95)
		s.length, s.speed = 60*second, between(1, 0, 20*second, stall)
		m := s.run()
		assert.Zero(t, total(m.refused[:]), "after a stall of %v", stall)
		assert.Zero(t, total(m.limited[:]), "nor does anybody wait in line after a stall of %v", stall)
	}
}

func TestALongSurgeKeepsGoodput(t *testing.T) {
	for seed := range 8 {
		m := longSurge(seed, 4).run()
		assert.Greater(t, m.leanest(11, 60), 0.9)
		assert.Less(t, m.p99(), 1500*time.Millisecond)
		assert.Zero(t, total(m.asked[100:]), "nobody asks once the retries have ended")
	}
}

func TestRequestsDoNotGrowWithTheSurge(t *testing.T) {
	for seed, peak := range []float64{4, 8} {
		s := longSurge(seed, peak)
		s.length, s.askCost = 60*second, 2*askCost
		m := s.run()
		assert.Less(t, total(m.asked[20:60]), 3*40*modelCapacity, "requests at %v times the capacity", peak)
		assert.Greater(t, total(m.paid[20:60]), 40*modelCapacity*9/10)
	}
}
