package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// addThreads makes Steps seem so dear that most are sent away. Some stay there for several ticks.
func (l *life) addThreads(cfg *core.Config) {
	cfg.Threads = 2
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
