package replica_test

import (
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
