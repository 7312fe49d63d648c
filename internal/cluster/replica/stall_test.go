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

// holdsOnSteadyHost fails if the scene goes wrong while the host runs steadily. If it goes wrong during a stall, it is played again.
func holdsOnSteadyHost(t *testing.T, what string, scene func() (held bool)) {
	t.Helper()
	stalled, deadline := watchForStalls(t), time.Now().Add(5*patience)
	for !scene() {
		require.True(t, stalled.Swap(false) && time.Now().Before(deadline), what)
	}
}
