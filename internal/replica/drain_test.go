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
	voters := c.settled(0)[0].Membership.Voters
	leader := c.settled(0)[0].Leader
	dead := slices.DeleteFunc(voters[:], func(m int) bool { return m == leader })
	for _, m := range dead {
		c.stop(m)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, c.hosts[leader].DrainMember(ctx, dead[0]))
}
