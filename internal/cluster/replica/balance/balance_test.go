package balance_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
)

// cluster grants every wish at once.
type cluster struct {
	t         *testing.T
	standings []balance.Standing
	groups    []core.Status
	granted   map[core.WishKind]int
	// perShard peers follow each shard's lead, as far as its machine has room for them.
	perShard, room int
}

func (c *cluster) crowds() []balance.Condition {
	crowds := make([]balance.Condition, len(c.standings))
	for _, g := range c.groups[1:] {
		crowds[g.Leader].Open = min(crowds[g.Leader].Open+c.perShard, c.room)
	}
	for i, standing := range c.standings {
		if standing == balance.Ready {
			crowds[i].Most = c.room
		}
	}
	return crowds
}

func newCluster(t *testing.T, machines, groups int) *cluster {
	c := &cluster{t: t, standings: slices.Repeat([]balance.Standing{balance.Ready}, machines)}
	for g := range groups {
		id := core.GroupID{Index: group.Index(g)}
		membership := core.FirstMembership(id, machines)
		home := core.Home(membership, id, machines)
		c.groups = append(c.groups, core.Status{ID: id, Membership: membership, Home: home, Leader: home})
	}
	return c
}

func (c *cluster) settle() {
	c.granted = map[core.WishKind]int{}
	for round := 0; ; round++ {
		wishes := new(balance.Placement).Plan(c.standings, c.groups, c.crowds()...)
		if len(wishes) == 0 {
			return
		}
		require.Less(c.t, round, 500, "the plan never ends")
		for _, w := range wishes {
			g := &c.groups[w.Group.Index]
			require.Equal(c.t, balance.Ready, c.standings[w.To])
			require.Equal(c.t, w.Kind == core.MoveLead, g.Membership.Has(w.To))
			if w.Kind == core.MoveReplica {
				g.Membership.Voters = g.Membership.Voters.Replace(w.From, w.To)
			}
			if g.Leader == w.From {
				g.Leader = w.To
			}
			c.granted[w.Kind]++
		}
	}
}

// spread is the difference between the ready machines with the most and the least of something.
func (c *cluster) spread(amount func(g core.Status, machine int) int) int {
	var sums []int
	for machine, standing := range c.standings {
		sum := 0
		for _, g := range c.groups {
			sum += amount(g, machine)
		}
		if standing == balance.Ready {
			sums = append(sums, sum)
		} else {
			require.Zero(c.t, sum, "machine %d", machine)
		}
	}
	return slices.Max(sums) - slices.Min(sums)
}

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func replicas(g core.Status, machine int) int { return oneIf(g.Membership.Has(machine)) }
func leads(g core.Status, machine int) int    { return oneIf(g.Leader == machine) }
func load(g core.Status, machine int) int     { return leads(g, machine) * g.Load }

func TestANewClusterIsLeftAlone(t *testing.T) {
	for _, machines := range []int{3, 4, 6, 12, 24} {
		c := newCluster(t, machines, 49)
		require.Empty(t, new(balance.Placement).Plan(c.standings, c.groups), "%d machines", machines)
	}
}

func TestCountsAreNotEvenedOutDuringAFailover(t *testing.T) {
	c := newCluster(t, 4, 49)
	for i := range c.groups {
		if g := &c.groups[i]; g.Leader == 3 {
			g.Leader = slices.Min(g.Membership.Voters.List())
		}
	}
	c.standings[3] = balance.Absent
	conditions := c.crowds()
	require.NotEmpty(t, new(balance.Placement).Plan(c.standings, c.groups, conditions...))
	conditions[3].Shaken = true
	require.Empty(t, new(balance.Placement).Plan(c.standings, c.groups, conditions...))

	for i := range c.groups {
		c.groups[i].Load = oneIf(c.groups[i].Leader == 0) << 20
	}
	require.NotEmpty(t, new(balance.Placement).Plan(c.standings, c.groups, conditions...), "a hot machine is still relieved")
}

func TestGrowingTo24AndBackMovesLittleAndStaysEven(t *testing.T) {
	const groups = 97
	c := newCluster(t, 3, groups)
	check := func(machines int) {
		c.settle()
		require.LessOrEqual(t, c.spread(replicas), 1, "%d machines", machines)
		require.LessOrEqual(t, c.spread(leads), 2, "%d machines", machines)
		require.LessOrEqual(t, c.granted[core.MoveReplica], 3*groups/machines+3, "%d machines", machines)
	}
	for len(c.standings) < 24 {
		c.standings = append(c.standings, balance.Ready)
		check(len(c.standings))
	}
	for machine := range 21 {
		c.standings[machine] = balance.Leaving
		check(23 - machine)
	}
}

func TestAMachineThatReturnsGetsItsLeadsBack(t *testing.T) {
	c := newCluster(t, 3, 49)
	for i := range c.groups {
		c.groups[i].Leader = max(c.groups[i].Leader, 1)
	}
	c.standings[0] = balance.Absent
	c.settle()
	require.Zero(t, c.granted[core.MoveReplica])
	c.standings[0] = balance.Ready
	c.settle()
	require.Equal(t, 1, c.spread(leads))
	require.Equal(t, 1, c.groups[group.Control].Leader)
}

func TestABusyShardGetsItsMachineToItself(t *testing.T) {
	c := newCluster(t, 3, 49)
	for i := range c.groups {
		c.groups[i].Load = 200 << 10
	}
	busy := &c.groups[4]
	busy.Load = 20 << 20
	c.settle()
	require.Equal(t, 1, busy.Leader)
	require.Equal(t, 1, len(slices.DeleteFunc(slices.Clone(c.groups), func(g core.Status) bool { return g.Leader != 1 || g.Load == 0 })))
}

func TestReliefOfAHotMachineFillsNoOther(t *testing.T) {
	c := newCluster(t, 3, 49)
	c.perShard, c.room = 1000, 18_976
	for i := range c.groups {
		c.groups[i].Load = 200 << 10
	}
	c.groups[4].Load = 20 << 20
	c.settle()
	require.Equal(t, 12_000, c.crowds()[1].Open)
	require.False(t, slices.ContainsFunc(c.crowds(), balance.Condition.Full), "%v", c.crowds())
}

func TestAFullMachineIsRelievedOnlyByOneWithRoom(t *testing.T) {
	c := newCluster(t, 3, 49)
	c.perShard, c.room = 1000, 18_976
	for i := range c.groups {
		c.groups[i].Leader, c.groups[i].Load = 1+i%2, 2<<20*oneIf(i < 2)
	}
	c.standings[0] = balance.Absent
	c.settle()
	require.Empty(t, c.granted, "both that are left are full")

	c.standings[0] = balance.Ready
	c.settle()
	require.False(t, slices.ContainsFunc(c.crowds(), balance.Condition.Full), "%v", c.crowds())
}

func TestAMachineWithALowerLimitLeadsLess(t *testing.T) {
	c := newCluster(t, 3, 10)
	full, roomy := balance.Condition{Crowd: balance.Crowd{Open: 768, Most: 768}}, balance.Condition{Crowd: balance.Crowd{Open: 900, Most: 9000}}
	wishes := new(balance.Placement).Plan(c.standings, c.groups, full, roomy, roomy)
	require.Len(t, wishes, 1)
	require.Equal(t, core.MoveLead, wishes[0].Kind)
	require.Zero(t, wishes[0].From)
}

func TestBusyShardsAreKeptApart(t *testing.T) {
	c := newCluster(t, 3, 49)
	for _, i := range []int{1, 4, 7} {
		c.groups[i].Load = 20 << 20
	}
	c.settle()
	require.Zero(t, c.spread(load))
}

func TestNoiseInTheLoadMovesNothing(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 3+r.IntN(22), 49)
		usual := make([]int, len(c.groups))
		for i := range usual {
			usual[i] = r.IntN(1 << (16 + r.IntN(10)))
		}
		var late int
		for round := range 40 {
			for i := range usual {
				c.groups[i].Load = usual[i] + r.IntN(usual[i]/20+1)
			}
			if c.settle(); round >= 30 {
				late += c.granted[core.MoveLead]
			}
		}
		require.LessOrEqual(t, late, 3, "seed %d", seed)
	}
}

func TestAMoveToADeadMachineIsCalledOff(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.standings = append(c.standings, balance.Absent)
	c.groups[0].Membership.In, c.groups[0].Membership.Out = 3, 2
	require.Equal(t, []core.Wish{{Kind: core.CancelMove, From: 2, To: 3}}, new(balance.Placement).Plan(c.standings, c.groups))
}

func TestAMachineGetsItsLeadsBackOneAtATime(t *testing.T) {
	c := newCluster(t, 3, 49)
	for i := range c.groups {
		c.groups[i].Leader = 1 + i%2
	}
	conditions := c.crowds()
	require.Len(t, new(balance.Placement).Plan(c.standings, c.groups, conditions...), 1)
	conditions[0].Loading = true
	require.Empty(t, new(balance.Placement).Plan(c.standings, c.groups, conditions...))
	conditions[0].Loading, c.groups[7].Behind = false, []int{0}
	require.Empty(t, new(balance.Placement).Plan(c.standings, c.groups, conditions...), "it is still copying a group")
}
