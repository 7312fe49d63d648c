package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// watchForStalls returns a flag that is raised when the host keeps this process waiting for longer than a heartbeat.
// Machines then miss each other, and are right to hold elections.
func watchForStalls(t *testing.T) *atomic.Bool {
	const every, stall = 10 * time.Millisecond, 100 * time.Millisecond
	stalled, ctx := new(atomic.Bool), t.Context()
	go func() {
		for last := time.Now(); ctx.Err() == nil; {
			time.Sleep(every)
			now := time.Now()
			if now.Sub(last) > stall {
				stalled.Store(true)
			}
			last = now
		}
	}()
	return stalled
}

// requireInACalmRun plays a scene whose outcome a stall can change. It fails at the first run that does not hold although the host was calm,
// and also if none holds. So a busy host hides no fault that shows every time.
func requireInACalmRun(t *testing.T, what string, scene func(t *testing.T) (held, stalled bool)) {
	t.Helper()
	const runs = 20
	for range runs {
		var held, stalled bool
		if !t.Run("run", func(t *testing.T) { held, stalled = scene(t) }) || held {
			return
		}
		require.True(t, stalled, "the host was calm, and it is not so that %s", what)
	}
	require.Failf(t, what, "it has held in none of %d runs", runs)
}
