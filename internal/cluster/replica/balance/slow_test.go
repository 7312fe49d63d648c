package balance_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// hardware is what a machine's figures come from.
type hardware struct {
	// speed is its processor's, and stall how late that makes an idle timer.
	speed               float64
	stall, flush, delay time.Duration
	backlog             time.Duration
}

var (
	sound   = hardware{speed: 1, flush: 2 * time.Millisecond}
	defects = map[string]struct {
		hardware
		part balance.Part
	}{
		"starved":   {hardware{speed: 0.1, stall: 8 * time.Millisecond, flush: sound.flush}, balance.CPU},
		"throttled": {hardware{speed: 0.2, flush: sound.flush}, balance.CPU},
		"slow disk": {hardware{speed: 1, flush: 450 * time.Millisecond}, balance.Disk},
		"late link": {hardware{speed: 1, flush: sound.flush, delay: 60 * time.Millisecond}, balance.Network},
	}
)

// ward is a cluster in simulated time, whose machines measure themselves with noise and judge themselves.
type ward struct {
	*cluster
	rand       *rand.Rand
	hardware   []hardware
	judges     []balance.Judge
	vitals     []balance.Vitals
	conditions []balance.Condition
	// busy is how much a sound machine with an even share is.
	busy float64
	// use is what every machine reports of its cores.
	use float64
	// moves counts handovers, and slowMoves those for slowness.
	moves, slowMoves int
}

func newWard(t *testing.T, seed uint64, machines int) *ward {
	w := &ward{
		cluster: newCluster(t, machines, 49), rand: rand.New(rand.NewPCG(seed, 1)), busy: 0.25,
		hardware: slices.Repeat([]hardware{sound}, machines), judges: make([]balance.Judge, machines),
		vitals: make([]balance.Vitals, machines), conditions: make([]balance.Condition, machines),
	}
	for i := range w.groups[1:] {
		w.groups[i+1].Load = 40_000 + w.rand.IntN(20_000)
	}
	w.run(5 * time.Second)
	return w
}

// noisy varies a time by up to a third, and now and then makes it many times longer.
func (w *ward) noisy(d time.Duration) time.Duration {
	if w.rand.IntN(20) == 0 {
		d *= 30
	}
	return time.Duration(float64(d) * (0.67 + 0.66*w.rand.Float64()))
}

func (w *ward) leadsOf(machine int) (n int) {
	for _, g := range w.groups {
		n += leads(g, machine)
	}
	return n
}

func (w *ward) measure(machine int) balance.Vitals {
	h := w.hardware[machine]
	var trips []time.Duration
	for other, theirs := range w.hardware {
		if other != machine {
			trips = append(trips, w.noisy(time.Millisecond)+2*(h.delay+theirs.delay)+h.stall+theirs.stall)
		}
	}
	v := balance.Vitals{Flush: w.noisy(h.flush), RoundTrip: balance.LowMedian(trips), Backlog: h.backlog}
	if share := float64(w.leadsOf(machine)*len(w.hardware)) / float64(len(w.groups)); share > 0 {
		cost := math.Pow(share, -0.3) / h.speed // Fuller batches are cheaper.
		v.EventCost = time.Duration(float64(50*time.Microsecond) * cost * (0.8 + 0.4*w.rand.Float64()))
		v.Busy = min(w.busy*share*cost, 1)
	}
	v.Lateness = w.noisy(200*time.Microsecond) + h.stall + time.Duration(math.Pow(v.Busy, 4)*float64(10*time.Millisecond))
	return v
}

func (w *ward) run(d time.Duration) {
	for range d / balance.Round {
		told := slices.Clone(w.vitals)
		for m := range w.judges {
			w.vitals[m] = w.measure(m)
			verdict := w.judges[m].Observe(w.vitals[m], slices.Delete(slices.Clone(told), m, m+1))
			w.conditions[m] = balance.Condition{Verdict: verdict, Busy: w.vitals[m].Busy, Use: w.use, Congested: w.judges[m].Congested()}
		}
		for _, wish := range new(balance.Placement).Plan(w.standings, w.groups, w.conditions...) {
			require.Equal(w.t, core.MoveLead, wish.Kind)
			require.Empty(w.t, w.conditions[wish.To].Slow)
			w.groups[wish.Group.Index].Leader = wish.To
			w.moves, w.slowMoves = w.moves+1, w.slowMoves+oneIf(wish.Slow)
		}
	}
}

// eachWard runs a test on clusters of several sizes.
func eachWard(t *testing.T, test func(t *testing.T, w *ward, victim int)) {
	for seed, machines := range []int{3, 4, 4, 5, 6, 12} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWard(t, uint64(seed), machines)
			test(t, w, w.rand.IntN(machines))
		})
	}
}

func TestLeadsLeaveASlowMachineWithinSecondsAndComeBackWarily(t *testing.T) {
	for name, defect := range defects {
		t.Run(name, func(t *testing.T) {
			eachWard(t, func(t *testing.T, w *ward, victim int) {
				had := w.leadsOf(victim)
				w.hardware[victim] = defect.hardware
				w.run(3500 * time.Millisecond)
				require.Equal(t, defect.part, w.conditions[victim].Slow, w.conditions[victim].Why)
				w.run(2 * time.Second)
				require.Zero(t, w.leadsOf(victim))
				require.Equal(t, had, w.slowMoves)

				w.hardware[victim] = sound
				w.run(25 * time.Second)
				require.Zero(t, w.leadsOf(victim))
				for range 100 {
					before := w.leadsOf(victim)
					w.run(balance.Round)
					require.Contains(t, []int{0, 1}, w.leadsOf(victim)-before)
				}
				require.InDelta(t, had, w.leadsOf(victim), 1)
				require.Zero(t, w.conditions[victim].Verdict)
				require.Equal(t, had, w.slowMoves)
			})
		})
	}
}

func TestProbationGivesWayToAMachineWithNoRoom(t *testing.T) {
	w := newWard(t, 0, 3)
	w.hardware[2] = defects["late link"].hardware
	w.run(10 * time.Second)
	w.hardware[2] = sound
	w.run(10 * time.Second)
	require.Zero(t, w.leadsOf(2))

	w.standings[0] = balance.Unfit
	for i := range w.groups {
		w.groups[i].Leader = 1
	}
	w.run(3 * time.Second)
	require.True(t, w.conditions[2].Wary)
	require.True(t, w.conditions[1].HasRoom(), "it leads %d groups", w.leadsOf(1))
}

func TestNothingMovesWhenAllAreSlow(t *testing.T) {
	for name, defect := range defects {
		t.Run(name, func(t *testing.T) {
			eachWard(t, func(t *testing.T, w *ward, _ int) {
				for _, h := range []hardware{defect.hardware, sound} {
					for i, m := range w.rand.Perm(len(w.hardware)) {
						w.hardware[m] = h
						if i == 0 || i == len(w.hardware)-2 {
							w.run(balance.Round) // Not at quite the same time.
						}
					}
					w.run(time.Minute)
				}
				require.Zero(t, w.moves)
			})
		})
	}
}

func TestNothingMovesWhileTheNetworkIsFull(t *testing.T) {
	eachWard(t, func(t *testing.T, w *ward, victim int) {
		for m := range w.hardware {
			w.hardware[m].backlog = 50 * time.Millisecond
		}
		w.run(time.Second)
		w.hardware[victim].delay, w.moves = 100*time.Millisecond, 0
		for i, g := range w.groups {
			if g.Leader != victim && g.Membership.Has(victim) {
				w.groups[i].Leader = victim
			}
		}
		w.run(time.Minute)
		require.Zero(t, w.moves)

		for m := range w.hardware {
			w.hardware[m].backlog = 0
		}
		w.run(time.Minute)
		require.Equal(t, balance.Network, w.conditions[victim].Slow)
		require.NotZero(t, w.moves)
	})
}

func TestNoiseAndLoadMoveNothing(t *testing.T) {
	eachWard(t, func(t *testing.T, w *ward, _ int) {
		for range 60 {
			w.busy = w.rand.Float64()
			w.run(20 * time.Second)
		}
		require.Zero(t, w.moves)
	})
}

func TestAMachineThatIsOnlyOverloadedIsNotSlow(t *testing.T) {
	calm := balance.Vitals{Lateness: time.Millisecond, EventCost: 50 * time.Microsecond, Busy: 0.3, Flush: time.Millisecond, RoundTrip: 5 * time.Millisecond}
	hot := balance.Vitals{Lateness: 20 * time.Millisecond, EventCost: 60 * time.Microsecond, Busy: 0.9, Flush: 50 * time.Millisecond, RoundTrip: 45 * time.Millisecond}
	var judge balance.Judge
	for range 200 {
		require.Zero(t, judge.Observe(hot, []balance.Vitals{calm, calm}))
	}
}

// Whatever a machine does, and even if it is slow only when it leads, it is trusted ever more rarely.
func TestAFitfulMachineDoesNotFlap(t *testing.T) {
	for name, defect := range defects {
		t.Run(name, func(t *testing.T) {
			eachWard(t, func(t *testing.T, w *ward, victim int) {
				comebacks, led := 0, true
				for left := 30 * time.Minute; left > 0; {
					w.hardware[victim] = []hardware{sound, defect.hardware, defect.hardware}[w.rand.IntN(3)]
					for range 1 + w.rand.IntN(1<<w.rand.IntN(9)) {
						w.run(balance.Round)
						left -= balance.Round
						comebacks += oneIf(!led && w.leadsOf(victim) > 0)
						led = w.leadsOf(victim) > 0
					}
				}
				require.LessOrEqual(t, comebacks, 5, "30 s, doubled five times, is over half of the run")
			})
		})
	}
}

func TestAMachineOfHalfTheSpeedLeadsAboutHalfAsMuch(t *testing.T) {
	eachWard(t, func(t *testing.T, w *ward, victim int) {
		had := w.leadsOf(victim)
		w.busy, w.hardware[victim].speed = 0.2, 0.5
		w.run(45 * time.Second)
		others := float64(len(w.groups)-w.leadsOf(victim)) / float64(len(w.hardware)-1)
		require.InDelta(t, others/2, w.leadsOf(victim), 1.5)
		require.Empty(t, w.conditions[victim].Slow)

		moves := w.moves
		w.run(10 * time.Minute)
		require.Equal(t, moves, w.moves, "it stays so")

		w.hardware[victim] = sound
		w.run(2 * time.Minute)
		require.InDelta(t, had, w.leadsOf(victim), 1)
	})
}

func TestASlowerMachineWithTimeToSpareKeepsItsLeads(t *testing.T) {
	eachWard(t, func(t *testing.T, w *ward, victim int) {
		w.busy, w.hardware[victim].speed = 0.06, 0.3
		w.run(5 * time.Minute)
		require.Zero(t, w.moves)
	})
}

func TestOnlyOneMachineInFourIsRelieved(t *testing.T) {
	w := newWard(t, 0, 7)
	for _, m := range []int{1, 3, 5} {
		w.hardware[m] = defects["slow disk"].hardware
	}
	w.run(time.Minute)
	require.Equal(t, []int{0, 7, 7}, slices.Sorted(slices.Values([]int{w.leadsOf(1), w.leadsOf(3), w.leadsOf(5)})))
}

func TestAFarMachineKeepsItsLeadsIfTheOthersAreFull(t *testing.T) {
	w := newWard(t, 0, 3)
	w.busy, w.hardware[1] = 0.6, defects["late link"].hardware
	w.run(time.Minute)
	require.Equal(t, balance.Network, w.conditions[1].Slow)
	require.Zero(t, w.moves)
}

func TestAFarMachineGivesItsLeadsToBusyOnesWithIdleCores(t *testing.T) {
	w := newWard(t, 0, 3)
	w.busy, w.use, w.hardware[1] = 0.6, 0.7, defects["late link"].hardware
	w.run(7 * time.Second)
	require.Zero(t, w.leadsOf(1))
}

func TestASlowProcessorKeepsWhatTheOthersHaveNoRoomFor(t *testing.T) {
	w := newWard(t, 0, 3)
	w.busy, w.hardware[1] = 0.45, hardware{speed: 0.4, stall: 8 * time.Millisecond, flush: sound.flush}
	w.run(time.Minute)
	require.Equal(t, balance.CPU, w.conditions[1].Slow)
	require.InDelta(t, 6, w.leadsOf(1), 4)
}

func TestAMachineThatIsJustAtALimitStaysOut(t *testing.T) {
	eachWard(t, func(t *testing.T, w *ward, victim int) {
		w.hardware[victim].delay = 21 * time.Millisecond
		w.run(10 * time.Second)
		moves := w.moves
		w.hardware[victim].delay = 15 * time.Millisecond
		w.run(2 * time.Minute)
		require.Zero(t, w.leadsOf(victim))
		require.Equal(t, moves, w.moves)
	})
}

func TestASlowMachineDoesNotAdvise(t *testing.T) {
	standings := []balance.Standing{balance.Absent, balance.Ready, balance.Ready}
	slow := balance.Condition{Verdict: balance.Verdict{Slow: balance.CPU}}
	require.Equal(t, 2, balance.Adviser(standings, []balance.Condition{{}, slow, {}}))
	require.Equal(t, 1, balance.Adviser(standings, []balance.Condition{{}, slow, slow}))
}

// heirsOf counts the machines that follow a machine's leads.
func (c *cluster) heirsOf(machine int) int {
	members := map[int]bool{}
	for _, g := range c.groups {
		for _, voter := range g.Membership.Voters.List() {
			if g.Leader == machine && voter != machine {
				members[voter] = true
			}
		}
	}
	return len(members)
}

func TestAMachinesWorkHasFourHeirs(t *testing.T) {
	for machines := 4; machines <= 24; machines++ {
		founded, grown := newCluster(t, machines, 49), newCluster(t, 3, 49)
		grown.standings = founded.standings
		grown.settle()
		for m := range machines {
			require.Equal(t, min(machines-1, 4), founded.heirsOf(m), "machine %d of %d", m, machines)
			require.GreaterOrEqual(t, grown.heirsOf(m), 3, "machine %d of %d, grown from three", m, machines)
		}
	}
}

func TestAHubOfClosedTriosSpreadsItself(t *testing.T) {
	c := newCluster(t, 12, 48)
	for i := range c.groups {
		g, first := &c.groups[i], i%12/3*3
		g.Membership.Voters, g.Leader = core.VotersOf(first, first+1, first+2), i%12
	}
	c.settle()
	for m := range c.standings {
		require.GreaterOrEqual(t, c.heirsOf(m), 3, "machine %d", m)
	}
	require.Zero(t, c.spread(replicas))
	require.Zero(t, c.granted[core.MoveLead], "no peer has to reconnect")
	require.LessOrEqual(t, c.granted[core.MoveReplica], 2*len(c.standings))
}

func TestSmallBatchesEarnNoHandicap(t *testing.T) {
	loaded, light := balance.Vitals{EventCost: 50 * time.Microsecond, Busy: 0.4}, balance.Vitals{EventCost: 120 * time.Microsecond, Busy: 0.2}
	var judge balance.Judge
	for range 200 {
		require.Zero(t, judge.Observe(light, []balance.Vitals{loaded, loaded}))
	}
}

func TestLoadingGroupsDoesNotMakeAMachineSlow(t *testing.T) {
	others := []balance.Vitals{{Lateness: time.Millisecond, RoundTrip: time.Millisecond}}
	for loading, slow := range map[bool]balance.Part{true: "", false: balance.CPU} {
		var judge balance.Judge
		var verdict balance.Verdict
		for range 40 {
			verdict = judge.Observe(balance.Vitals{Lateness: 50 * time.Millisecond, Loading: loading}, others)
		}
		require.Equal(t, slow, verdict.Slow)
		require.Equal(t, verdict, judge.Observe(balance.Vitals{Loading: true}, others), "nor does it clear one")
	}
}
