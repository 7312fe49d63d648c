package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const second = time.Second

var epoch = time.Unix(1e9, 0)

func TestASurgeKeepsTheMachineFullAndIsSoonOver(t *testing.T) {
	for seed, peak := range []float64{1.3, 2, 4, 4, 4, 4} {
		m := scenario{seed: uint64(seed), length: 90 * second, offered: surge(peak), speed: steady(1), noRetries: seed == 5}.run()
		t.Logf("at %v: goodput %.2f, p99 %v, %d requests, %d refused late", peak, m.leanest(17, 35), m.p99(), total(m.asked[:]), total(m.refused[40:]))
		assert.Greater(t, m.leanest(17, 35), 0.9)
		m.staysFast(t, peak)
		assert.Zero(t, total(m.asked[75:]), "10 s after the last retry, nobody asks")
		if peak < 2 {
			assert.Zero(t, total(m.refused[:]), "a line holds it")
		}
		if peak == 4 {
			assert.Less(t, total(m.refused[40:]), 50*modelCapacity/2/100, "the backlog does not hold up new payments")
		}
	}
}

// staysFast counts a wait in line against a surge that is too steep for one. In any other, that wait takes the place of refusals.
func (m *model) staysFast(t *testing.T, peak float64) {
	t.Helper()
	assert.Less(t, percentile(m.inFlight, 99), 1500*time.Millisecond)
	if peak >= 2 {
		assert.Less(t, m.p99(), 1500*time.Millisecond)
	} else {
		assert.Less(t, m.p99(), LongestWait+1500*time.Millisecond)
		assert.Zero(t, m.abandoned)
	}
}

func TestAQueueBetweenMachinesLimitsPaymentsToo(t *testing.T) {
	m := scenario{length: 60 * second, offered: surge(2), speed: steady(1), inNetwork: true}.run()
	assert.Greater(t, m.leanest(17, 35), 0.9)
	assert.Less(t, m.p99(), 2*second)
}

func TestAShortBacklogIsServedInOrderOfAge(t *testing.T) {
	for seed := range uint64(4) {
		m := scenario{seed: seed, length: 60 * second, offered: between(0.75, 1.125, 15*second, 15*second), speed: steady(1)}.run()
		t.Logf("goodput %.2f, slowest %v", m.leanest(16, 30), m.slowest)
		assert.Zero(t, m.abandoned)
		assert.Less(t, m.slowest, 6*second)
		assert.Greater(t, m.leanest(16, 30), 0.9)
	}
}

func TestUnderCapacityNobodyAsks(t *testing.T) {
	for name, s := range map[string]scenario{
		"steady":          {offered: between(0.95, 0.6, 0, 10*second), speed: steady(1)},
		"a cold start":    {offered: steady(0.8), speed: steady(1)},
		"a slow start":    {offered: steady(0.8), speed: between(1, 0.4, 0, second)},
		"a short stall":   {offered: steady(0.9), speed: between(1, 0, 20*second, 300*time.Millisecond)},
		"a long stall":    {offered: steady(0.9), speed: between(1, 0, 20*second, 2*second)},
		"a blackout":      {offered: steady(0.7), speed: steady(1), blackout: 1500 * time.Millisecond},
		"a burst of work": {offered: steady(0.9), speed: between(1, 0.4, 20*second, 2*second)},
	} {
		for s.seed = range 4 {
			s.length = 50 * second
			m := s.run()
			assert.Zero(t, total(m.asked[:]), "%s, seed %d: %d refused", name, s.seed, total(m.refused[:]))
			assert.Zero(t, total(m.limited[:]), "%s, seed %d: nor does anybody wait in line", name, s.seed)
		}
	}
}

// Each load is nine tenths of what the host leaves. A short surge sets the limit.
func TestTheLimitIsLiftedOnAHostThatKeepsStalling(t *testing.T) {
	const ms = time.Millisecond
	for _, host := range []struct{ stops, runs time.Duration }{{0, second}, {50 * ms, 200 * ms}, {200 * ms, 800 * ms}, {400 * ms, 1600 * ms}, {200 * ms, 300 * ms}} {
		load := 0.9 * host.runs.Seconds() / (host.stops + host.runs).Seconds()
		for seed := range uint64(3) {
			m := scenario{seed: seed, length: 60 * second, offered: between(load, 2, 10*second, 2*second), speed: stalling(seed, host.stops, host.runs)}.run()
			t.Logf("%v of every %v, seed %d: %d requests, slowest %v", host.stops, host.stops+host.runs, seed, total(m.asked[:]), m.slowest)
			require.Positive(t, total(m.limited[10:15]))
			assert.Zero(t, total(m.asked[50:]), "nobody asks any longer")
			assert.Zero(t, m.limited[59], "the limit is lifted")
			assert.Zero(t, m.abandoned)
		}
	}
}

func TestOneShortWaitDoesNotHideASecondOfLongOnes(t *testing.T) {
	l := limiter{active: true, limit: 500, period: period{began: epoch}}
	for i := range 30 {
		r := Report{Probes: 1, Capped: true}
		if i%standingPeriods != 0 {
			r.Waited = second / 2
		}
		l.observe(epoch.Add(time.Duration(i+1)*periodLength), r, func(time.Time) int { return int(l.limit) }, nil)
	}
	assert.Less(t, l.limit, 500.0)
}

func TestLastingWorkOfAnotherKindLowersTheLimit(t *testing.T) {
	m := scenario{length: 80 * second, offered: steady(0.8), speed: between(1, 0.5, 10*second, time.Hour)}.run()
	assert.Greater(t, m.leanest(20, 80), 0.4)
	assert.Less(t, percentile(m.inFlight, 85), 1500*time.Millisecond)
	assert.Positive(t, total(m.asked[40:50]), "a line cannot hold it")
	assert.Less(t, m.p99(), LongestWait+1500*time.Millisecond)
	assert.Less(t, percentile(m.attemptsFrom(35), 85), 1500*time.Millisecond, "once payers ask, the line is gone")
}

// admitInTurn gives room to one request at a time, and returns their IDs in that order.
func admitInTurn(requests []*Request, backlog time.Duration) (ids []uint64) {
	q := queue{backlog: backlog}
	for i, r := range requests {
		r.ID = uint64(i)
		q.push(r, epoch.Add(time.Duration(i)))
	}
	for !q.empty() {
		ids = append(ids, q.pop(false).ID)
	}
	return ids
}

func TestTheOrderOfAdmission(t *testing.T) {
	asks := []*Request{{}, {}, {}, {}, {Age: 7 * second}, {Age: 9 * second}}
	require.Equal(t, []uint64{5, 4, 3, 2, 1, 0}, admitInTurn(asks, 0), "the oldest first")
	require.Equal(t, []uint64{3, 2, 1, 5, 0, 4}, admitInTurn(asks, 2*shortBacklog), "a long backlog keeps a quarter")
	mixed := []*Request{{Age: 9 * second}, {Sent: true}, {Sent: true}, {Sent: true}, {Sent: true}}
	require.Equal(t, []uint64{1, 2, 3, 0, 4}, admitInTurn(mixed, 0), "peers that do not ask leave a quarter")
}

func TestAShardThatLeavesOrFallsSilentGivesBackItsRoom(t *testing.T) {
	for name, end := range map[string]func(*Client) time.Duration{
		"leaves":              func(c *Client) time.Duration { c.Leave(); return 0 },
		"silent":              func(*Client) time.Duration { return CountsFor },
		"the clock goes back": func(*Client) time.Duration { return -time.Hour },
	} {
		c := Fixed(4)
		full, other := c.Join(), c.Join()
		full.Exchange(epoch, Report{InFlight: 4})
		_, decided := other.Exchange(epoch, Report{Requests: []*Request{{Payments: 1, Sent: true}}})
		require.Empty(t, decided, name)
		_, decided = other.Exchange(epoch.Add(end(full)), Report{})
		require.True(t, decided[0].Admitted, name)
	}
}

func TestEveryRequestIsDecidedInTime(t *testing.T) {
	c := Fixed(1).Join()
	ask, sent := &Request{Payments: 1}, &Request{Payments: 1, Sent: true}
	c.Exchange(epoch, Report{InFlight: 1, Requests: []*Request{ask, sent}})
	_, decided := c.Exchange(epoch.Add(askWait), Report{InFlight: 1})
	require.Equal(t, []*Request{ask}, decided)
	_, decided = c.Exchange(epoch.Add(LongestWait), Report{InFlight: 1})
	require.Equal(t, []*Request{sent}, decided)
	require.False(t, ask.Admitted || sent.Admitted)
}

type door struct{ congested, keptOut bool }

func (d *door) Congested() bool            { return d.congested }
func (d *door) KeptOut(time.Duration) bool { return d.keptOut }

func TestPaymentsGiveWayToACrowdThatAFullNetworkKeepsOut(t *testing.T) {
	for state, want := range map[door]struct {
		asks, limited bool
	}{{}: {}, {congested: true}: {asks: true}, {congested: true, keptOut: true}: {asks: true, limited: true}} {
		var report Report
		for range 100 {
			report.Requests = append(report.Requests, &Request{Payments: 1})
		}
		client, admitted := (&Controller{Door: &state}).Join(), 0
		var status Status
		for now := epoch; now.Before(epoch.Add(second)); now = now.Add(PollEvery) {
			var decided []*Request
			status, decided = client.Exchange(now, report)
			for _, r := range decided {
				if r.Admitted {
					admitted++
				}
			}
			report = Report{InFlight: admitted}
		}
		require.Equal(t, want.asks, status.Limiting, "%+v", state)
		require.Equal(t, want.limited, admitted <= leastLimit, "%+v: %d admitted", state, admitted)
		require.Positive(t, admitted)
	}
}
