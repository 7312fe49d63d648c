package disk

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
)

func (b bed) replayed(image Image) (records []string) {
	require.NoError(b, image.Restore(b.root))
	log, err := wal.Open(mount(b.T, b.root).Disk, b.root, 1<<20, func(r []byte) error {
		records = append(records, string(r))
		return nil
	})
	require.NoError(b, err)
	require.NoError(b, log.Close())
	return records
}

// recycling returns a way to confirm a record, and one to begin a new segment and drop the others.
func (b bed) recycling() (log *wal.Log, confirm func(string), rotate func()) {
	log, err := wal.Open(b.Disk, b.root, 1<<20, nil)
	require.NoError(b, err)
	log.Recycle()
	confirm = func(record string) {
		log.Append([][]byte{[]byte(record)}, func() {})
		require.NoError(b, log.Flush())
	}
	return log, confirm, func() {
		log.EndAt(0)
		defer log.EndAt(1 << 20)
		require.NoError(b, log.Flush())
		require.NoError(b, log.DropBefore(log.Segment()))
	}
}

func TestAPowerCutTearsAnOverwrite(t *testing.T) {
	b := newBed(t)
	log, confirm, rotate := b.recycling()
	confirm(strings.Repeat("old", 20_000))
	rotate()
	rotate()
	confirm("confirmed")

	b.Slow(time.Millisecond)
	b.flushing.Lock()
	log.Append([][]byte{[]byte(strings.Repeat("in flight", 1000))}, func() { t.Error("a lost record was confirmed") })
	go func() { t.Error("the flush returned:", log.Flush()) }()
	require.Eventually(t, func() bool {
		image, err := b.Snapshot()
		return err == nil && image.Unflushed > 0
	}, time.Minute, time.Millisecond)
	image, err := b.Cut()
	require.NoError(t, err)
	b.flushing.Unlock()

	require.Equal(t, []string{"confirmed"}, b.replayed(image))
	left, err := os.ReadFile(b.path("0000000000000003.log"))
	require.NoError(t, err)
	require.Greater(t, len(left), 60_000, "it keeps its old size")
	require.InDelta(t, 500, strings.Count(string(left), "in flight"), 50, "about half of the write is there")
}

func TestImagesOutliveRecycling(t *testing.T) {
	b := newBed(t)
	_, confirm, rotate := b.recycling()
	images := map[string]Image{}
	for _, record := range []string{"a", "b", "c", "d", "e"} {
		confirm(record)
		image, err := b.Snapshot()
		require.NoError(t, err)
		images[record] = image
		confirm("later")
		rotate()
	}
	for record, image := range images {
		require.Equal(t, []string{record}, b.replayed(image))
	}
}
