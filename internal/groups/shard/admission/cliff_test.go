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

func TestAnExcessThatOutgrowsTheLineIsRefusedAndServedInOrder(t *testing.T) {
	m := threeMachines(0, between(0.55, 1.1*fullCapacity, 10*second, time.Minute), steady(1)).run()
	assert.Positive(t, total(m.refused[:]))
	assert.Less(t, m.admitted[len(m.admitted)-1], LongestWait+2*second, "the longest attempt")
	assert.Zero(t, m.abandoned)
}

func TestNoHTLCWaitsUnreadForLongerThanLongestWait(t *testing.T) {
	c, sent := FixedLine(1).Join(), &Request{Payments: 1, Sent: true}
	c.Exchange(epoch, Report{InFlight: 1, Requests: []*Request{sent}})
	_, decided := c.Exchange(epoch.Add(LongestWait), Report{InFlight: 1})
	require.Equal(t, []*Request{sent}, decided)
}

func TestAWithdrawnRequestLeavesTheLineAndIsNoRefusal(t *testing.T) {
	c, sent := FixedLine(1), &Request{Payments: 1, Sent: true}
	client := c.Join()
	client.Exchange(epoch, Report{InFlight: 1, Requests: []*Request{sent}})
	_, decided := client.Exchange(epoch.Add(PollEvery), Report{InFlight: 1, Withdrawn: []*Request{sent}})
	require.Equal(t, []*Request{sent}, decided)
	_, refused := c.Figures()
	require.Zero(t, refused)
	require.Zero(t, c.queue.unread)
}

// The machine is so busy with requests that its waits are long whatever it admits.
func TestAfterARestartPaymentsAreAdmittedAmidRequestsAndTheOldestComeBackFirst(t *testing.T) {
	const asksPerSecond = 5000
	client := (&Controller{Restarted: func(time.Duration) bool { return true }}).Join()
	status, _ := client.Exchange(epoch, Report{})
	require.True(t, status.Asking, "before any HTLC is sent")
	waits, admitted := map[time.Duration]time.Duration{}, 0
	for lasted := PollEvery; lasted < 10*second; lasted += PollEvery {
		report := Report{InFlight: 200, Probes: 1, Waited: 300 * time.Millisecond, Arrived: 1}
		for i := range int(asksPerSecond * PollEvery.Seconds()) {
			report.Requests = append(report.Requests, &Request{Payments: 1, Age: time.Duration(i%2*15) * time.Second})
		}
		_, decided := client.Exchange(epoch.Add(lasted), report)
		for _, r := range decided {
			if !r.Admitted {
				waits[r.Age] = r.RetryAfter
			} else if lasted > 5*second {
				admitted++
			}
		}
	}
	assert.Greater(t, admitted, 5*asksPerSecond/20)
	assert.Less(t, waits[15*second], second)
	assert.Equal(t, stormRetry, waits[0])
}
