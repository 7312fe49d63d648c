package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// addThreads makes Steps seem so dear that most are sent away. Some stay there for several ticks.
func (l *life) addThreads(cfg *core.Config) {
	cfg.Threads = 2
	if l.errandTime != 0 {
		cfg.Go = func(job func()) { l.after(l.errandTime, job) }
		return
	}
	cfg.Parallel = func(n int, task func(int)) time.Duration {
		for i := range n {
			task(i)
		}
		return time.Second
	}
	cfg.Go = func(job func()) {
		l.seen["errands"]++
		l.after(l.upTo(time.Duration([]int{5, 5, 20, 200}[l.rand.IntN(4)])*time.Millisecond), job)
	}
}

func TestStepsOnOtherThreadsLoseNothing(t *testing.T) {
	sweep(t, func(t *testing.T, seed uint64) *world {
		w := newWorld(t, seed, []int{3, 3, 3, 4, 1}[seed%5], 7)
		w.threaded = true
		w.endure()
		require.Positive(t, w.seen["errands"])
		return w
	})
}

// A Core that waits for a Step runs it at once in this world. So a load that ends early has held up the other groups.
func TestOtherGroupsGoOnWhileOneIsLoaded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 13)
	w.threaded, w.errandTime = true, 2*time.Second
	require.True(t, w.run(time.Minute, w.whole))
	w.run(10*time.Second, nil)

	before := w.machines[0].life.core.Status()
	moved := before[1]
	spared := before[1+slices.IndexFunc(before[1:], func(s core.Status) bool { return s.Leader != moved.Leader })]
	heir := w.machines[spared.Leader]
	c := heir.life.core
	loaded := c.Meter.LoadTime.Load()
	heir.life.Resume(core.Routine(func(c *core.Core) {
		c.Steer(core.Wish{Group: moved.ID, Epoch: moved.Membership.Epoch, Kind: core.MoveLead, From: moved.Leader, To: heir.number})
	}))
	require.True(t, w.run(time.Second, func() bool { return c.Status()[1].Role == core.Leader }))
	w.run(600*time.Millisecond, nil)
	choreDone := false
	heir.life.Resume(core.Chore(func(*core.Core) { choreDone = true }))
	w.run(time.Second, nil)

	require.True(t, w.run(100*time.Millisecond, w.call(heir, w.groups[spared.ID.Index], &write{1})))
	require.Equal(t, loaded, c.Meter.LoadTime.Load(), "the load is still under way")
	require.False(t, choreDone)
	require.True(t, w.run(time.Second, w.call(heir, w.groups[1], &write{1})))
	require.True(t, choreDone)
	w.run(3*time.Second, nil)
	require.Equal(t, moved.Term+1, c.Status()[1].Term, "its followers have waited for it")
}
