package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Payments to the slower machine's peers queue there, where their payers' machines see no wait.
func TestUnequalMachinesKeepGoodputAndFastPayments(t *testing.T) {
	m := scenario{length: 50 * second, offered: surge(4), speed: steady(0.8), others: []func(time.Duration) float64{steady(1.1), steady(1.1)}}.run()
	assert.Greater(t, m.leanest(16, 35), 0.9)
	assert.Less(t, m.p99(), 1600*time.Millisecond)
}

func TestTheLimitComesBackSoonAfterAMachineWasStarved(t *testing.T) {
	m := scenario{length: 30 * second, offered: steady(0.75), speed: between(1, 0.1, 10*second, 6*second), others: []func(time.Duration) float64{steady(1)}}.run()
	assert.Greater(t, m.leanest(17, 26), 0.88)
}

// Payments that are held, and grants that are never used, take places and make no queue.
func TestPaymentsThatTakeLongElsewhereRaiseTheLimit(t *testing.T) {
	w, limit := window{throughput: 1000, transit: 0.3}, 0.0
	for range 300 {
		limit = min(w.size(aimedWait), 1500)
		w.observe(periodLength, 0, int(limit), int(limit/1.5*periodLength.Seconds()))
	}
	assert.InDelta(t, 1500, limit, 0, "enough for 1,000 a second that each take 1.5 s")
}

// For 10 s of a surge the peers still ask, but are too starved to sign. The machine has nothing to do, so its wait is zero.
func TestUnfinishedPaymentsDoNotPileUpWhileThePeersAreStarved(t *testing.T) {
	m := scenario{length: 20 * second, offered: surge(4), speed: steady(1)}.run()
	require.True(t, m.machines[0].limiting)
	var admitted []int // by tick
	for end := m.now + 10*second; m.now < end; m.now += tick {
		report := Report{Probes: 1, InFlight: total(admitted[max(0, len(admitted)-int(CountsFor/tick)):])}
		for range int(4 * modelCapacity * tick.Seconds()) {
			report.Requests = append(report.Requests, &Request{Payments: 1})
		}
		_, decided := m.machines[0].client.Exchange(epoch.Add(m.now), report)
		admitted = append(admitted, 0)
		for _, r := range decided {
			if r.Admitted {
				admitted[len(admitted)-1]++
			}
		}
	}
	backlog := total(admitted) / modelCapacity
	require.LessOrEqual(t, backlog, 5, "seconds of admitted work that are unfinished")
}
