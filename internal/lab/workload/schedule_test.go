package workload

import (
	"bytes"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func plan(t *testing.T, file string, scale, load float64) *Schedule {
	t.Helper()
	s, err := parse(t, file).Plan(scale, load)
	require.NoError(t, err)
	checkPlan(t, s)
	return s
}

func payments(s *Schedule) []Payment { return slices.Collect(s.Payments()) }

// checkPlan checks what holds for every schedule.
func checkPlan(t *testing.T, s *Schedule) {
	sent, got := make([]ln.Sat, len(s.Channels)), make([]ln.Sat, len(s.Channels))
	all := payments(s)
	require.Len(t, all, s.Count)
	for n, p := range all {
		payer := s.Channels[p.From].Peer
		if p.Number != n || p.At < 0 || p.At >= s.Duration || n > 0 && p.At < all[n-1].At ||
			p.Amount < 1 || payer == s.Channels[p.To].Peer || !s.Peers[payer].InSession(p.At) {
			t.Fatalf("payment %d is %+v", n, p)
		}
		sent[p.From] += p.Amount
		got[p.To] += p.Amount
	}
	for _, w := range s.Waves {
		for _, m := range w.Members {
			sent[m.Channel] -= min(0, m.Amount)
			require.True(t, m.Asleep && m.AskAt == max(0, w.At-time.Minute) || m.AskAt >= w.At-RequestWindow && m.AskAt <= w.At)
		}
	}
	for i, c := range s.Channels {
		group := s.Phones
		if c.Peer >= s.phones {
			group = s.Merchants
		}
		require.InDelta(t, max(float64(group.CapacitySat)/2, 1.25*float64(max(sent[i], got[i]))+200_000), float64(c.Opening), 1)
	}
}

func TestThePeakIsNearTheHighestMeasuredRate(t *testing.T) {
	w := Workload{Warmup: 2 * time.Second, Duration: 20 * time.Second, Flows: []Flow{{Rate: Curve{{0, 900}, {1, 0}, {11, 100}}}}}
	inPeak := w.Peak()
	require.False(t, inPeak(9*time.Second))
	require.True(t, inPeak(10500*time.Millisecond))
}

func TestEveryHostDrawsTheSameSchedule(t *testing.T) {
	file := edited("count = 40", "count = 40\nsession_s = [10, 20]") + "[[splice]]\nat_s = 20\nrequests = 9\npick = 'busiest'\n"
	whole := plan(t, file, 1, 1)
	again := plan(t, file, 1, 1)
	require.Equal(t, whole, again)
	require.Equal(t, payments(whole), payments(again))
	require.NotEqual(t, payments(whole), payments(plan(t, edited("seed = 7", "seed = 8"), 1, 1)))

	member := whole.Waves[0].Members[0]
	peer := whole.Channels[member.Channel].Peer
	part := whole.Part([]int{peer})
	require.Equal(t, map[int]*Peer{peer: &whole.Peers[peer]}, part.Peers)
	require.Equal(t, []Member{member}, part.Waves[0].Members)
}

func TestPaymentsAreReadAsTheyWereWritten(t *testing.T) {
	want := []Payment{{}, {Number: 1 << 27, At: time.Hour, Hold: 2, Wake: 3, Amount: 4, From: 5, To: 6, Reject: true}}
	file := AppendPayment(AppendPayment(nil, &want[0]), &want[1])
	var got []Payment
	keep := func(p Payment) bool {
		got = append(got, p)
		return true
	}
	require.NoError(t, ReadPayments(bytes.NewReader(file), keep))
	require.Equal(t, want, got)
	require.Error(t, ReadPayments(bytes.NewReader(file[:len(file)-1]), keep))
}

func TestArrivalsFollowTheCurve(t *testing.T) {
	s := plan(t, edited("rate = 20", "rate = [[10, 0], [20, 100], [30, 100], [40, 0]]"), 10, 2)
	var counts [6]int
	for _, p := range payments(s) {
		counts[p.At/(10*time.Second)]++
	}
	for i, want := range []float64{0, 10_000, 20_000, 10_000, 0, 0} {
		require.InDelta(t, want, counts[i], 4*math.Sqrt(want), "interval %d", i)
	}
}

func TestSpreadHasItsPercentiles(t *testing.T) {
	r, draws := rand.New(rand.NewPCG(1, 2)), make([]float64, 100_000)
	for i := range draws {
		draws[i] = Spread{60, 180, 250}.draw(r)
	}
	slices.Sort(draws)
	require.InEpsilonSlice(t, []float64{60, 180, 250}, []float64{draws[50_000], draws[99_000], draws[99_999]}, 0.02)
}

func TestPhonesAreOnlineForTheirShare(t *testing.T) {
	s := plan(t, edited("count = 40", "count = 9000\nsession_s = [10, 20]"), 1, 1)
	for _, at := range []time.Duration{0, 45 * time.Second} {
		online := 0
		for _, p := range s.Peers[:9000] {
			if p.InSession(at) {
				online++
			}
		}
		require.InDelta(t, 3000, online, 200)
	}
}

func TestBusiestChannelsSitAtTheCap(t *testing.T) {
	s := plan(t, smallest+"to_zipf = 3", 1, 10)
	counts := make([]int, len(s.Channels))
	for _, p := range payments(s) {
		counts[p.To]++
	}
	require.InDelta(t, 50*60, slices.Max(counts), 10)

	_, err := s.Plan(1, 40)
	require.ErrorContains(t, err, "flow[1]: at ")
	require.ErrorContains(t, err, "channel_cap")
}

func TestEvenFlowFillsEveryChannelAlike(t *testing.T) {
	file := edited(`to = "merchants"`, "to = 'phones'\neven = true")
	s := plan(t, file, 1, 2)
	require.InDelta(t, 2400, s.Count, 1)
	for round := range slices.Chunk(payments(s)[:2360], 40) {
		paid := map[int32]bool{}
		for i, p := range round {
			require.EqualValues(t, i, p.From)
			require.InDelta(t, 0.025*float64(p.Number+1), p.At.Seconds(), 1e-6)
			paid[p.To] = true
		}
		require.Len(t, paid, 40)
	}
	_, err := s.Plan(1, 51)
	require.ErrorContains(t, err, "flow[1].rate:")
}

func TestWavesScale(t *testing.T) {
	file := edited("count = 40", "count = 49990") +
		"[[splice]]\nat_s = 20\nin_share = 0.6\n[[splice.bad]]\ncount = 12\nact = 'double_spend'\nstep = 'build'\n" +
		"[[splice]]\nat_s = 30\nrequests = 50000\n[[splice]]\nat_s = 40\npick = 'again'\nrequests = 5\n"
	for scale, want := range map[float64][4]int{2: {600, 12, 99400, 10}, 0.06: {300, 12, 2701, 5}, 0.01: {51, 2, 451, 5}, 0.001: {6, 1, 46, 5}} {
		s := plan(t, file, scale, 1)
		bad, ins := 0, 0
		for _, m := range s.Waves[0].Members {
			if m.Amount > 0 {
				ins++
			}
			if m.Bad != nil {
				require.Positive(t, m.Amount)
				bad++
			}
		}
		require.Equal(t, want, [4]int{len(s.Waves[0].Members), bad, len(s.Waves[1].Members), len(s.Waves[2].Members)}, "scale %g", scale)
		require.InDelta(t, 0.6*float64(want[0]), ins, 0.5)
	}
}

func TestBacklogIsARing(t *testing.T) {
	s := plan(t, smallest+"[[fault]]\nat_s = 30\nkind = 'slow_disk'\nbacklog = 10\n", 2, 1)
	ring := slices.DeleteFunc(payments(s), func(p Payment) bool { return p.At != 30*time.Second })
	require.Len(t, ring, 20)
	for i, p := range ring {
		require.Equal(t, ring[(i+1)%20].From, p.To)
	}
}

func TestImpossibleSizesAreRefusedAtOnce(t *testing.T) {
	w := parse(t, smallest)
	for factors, want := range map[[2]float64]string{{0, 1}: "scale:", {1, math.NaN()}: "load:", {1e6, 1}: "scale:", {100, 1e6}: "flow:"} {
		_, err := w.Plan(factors[0], factors[1])
		require.ErrorContains(t, err, want)
	}
}

func TestSuspensionsMoveNothingElse(t *testing.T) {
	const sessions = "count = 400\nsession_s = [10, 20]"
	plain, pocketed := plan(t, edited("count = 40", sessions), 1, 1), plan(t, edited("count = 40", sessions+"\nsuspend_share = 0.7"), 1, 1)
	require.Equal(t, payments(plain), payments(pocketed))
	var ended, suspended float64
	for n, p := range pocketed.Peers {
		require.False(t, plain.Peers[n].Suspends())
		for i, s := range p.Sessions {
			require.Equal(t, plain.Peers[n].Sessions[i].Span, s.Span)
			if s.End < pocketed.Duration {
				ended++
			}
			if s.Suspends {
				suspended++
			}
		}
	}
	require.InDelta(t, 0.7, suspended/ended, 0.07)
}

func TestSleepersAreWellBehavedPhonesThatAskEarlyAndPayNoMore(t *testing.T) {
	file := edited("count = 40", "count = 40\nsession_s = [30, 5]") +
		"[[splice]]\nat_s = 70\nrequests = 30\nasleep_share = 0.5\nbad = [{count = 4, act = 'stall', step = 'build'}]\n"
	s := plan(t, regexp.MustCompile(`duration_s = \d+`).ReplaceAllString(file, "duration_s = 100"), 1, 1)
	phones, asleep := 0, map[int32]bool{}
	for _, m := range s.Waves[0].Members {
		if s.Peers[s.Channels[m.Channel].Peer].Phone {
			phones++
		} else {
			require.False(t, m.Asleep)
		}
		if m.Asleep {
			asleep[int32(m.Channel)] = true
			require.Nil(t, m.Bad)
			require.Equal(t, 10*time.Second, m.AskAt)
		}
	}
	require.Len(t, asleep, (phones+1)/2)
	require.True(t, slices.ContainsFunc(payments(s), func(p Payment) bool { return asleep[p.From] }))
	require.False(t, slices.ContainsFunc(payments(s), func(p Payment) bool { return asleep[p.From] && p.At >= 10*time.Second }))
}

func TestLiftingDustChangesOnlyTheAmountsOfDust(t *testing.T) {
	w := parse(t, smallest)
	w.Flows[0].AmountSat = Spread{Median: DustLimitSat, P99: 5000, Max: 9000}
	plain, err := w.Plan(1, 1)
	require.NoError(t, err)
	lifted, err := w.AboveDust().Plan(1, 1)
	require.NoError(t, err)
	checkPlan(t, lifted)
	want := payments(plain)
	require.NotEqual(t, want, payments(lifted))
	for i := range want {
		want[i].Amount = max(want[i].Amount, DustLimitSat)
	}
	require.Equal(t, want, payments(lifted))
}
