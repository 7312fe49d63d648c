package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyGroupsKeepNoMoreLogForAnAbsentMachineThanAFew(t *testing.T) {
	const groups, retain = 64, 16 << 10
	w := newWorld(t, 1, 3, groups)
	w.retain = retain
	require.True(t, w.run(10*time.Second, w.whole))
	w.machines[2].crash()
	for range 8 {
		for _, tr := range w.groups {
			w.call(w.machines[0], tr, &write{retain / 8})
		}
		w.run(500*time.Millisecond, nil)
	}
	require.Equal(t, 8*groups, w.seen["answers"])
	kept := w.machines[0].life.core.LogBytes()
	require.Greater(t, kept, 4*retain)
	require.LessOrEqual(t, kept, 16*retain)

	w.machines[2].start()
	require.True(t, w.run(10*time.Second, func() bool { return w.whole() && w.level() }))
}
