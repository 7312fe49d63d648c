package archive

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groupkit/forwards"
)

// twins are two machines' archives, of which only the first is given every batch.
func twins(t *testing.T, maxBytes int64) (whole, holed *fixture, both func(batches int)) {
	whole, holed = newFixture(t, 4<<20), newFixture(t, maxBytes)
	give := func(batches int) {
		for range batches {
			shard, batch := whole.batch()
			whole.Append(shard, batch)
			holed.Append(shard, batch)
		}
		holed.all, holed.heads = whole.all, whole.heads
		holed.now.Store(whole.now.Load())
	}
	return whole, holed, func(batches int) {
		whole.atOnce(func() { holed.atOnce(func() { give(batches) }) })
	}
}

func (f *fixture) copyFrom(other *fixture) (segments int) {
	for ; ; segments++ {
		lacks, err := f.Lacks(f.t.Context(), f.heads)
		require.NoError(f.t, err)
		near, far := net.Pipe()
		go other.Lend(f.t.Context(), far)
		copied, err := f.Copy(f.t.Context(), near, lacks)
		require.NoError(f.t, err)
		require.Less(f.t, segments, 100, "the copying does not end")
		if !copied {
			return segments
		}
	}
}

func TestCopiesFillEveryGapAndExpireInTheirOwnTime(t *testing.T) {
	whole, holed, both := twins(t, 4<<20)
	whole.add(4000)
	old := len(whole.all)
	whole.now.Add(int64(24 * time.Hour))
	both(100)
	whole.add(100)
	both(100)
	require.Positive(t, holed.lost())
	require.Greater(t, holed.copyFrom(whole), 1)
	holed.restart(func() {})
	require.Zero(t, holed.lost())
	require.Zero(t, holed.copyFrom(whole))

	holed.now.Add(int64(30 * time.Hour))
	require.Equal(t, old, holed.lost())
	require.Zero(t, holed.copyFrom(whole))
}

func TestCopiesPushOutNoNewerForward(t *testing.T) {
	const maxBytes = 512 << 10
	whole, holed, both := twins(t, maxBytes)
	whole.add(8000)
	old := len(whole.all)
	both(300)
	holed.diskLow.Store(true)
	before := holed.bytes()
	require.Positive(t, holed.copyFrom(whole), "a low disk has some slack")
	require.LessOrEqual(t, holed.bytes(), before+2*maxBytes/minSegments)
	found, err := holed.Search(t.Context(), &forwards.Query{Limit: 1})
	require.NoError(t, err)
	require.True(t, found.Cramped)
	require.Empty(t, found.Unwanted, "nothing has been deleted for the copies")
	holed.diskLow.Store(false)
	holed.copyFrom(whole)
	require.LessOrEqual(t, holed.bytes(), int64(maxBytes))
	recent, _ := holed.find(forwards.Query{From: whole.all[old].At, Limit: len(whole.all)})
	require.Len(t, recent, len(whole.all)-old)
}
