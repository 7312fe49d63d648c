package replica_test

import (
	"slices"
	"sync/atomic"
	"testing"
)

// listener is a Door that is told of each change at once.
type listener struct {
	relocations
	relist func()
}

func (l *listener) Relist() { l.relist() }

func TestOnlyAMachineThatLosesBothHeirsAtOnceIsCutOff(t *testing.T) {
	t.Parallel()
	requireInACalmRun(t, "it notices, and the others do not", cutOneOff)
}

func cutOneOff(t *testing.T) (alone, hostStalled bool) {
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
	c.hosts[0].Attach(&listener{relist: func() { noticed.CompareAndSwap(false, c.cut.Load() != nil && cutOff(0)) }})
	// A stall can silence one heir long before the other, or both heirs of another machine.
	stalled := watchForStalls(t)
	c.cut.Store(&c.configs[0].Machines[0])
	eventually(t, "it notices, or gives up the links", func() bool { return noticed.Load() || !c.hosts[0].Linked(1) && !c.hosts[0].Linked(2) })
	eventually(t, "the others suspect it", func() bool { return c.hosts[1].Suspect(0) })
	alone = noticed.Load() && !cutOff(1)

	c.cut.Store(nil)
	eventually(t, "it is heard again", func() bool { return !cutOff(0) && !c.hosts[1].Suspect(0) })
	return alone, stalled.Load()
}
