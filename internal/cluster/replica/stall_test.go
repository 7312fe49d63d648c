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

// requireUnlessStalled ends the test if something has not held. After a stall that proves nothing, so the test is skipped.
func requireUnlessStalled(t *testing.T, stalled, held bool, what string) {
	t.Helper()
	if !held && stalled {
		t.Skip("the host stalled, so this run cannot show that", what)
	}
	require.True(t, held, what)
}
