package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWorkRestsLessAsItBecomesUrgent(t *testing.T) {
	const ms = time.Millisecond
	require.Equal(t, 22*ms, restAfter(2*ms, -1))
	require.Equal(t, 11*ms, restAfter(2*ms, 0.5))
	require.Zero(t, restAfter(2*ms, 1.5))
	require.Equal(t, 110*ms, restAfter(time.Minute, 0), "a slow disk is not work")
}

func TestACompactionIsAsUrgentAsItsBacklog(t *testing.T) {
	db := open(t, vfs.NewMem())
	require.EqualValues(t, 1, db.newPacer(true).urgency(), "nobody asked for pacing")
	db.Pace(func() float64 { return 0.25 })
	db.sublevels.Store(10)
	require.Equal(t, []float64{0.5, 0.25}, []float64{db.newPacer(true).urgency(), db.newPacer(false).urgency()})
}

func TestAPacedCheckpointIsWhole(t *testing.T) {
	db := open(t, vfs.NewMem())
	var pauses atomic.Int32
	db.Pace(func() float64 {
		pauses.Add(1)
		return 0.95
	})
	g, _ := db.Group(1)
	const keys = 50_000
	for i := range keys {
		require.NoError(t, g.Apply(record(fmt.Sprint("key", i), "value")))
	}
	checkpoint(t, g, "mark")
	require.Positive(t, pauses.Load())
	g, _ = db.Group(1)
	stored := len(scan(NewDraft(g), "key", "")) / 2
	require.Equal(t, keys, stored)
}
