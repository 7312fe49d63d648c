package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fullCapacity is what the model carries in the fullest batches that a limit allows.
const fullCapacity = 1.13

// threeMachines gives a request the cost that it has on a real hub, a fifteenth of a payment's.
func threeMachines(seed uint64, offered, firstsSpeed func(time.Duration) float64) scenario {
	return scenario{
		seed: seed, length: 90 * second, askCost: 0.4, offered: offered, speed: firstsSpeed,
		others: []func(time.Duration) float64{steady(1), steady(1)},
	}
}

func TestAMinuteJustPastCapacityCostsOnlyItsBacklog(t *testing.T) {
	const excess, lasts = 0.05, time.Minute
	for seed := range uint64(3) {
		m := threeMachines(seed, between(0.55, fullCapacity*(1+excess), 10*second, lasts), steady(1)).run()
		assert.Zero(t, m.abandoned)
		assert.Less(t, percentile(m.took, 99).Seconds(), 2*excess*lasts.Seconds(), "seed %d", seed)
		assert.Zero(t, total(m.limited[85:]))
	}
}

func TestABurstNearCapacityIsSoonOver(t *testing.T) {
	for name, speed := range map[string]func(time.Duration) float64{
		"a stall":      between(1, 0, 20*second, 800*time.Millisecond),
		"a collection": between(1, 0.5, 20*second, 4*second),
	} {
		for seed := range uint64(2) {
			s := threeMachines(seed, steady(0.92*fullCapacity), speed)
			s.length = 60 * second
			m := s.run()
			assert.Zero(t, total(m.refused[30:]), "%s, seed %d", name, seed)
			assert.Less(t, m.slowest, 5*second, "%s, seed %d", name, seed)
		}
	}
}

func TestNobodyIsSentAwayForLongInAStormOfReconnections(t *testing.T) {
	client := (&Controller{Door: &door{congested: true, keptOut: true}}).Join()
	for lasted := time.Duration(0); lasted < 15*second; lasted += PollEvery {
		report := Report{InFlight: leastLimit}
		for range 20 { // New payments and retries after an outage, on a machine that has yet to show what it can carry.
			report.Requests = append(report.Requests, &Request{Payments: 1, Age: 10 * second}, &Request{Payments: 1})
		}
		status, _ := client.Exchange(epoch.Add(lasted), report)
		require.LessOrEqual(t, status.RetryAfter, stormRetry)
	}
}

func TestAWaitWithoutPaymentsIsNoReasonToMoveAShard(t *testing.T) {
	for arrived, want := range map[int]time.Duration{0: 0, 50: 50 * time.Millisecond} {
		c, now := new(Controller), epoch
		for client := c.Join(); now.Before(epoch.Add(2 * second)); now = now.Add(periodLength) {
			client.Exchange(now, Report{Arrived: arrived, Probes: 1, Waited: 50 * time.Millisecond})
		}
		assert.Equal(t, want, c.Wait(now))
		assert.Zero(t, c.Wait(now.Add(time.Minute)), "it leads nothing any more")
	}
}

func TestAFloodIsNotTakenForAStormWhenTheThroughputFalls(t *testing.T) {
	s := longSurge(0, 8)
	s.length, s.speed = 30*second, between(1, 0.3, 14*second, time.Hour)
	m := s.run()
	assert.Less(t, total(m.asked[20:30]), 3*10*modelCapacity)
}
