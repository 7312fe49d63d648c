package gctuner

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASmallHeapGetsTheHeadroomAndALargeOneDoubles(t *testing.T) {
	require.Equal(t, 400, percent(1<<30, 256<<20))
	require.Equal(t, 100, percent(1<<30, 4<<30))
	require.Equal(t, percent(1<<30, leastLive), percent(1<<30, 0))
}

func TestOnlyABusyProcessGetsAllItsHeadroom(t *testing.T) {
	require.Equal(t, []int64{10, 600, 1024}, []int64{room(10, 1024), room(600, 1024), room(5000, 1024)})
}

func TestWhatABurstLeftIsGivenBack(t *testing.T) {
	require.True(t, oversized(Heap{Live: 100 << 20, Held: 2 << 30}, 200<<20))
	require.False(t, oversized(Heap{Live: 100 << 20, Held: 2 << 30}, 1600<<20), "it is still allocating")
	require.False(t, oversized(Heap{Live: 10 << 20, Held: 60 << 20}, 20<<20), "it is not worth a collection")
}

func TestABusyProcessKeepsWhatItHolds(t *testing.T) {
	require.True(t, (&pacer{last: Heap{Held: 1 << 30}, recent: 200 << 20}).busy())
	require.False(t, (&pacer{last: Heap{Held: 1 << 30}, recent: 20 << 20}).busy())
	require.True(t, (&pacer{last: Heap{Held: 1 << 30}, recent: 20 << 20, use: 0.7}).busy())
}

func TestReadSeesWhatIsKept(t *testing.T) {
	kept := make([]byte, 64<<20)
	runtime.GC()
	heap := Read()
	require.GreaterOrEqual(t, heap.Live, int64(len(kept)))
	require.GreaterOrEqual(t, heap.InUse, int64(len(kept)))
	require.GreaterOrEqual(t, heap.Allocated, heap.Live)
	runtime.KeepAlive(kept)
}
