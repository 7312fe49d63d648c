package balance_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// afterAPowerCut is the hub of million.toml once machine 2 is gone.
func afterAPowerCut(t *testing.T) *cluster {
	c := newCluster(t, 5, 49)
	c.perShard, c.room, c.standings[2] = 1060, 17_848, balance.Lost
	for i := range c.groups {
		if g := &c.groups[i]; g.Leader == 2 {
			heirs := g.Membership.Voters.Replace(2, core.Nobody).List()
			g.Leader = heirs[i/5%2]
		}
	}
	c.settle()
	return c
}

// play grants handovers until there are no more, with machine 0 in some condition, and counts them.
func (c *cluster) play(adjust func(first *balance.Condition)) (handovers int) {
	for {
		conditions := c.crowds()
		adjust(&conditions[0])
		wishes := new(balance.Placement).Plan(c.standings, c.groups, conditions...)
		wishes = slices.DeleteFunc(wishes, func(w core.Wish) bool { return w.Kind != core.MoveLead })
		if len(wishes) == 0 {
			return handovers
		}
		for _, w := range wishes {
			c.groups[w.Group.Index].Leader = w.To
		}
		handovers += len(wishes)
		require.Less(c.t, handovers, len(c.groups), "leads go to and fro")
	}
}

func slowWith(wait time.Duration) func(*balance.Condition) {
	return func(c *balance.Condition) { c.Slow, c.Handicap, c.Wait = balance.CPU, 100, wait }
}

func (c *cluster) fullest() int {
	return slices.MaxFunc(c.crowds(), func(a, b balance.Condition) int { return a.Open - b.Open }).Open
}

func TestASlowMachineLeavesTheSurvivorsOfAFailureRoomForPeers(t *testing.T) {
	c := afterAPowerCut(t)
	require.Positive(t, c.play(slowWith(75*time.Millisecond)))
	require.Less(t, c.fullest(), c.room*8/10)

	require.Positive(t, c.play(slowWith(time.Second)), "one that cannot serve its peers gives up all that fit")
	require.Greater(t, c.fullest(), c.room*9/10)
	require.False(t, slices.ContainsFunc(c.crowds(), balance.Condition.Full))
}

func TestAFullMachineGivesLeadsToASlowOneIfNoOtherHasRoom(t *testing.T) {
	c := afterAPowerCut(t)
	c.play(slowWith(time.Second))
	c.perShard = 1250 // Phones stay for longer.
	require.Zero(t, c.play(slowWith(time.Second)))
	require.True(t, slices.ContainsFunc(c.crowds(), balance.Condition.Full))

	require.Positive(t, c.play(slowWith(10*time.Millisecond)))
	require.False(t, slices.ContainsFunc(c.crowds(), balance.Condition.Full), "%v", c.crowds())
}

func TestLeadsDoNotGoToAndFroBetweenMachinesThatAreAboutFull(t *testing.T) {
	for perShard := 1300; perShard < 1800; perShard += 10 {
		c := afterAPowerCut(t)
		c.perShard = perShard
		c.play(func(*balance.Condition) {})
	}
}

func TestAMachineThatIsStillCopyingTakesLeadsFromOneThatIsNearlyFull(t *testing.T) {
	c := afterAPowerCut(t)
	c.standings[2], c.groups[2].Behind = balance.Ready, []int{2}
	require.Zero(t, c.play(func(*balance.Condition) {}))
	c.perShard = 1300
	require.Positive(t, c.play(func(*balance.Condition) {}))
	require.Less(t, c.fullest(), c.room*9/10)
	require.NotEqual(t, 2, c.groups[2].Leader)
}
