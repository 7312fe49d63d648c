package replica_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

// placed waits until a machine sees nothing left to do, and requires that every group then has so many voters, well spread.
func (c *cluster) placed(m, voters int) {
	c.even(m)
	groups := c.hosts[m].Status()
	require.Zero(c.t, c.hosts[m].Placement().Judge(groups))
	for _, g := range groups {
		require.Equal(c.t, voters, g.Membership.Voters.Len())
	}
}

func TestARunningClusterIsGivenZonesAndSixReplicasAndOutlivesAZone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 4, smallLog)
	c.fill(0, 0, 20)
	c.allSettled()
	require.NoError(t, c.hosts[1].SetZones(t.Context(), map[int]string{0: "a", 1: "a", 2: "b", 3: "b", 4: "c", 5: "typo"}))
	require.NoError(t, c.hosts[2].SetZones(t.Context(), map[int]string{5: "c"}))
	c.placed(2, 3)
	_, err := c.hosts[2].AddMember(t.Context(), "new", "", "")
	require.ErrorContains(t, err, "zone: is required")

	require.NoError(t, c.hosts[3].SetReplicas(t.Context(), 6))
	c.fill(0, 20, 40)
	c.placed(3, 6)
	require.Equal(t, "c", c.hosts[3].Members()[5].Zone)
	require.ErrorContains(t, c.hosts[3].DrainMember(t.Context(), 0), "each group needs 6")

	for g := range c.groups {
		eventually(t, "peers try the leader's own zone last", func() bool {
			heirs, _ := c.hosts[3].Heirs(shard(g))
			return slices.Index(heirs, 2) == 4
		})
	}

	for m := range 3 {
		c.stop(m)
		c.wipe(m)
	}
	c.start(2)
	c.check(2, 40)
	for g := range c.groups {
		eventually(t, "peers try the lost zone last", func() bool {
			heirs, _ := c.hosts[3].Heirs(shard(g))
			return slices.Max(heirs[3:]) == 1
		})
	}
	c.start(0)
	c.start(1)
	c.placed(0, 6)

	require.NoError(t, c.hosts[0].SetReplicas(t.Context(), 3))
	c.placed(0, 3)
	require.NoError(t, c.hosts[0].DrainMember(t.Context(), 4))
	require.ErrorContains(t, c.hosts[0].DrainMember(t.Context(), 5), "add one in its zone first")
	c.placed(0, 3)
	c.check(0, 40)
}

func TestACountThatTheZonesCannotHoldIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, func(cfg *replica.Config) { cfg.Replicas, cfg.Zones = 4, []string{"a", "a", "b", "b"} })
	c.allSettled()
	require.ErrorContains(t, c.hosts[0].SetReplicas(t.Context(), 3), "one zone a majority")
}

func TestADrainEndsOrIsRefusedUnderACountThatTheZonesCannotHold(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, func(cfg *replica.Config) { cfg.Replicas, cfg.Zones = 4, []string{"a", "a", "b", "b", "b"} })
	c.even(0)
	for _, h := range c.hosts {
		require.NoError(t, h.ForceReplicas(3))
	}
	c.even(0)
	require.ErrorContains(t, c.hosts[0].DrainMember(t.Context(), 1), "add one in its zone first")
	require.NoError(t, c.hosts[0].DrainMember(t.Context(), 2))
	c.even(0)
}

func TestSixReplicasOutliveAZoneAndThenAMachine(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 2, func(cfg *replica.Config) { cfg.Replicas, cfg.Zones = 6, []string{"a", "a", "b", "b", "c", "c"} })
	c.placed(0, 6)
	c.stop(4)
	c.stop(5)
	c.fill(0, 0, 1)
	for m := range 4 {
		eventually(t, "each group has dropped one voter", func() bool {
			return !slices.ContainsFunc(c.hosts[m].Status(), func(g replica.GroupStatus) bool { return g.Membership.Moving() || g.Membership.Voters.Len() != 5 })
		})
	}
	c.stop(3)
	c.fill(0, 1, 2)
	c.wipe(3)
	c.start(3)
	c.settled(3)
	c.start(4)
	c.start(5)
	c.placed(0, 6)
	c.check(5, 2)
}

func TestAMachineCanBeAddedWhenAZoneWithMostOfThemIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, func(cfg *replica.Config) { cfg.Zones = []string{"a", "b", "c", "c", "c"} })
	c.placed(0, 3)
	for m := 2; m < 5; m++ {
		c.stop(m)
	}
	eventually(t, "it has missed them", func() bool { return c.hosts[0].Lead() < 0 })
	eventually(t, "the control group gives a number", func() bool {
		machine, err := c.hosts[0].AddMember(t.Context(), "new", "", "d")
		return err == nil && machine == 5
	})
}

func TestFourReplicasRestartWithoutAMachineThatStaysDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 4, func(cfg *replica.Config) { cfg.Replicas = 4 })
	c.fill(0, 0, 20)
	c.placed(0, 4)
	require.ErrorContains(t, c.hosts[0].SetReplicas(t.Context(), 5), "add some first")
	for m := range 4 {
		c.stop(m)
	}
	for m := 1; m < 4; m++ {
		c.start(m)
	}
	c.check(1, 20)
}
