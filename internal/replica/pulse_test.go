package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMachineThatLosesBothHeirsAtOnceIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.allSettled()
	cutOff := func(machine int) bool {
		heirs, is := c.hosts[machine].Heirs(shard(0))
		return len(heirs) == 2 && is
	}
	eventually(t, "it knows its heirs", func() bool {
		heirs, _ := c.hosts[0].Heirs(shard(0))
		return len(heirs) == 2
	})
	c.cut.Store(&c.configs[0].Machines[0])
	eventually(t, "it notices", func() bool { return cutOff(0) })
	eventually(t, "the others suspect it", func() bool { return c.hosts[1].Suspect(0) })
	require.False(t, cutOff(1))

	c.cut.Store(nil)
	eventually(t, "it is heard again", func() bool { return !cutOff(0) && !c.hosts[1].Suspect(0) })
}
