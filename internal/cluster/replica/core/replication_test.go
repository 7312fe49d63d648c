package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAppIsToldWhenEvenASidelinedReplicaHasItsRecord(t *testing.T) {
	w := running(t, 1, 1)
	g := w.groups[0]
	w.isolate(2)
	w.put(0)
	record := g.nextRecord
	w.sideline(2)
	w.put(0)
	require.Less(t, g.everywhere, record)

	clear(w.cut)
	w.run(5*time.Second, nil)
	w.put(0)
	require.GreaterOrEqual(t, g.everywhere, record)
}
