package balance_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
)

func (c *cluster) strays() (n int) {
	for _, g := range c.groups {
		n += oneIf(g.Leader != g.Home)
	}
	return n
}

func TestTheControlGroupsMachineGetsItsShardsBack(t *testing.T) {
	c := newCluster(t, 3, 49)
	for i := range c.groups {
		c.groups[i].Load = 50 << 10
	}
	c.groups[group.Control].Load = 2 << 20 // as when channels are opened in bulk
	c.settle()
	require.Positive(t, c.strays())
	c.groups[group.Control].Load = 0
	c.settle()
	require.Zero(t, c.strays())
}

func TestStrayLeadsGoHomeWithFewHandovers(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 3+r.IntN(4), 49)
		for i := range c.groups[1:] {
			g := &c.groups[i+1]
			g.Load = 300<<10 + r.IntN(100<<10)
			if r.IntN(6) == 0 {
				g.Leader = g.Membership.Voters.List()[r.IntN(core.MinReplicas)]
			}
		}
		strays := c.strays()
		c.settle()
		require.Zero(t, c.strays(), "seed %d", seed)
		require.LessOrEqual(t, c.granted[core.MoveLead], strays*3/2, "seed %d", seed)
	}
}

func TestLeadsAreNotSwappedHomeBetweenBusyMachinesOrInAFailover(t *testing.T) {
	c := newCluster(t, 3, 49)
	c.groups[1].Leader, c.groups[2].Leader = 2, 1
	plan := func(all balance.Condition) []core.Wish {
		return new(balance.Placement).Plan(c.standings, c.groups, all, all, all)
	}
	require.Len(t, plan(balance.Condition{}), 1)
	require.Empty(t, plan(balance.Condition{Busy: 0.7, Use: 0.95}))
	require.Empty(t, plan(balance.Condition{Shaken: true}))
	require.Empty(t, plan(balance.Condition{Congested: true}))
}

func TestAnHeirNeedsRoomForTheShardsOwnSize(t *testing.T) {
	c := newCluster(t, 3, 7)
	for i, slots := range []int{0, 100, 100, 500, 100, 100, 100} {
		c.groups[i].Slots = slots
	}
	c.groups[6].Load = 1 // The lightest would otherwise go.
	crowd := func(open, most int) balance.Condition {
		return balance.Condition{Crowd: balance.Crowd{Open: open, Most: most}}
	}
	wishes := new(balance.Placement).Plan(c.standings, c.groups, crowd(600, 600), crowd(200, 600), crowd(200, 600))
	require.Len(t, wishes, 1)
	require.EqualValues(t, 6, wishes[0].Group.Index)
}

func TestAnHeirKeepsRoomForPeersThatHaveJustDroppedOut(t *testing.T) {
	c := newCluster(t, 3, 49)
	for i := range c.groups {
		c.groups[i].Load = oneIf(c.groups[i].Leader == 0) << 20
	}
	var turnout balance.Turnout
	plan := func(open int) []core.Wish {
		all := make([]balance.Condition, 3)
		for i := range all {
			all[i].Crowd = balance.Crowd{Open: open, Most: 1033}
		}
		all[0].Awaited = turnout.Observe(all)
		return new(balance.Placement).Plan(c.standings, c.groups, all...)
	}
	require.Empty(t, plan(1000))
	for range 120 {
		require.Empty(t, plan(300))
	}
	for range 120 {
		plan(300)
	}
	require.NotEmpty(t, plan(300), "they have left for good")
}
