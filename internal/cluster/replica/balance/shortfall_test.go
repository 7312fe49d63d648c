package balance_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
)

// rush is a cluster whose machines queue the work that they cannot do. A handover takes a second, and costs its heir some work.
type rush struct {
	*cluster
	rand   *rand.Rand
	judges []balance.Judge
	vitals []balance.Vitals
	// load is what an even share asks of a sound machine. cpu is the part of its cores that each gets, and speed what it makes of them.
	load       float64
	cpu, speed []float64
	// backlog is in seconds of work, and worst the most that any machine has had.
	backlog []float64
	worst   float64
	// serving is the machine that does each group's work, which follows its leader late.
	serving [2][]int
	moves   int
}

func newRush(t *testing.T, seed uint64, machines int, load float64) *rush {
	r := &rush{
		cluster: newCluster(t, machines, 49), rand: rand.New(rand.NewPCG(seed, 2)), load: load,
		judges: make([]balance.Judge, machines), vitals: make([]balance.Vitals, machines), backlog: make([]float64, machines),
		cpu: slices.Repeat([]float64{1}, machines), speed: slices.Repeat([]float64{1}, machines),
	}
	for i := range r.groups[1:] {
		r.groups[i+1].Load = 400_000 + r.rand.IntN(80_000)
	}
	r.serving = [2][]int{r.leaders(), r.leaders()}
	r.run(5 * time.Second)
	return r
}

func (r *rush) leaders() (all []int) {
	for _, g := range r.groups[1:] {
		all = append(all, g.Leader)
	}
	return all
}

func (r *rush) measure(machine int, before []int) balance.Vitals {
	const following, handover = 0.15, 0.05
	var shards, arrived float64
	for i, leader := range r.serving[0] {
		shards += float64(oneIf(leader == machine))
		arrived += float64(oneIf(leader == machine && before[i] != machine))
	}
	work := r.load * (following + (1-following)*shards*float64(len(r.judges))/48) * (0.95 + 0.1*r.rand.Float64()) / r.speed[machine]
	r.backlog[machine] = max(r.backlog[machine]+(work-r.cpu[machine])*balance.Round.Seconds()+handover*arrived, 0)
	r.worst = max(r.worst, r.backlog[machine])
	full := min(work/r.cpu[machine], 1)
	wait := 0.003/(1.05-full) + r.backlog[machine]/6 // Batches grow with the load.
	return balance.Vitals{
		Wait: time.Duration(wait * float64(time.Second)), Use: r.cpu[machine] * math.Sqrt(full), Loading: arrived > 0,
		Busy: 0.6 * full, EventCost: time.Duration(float64(time.Millisecond) / max(shards, 1) / r.cpu[machine] / r.speed[machine]),
		Lateness: time.Millisecond + time.Duration((1-r.cpu[machine])*float64(20*time.Millisecond)),
	}
}

func (r *rush) run(d time.Duration) {
	for range d / balance.Round {
		told, before := slices.Clone(r.vitals), r.serving[0]
		r.serving = [2][]int{r.serving[1], r.leaders()}
		conditions := make([]balance.Condition, len(r.judges))
		for m := range r.judges {
			v := r.measure(m, before)
			verdict := r.judges[m].Observe(v, slices.Delete(slices.Clone(told), m, m+1))
			r.vitals[m], conditions[m] = v, balance.Condition{Verdict: verdict, Busy: v.Busy, Use: v.Use, Wait: v.Wait, Loading: v.Loading}
		}
		for _, wish := range new(balance.Placement).Plan(r.standings, r.groups, conditions...) {
			r.groups[wish.Group.Index].Leader = wish.To
			r.moves++
		}
	}
}

func eachRush(t *testing.T, load float64, test func(t *testing.T, r *rush, victim int)) {
	for seed, machines := range []int{3, 3, 3, 3, 4, 6} {
		r := newRush(t, uint64(seed), machines, load)
		test(t, r, r.rand.IntN(machines))
	}
}

func TestWorkLeavesAMachineThatIsDeniedItsCoresAndComesBackAfterTheRush(t *testing.T) {
	eachRush(t, 0.8, func(t *testing.T, r *rush, victim int) {
		r.cpu[victim] = 0.7
		r.run(30 * time.Second)
		require.Less(t, r.worst, 0.6)
		require.Less(t, r.backlog[victim], 0.1)
		require.LessOrEqual(t, r.moves, 5)
		r.load = 0.3
		r.run(20 * time.Second)
		require.Zero(t, r.strays())
	})
}

func TestAStarvedMachineStillGivesUpAllItsLeads(t *testing.T) {
	eachRush(t, 0.3, func(t *testing.T, r *rush, victim int) {
		r.cpu[victim] = 0.1
		r.run(6 * time.Second)
		require.Zero(t, r.strays()-r.homeOf(victim), "its leads and no others have moved")
	})
}

func (r *rush) homeOf(machine int) (groups int) {
	for _, g := range r.groups {
		groups += oneIf(g.Home == machine)
	}
	return groups
}

func TestWorkComesBackWhileTheRushLasts(t *testing.T) {
	eachRush(t, 0.8, func(t *testing.T, r *rush, victim int) {
		r.cpu[victim] = 0.7
		r.run(20 * time.Second)
		require.Positive(t, r.strays())
		for range 9 { // Collections go on.
			r.cpu[victim] = 0.01
			r.run(balance.Round)
			r.cpu[victim] = 1
			r.run(5 * time.Second)
		}
		require.Zero(t, r.strays())
	})
}

func TestWorkLeavesASlowerMachineWithAQueue(t *testing.T) {
	eachRush(t, 0.8, func(t *testing.T, r *rush, victim int) {
		r.speed[victim] = 0.75
		r.run(40 * time.Second)
		require.Less(t, r.worst, 1.0)
		require.Less(t, r.backlog[victim], 0.2)
	})
}

func TestAMachineThatStaysShortIsTriedEverMoreRarely(t *testing.T) {
	eachRush(t, 0.8, func(t *testing.T, r *rush, victim int) {
		r.cpu[victim] = 0.7
		r.run(15 * time.Minute)
		require.LessOrEqual(t, r.moves, 24)
		moves := r.moves
		r.run(15 * time.Minute)
		require.LessOrEqual(t, r.moves-moves, 10)
		require.Less(t, r.worst, 0.6)
	})
}

func TestNoLeadMovesWhenAllAreEquallyFull(t *testing.T) {
	for _, load := range []float64{0.9, 0.97, 1, 1.05, 2} {
		eachRush(t, load, func(t *testing.T, r *rush, _ int) {
			r.run(2 * time.Minute)
			require.Zero(t, r.moves, "at %v", load)
		})
	}
}

func TestNoLeadMovesForABurst(t *testing.T) {
	eachRush(t, 0.8, func(t *testing.T, r *rush, _ int) {
		for range 60 {
			victim := r.rand.IntN(len(r.cpu))
			r.cpu[victim] = 0.01
			r.run(balance.Round)
			r.cpu[victim] = 1
			r.run(8 * time.Second)
		}
		require.Zero(t, r.moves)
	})
}

func TestNoLeadGoesToAMachineThatHasAQueueItself(t *testing.T) {
	c := newCluster(t, 3, 49)
	short := balance.Condition{Verdict: balance.Verdict{Handicap: 30}, Wait: 150 * time.Millisecond}
	wishes := new(balance.Placement).Plan(c.standings, c.groups, short, balance.Condition{Wait: 100 * time.Millisecond}, balance.Condition{})
	require.NotEmpty(t, wishes)
	for _, w := range wishes {
		require.Equal(t, 2, w.To)
	}
}
