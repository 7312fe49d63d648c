package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAnOverrideCountsAnIdleGroupAsStale(t *testing.T) {
	const idle, busy = 0, 1
	w := withMarks(t, running(t, 1, 2))
	w.put(0)
	w.run(10*time.Second, nil)
	for _, m := range w.machines {
		m.backup = m.copyDisk()
	}
	require.True(t, w.run(5*time.Second, w.call(w.machines[0], w.groups[busy], &write{1})))
	w.run(time.Second, nil)
	w.groups[busy].longest = 0 // the world's own checks still hold the idle group to all of its records
	clear(w.groups[busy].history)
	for _, m := range w.machines[:2] {
		m.restartOn(m.backup)
	}
	require.Nil(t, w.readHead(2))
	require.True(t, w.machines[0].life.core.Override(w.groups[idle].id))
	require.GreaterOrEqual(t, w.readHead(2).Length, w.groups[idle].longest)
	openbugs.Expect(t, "stale-4", w.groups[idle].rollbacks == 0, "a group that has lost nothing goes on as before")
}
