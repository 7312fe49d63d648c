package replica_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// listener is a Door that is told of each change at once.
type listener struct {
	relocations
	relist func()
}

func (l *listener) Relist() { l.relist() }

func TestOnlyAMachineThatLosesBothHeirsAtOnceIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.allSettled()
	hosts := slices.Clone(c.hosts)
	cutOff := func(machine int) bool {
		heirs, is := hosts[machine].Heirs(shard(0))
		return len(heirs) == 2 && is
	}
	eventually(t, "it knows its heirs", func() bool {
		heirs, _ := c.hosts[0].Heirs(shard(0))
		return len(heirs) == 2
	})
	// On a busy host that lasts a single beat, which a poll could miss and the Door cannot.
	var noticed atomic.Bool
	c.cut.Store(&c.configs[0].Machines[0])
	c.hosts[0].Attach(&listener{relist: func() { noticed.CompareAndSwap(false, cutOff(0)) }})
	eventually(t, "it notices", noticed.Load)
	eventually(t, "the others suspect it", func() bool { return c.hosts[1].Suspect(0) })
	require.False(t, cutOff(1))

	c.cut.Store(nil)
	eventually(t, "it is heard again", func() bool { return !cutOff(0) && !c.hosts[1].Suspect(0) })
}
