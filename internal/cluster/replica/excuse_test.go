package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// longerThanAnElection is over twice the longest that a follower waits for a silent leader.
const longerThanAnElection = 3 * time.Second

// laggard is a group whose next Step can be held up.
type laggard struct {
	*cluster
	starts atomic.Int32
	delay  atomic.Pointer[func()]
}

type laggingApp struct {
	dictionary
	of *laggard
}

func (a laggingApp) Step(events []any) time.Time {
	if delay := a.of.delay.Swap(nil); delay != nil {
		(*delay)()
	}
	return a.dictionary.Step(events)
}

func newLaggard(t *testing.T) *laggard {
	l := &laggard{cluster: newCluster(t, 3, 0, nil)}
	l.groups = 1
	for _, h := range l.hosts {
		h.Add(shard(0), func(env group.Env) group.App {
			l.starts.Add(1)
			return laggingApp{dictionary{env}, l}
		})
	}
	l.fill(0, 0, 1)
	l.allSettled()
	return l
}

func TestALongStepCostsNoElection(t *testing.T) {
	t.Parallel()
	requireInACalmRun(t, "the leader stays", func(t *testing.T) (bool, bool) {
		l := newLaggard(t)
		stalled, before := watchForStalls(t), l.starts.Load()
		l.delay.Store(new(func() { time.Sleep(longerThanAnElection) }))
		l.fill(0, 1, 2)
		return l.starts.Load() == before, stalled.Load()
	})
}

func TestAHungWorkerLosesItsLead(t *testing.T) {
	t.Parallel()
	l := newLaggard(t)
	follower := (l.settled(0)[0].Leader + 1) % len(l.hosts)
	l.delay.Store(new(func() { <-t.Context().Done() }))
	l.fill(follower, 1, 2)
	l.check(follower, 2)
}
