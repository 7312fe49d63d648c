package replica_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainsAtOnceLeaveThreeMachines(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, nil)
	c.even(0)
	var (
		drainers sync.WaitGroup
		accepted atomic.Int32
	)
	for m, h := range c.hosts {
		drainers.Go(func() {
			if h.DrainMember(t.Context(), m) == nil {
				accepted.Add(1)
			}
		})
	}
	drainers.Wait()
	require.EqualValues(t, 1, accepted.Load())
}

func TestAMachineThatIsCutOffAcceptsNoDrain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, nil)
	c.even(0)
	c.cut.Store(&c.configs[3].Machines[3])
	eventually(t, "it has no leader", func() bool { return c.hosts[3].Status()[0].Reason != "" })
	for _, m := range []int{0, 3} {
		require.ErrorContains(t, c.hosts[3].DrainMember(t.Context(), m), "control group's leader")
		require.False(t, c.hosts[3].Members()[m].Drained)
	}
}

func TestADeadMachineIsDrainedThoughTheLeaderCanCommitNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, nil)
	c.even(0)
	voters := c.settled(0)[0].Membership.Voters.List()
	leader := c.settled(0)[0].Leader
	dead := slices.DeleteFunc(voters[:], func(m int) bool { return m == leader })
	for _, m := range dead {
		c.stop(m)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, c.hosts[leader].DrainMember(ctx, dead[0]))
}

// The other side could be draining this one's machines, with no word from the control group.
func TestTheSmallerSideOfASplitAcceptsNoDrain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1, nil)
	c.even(0)
	for m := 2; m < 5; m++ {
		c.stop(m)
		eventually(t, "it is missed", func() bool {
			_, detour := c.hosts[0].Detour(m)
			return !c.hosts[0].Linked(m) && !detour
		})
	}
	c.fill(0, 0, 1)
	require.ErrorContains(t, c.hosts[0].DrainMember(t.Context(), 4), "most")
}

func TestAnInterruptedAdditionIsRepeatedOnlyWithBothItsAddresses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.even(0)
	require.NoError(t, c.hosts[0].ClaimAndDie(t.Context(), "mesh", "a typo"))
	_, err := c.hosts[1].AddMember(t.Context(), "mesh", "peer", "")
	require.ErrorContains(t, err, "machine 3 is listed at mesh and a typo")
	machine, err := c.hosts[1].AddMember(t.Context(), "mesh", "a typo", "")
	require.NoError(t, err)
	require.Equal(t, 3, machine)
}
