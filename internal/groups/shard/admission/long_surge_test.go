package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// longSurge stands at peak from 10 to 60 s. That outlasts the 30 s for which payers retry, so retries reach their full number.
func longSurge(seed int, peak float64) scenario {
	return scenario{seed: uint64(seed), length: 110 * second, offered: between(0.6, peak, 10*second, 50*second), speed: steady(1)}
}

func TestALongSurgeKeepsAdmittedPaymentsFastAndIsSoonOver(t *testing.T) {
	for seed, peak := range []float64{1.3, 2, 2} {
		m := longSurge(seed, peak).run()
		assert.Greater(t, m.leanest(11, 60), 0.9, "goodput at %v times the capacity", peak)
		assert.Less(t, m.p99(), 1500*time.Millisecond)
		assert.Less(t, total(m.refused[65:100]), 35*modelCapacity/100, "5 s after the surge, new payments go through")
		assert.Zero(t, total(m.asked[100:]), "nobody asks once the retries have ended")
	}
}

func TestAStallJustUnderCapacityCausesNoRefusal(t *testing.T) {
	for seed, stall := range []time.Duration{300 * time.Millisecond, second, second, 2 * second} {
		s := longSurge(seed, 0.95)
		s.length, s.speed = 60*second, between(1, 0, 20*second, stall)
		assert.Zero(t, total(s.run().refused[:]), "after a stall of %v", stall)
	}
}

func TestOpenBugALongSurgeLowersGoodput(t *testing.T) {
	goodput, p99 := 1.0, time.Duration(0)
	for seed := range 8 {
		m := longSurge(seed, 4).run()
		goodput, p99 = min(goodput, m.leanest(11, 60)), max(p99, m.p99())
		assert.Zero(t, total(m.asked[100:]), "nobody asks once the retries have ended")
	}
	assert.Greater(t, goodput, 0.85, "it must get no worse")
	openbugs.Expect(t, "surge-1", goodput > 0.9 && p99 < 1500*time.Millisecond,
		"at four times the capacity, goodput stays over 90% and admitted payments have a p99 under 1.5 s", goodput, p99)
}
