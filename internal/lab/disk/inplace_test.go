package disk

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

var roomMaker = strings.Repeat("room", 50_000)

// inPlace returns a cluster's log, whose next flushes are asynchronous where the system allows that.
func (b bed) inPlace(fs vfs.FS) *wal.Log {
	log, err := wal.OpenAfter(fs, b.root, 1<<30, nil, func(wal.Position) error { return nil }, wal.InPlace)
	require.NoError(b, err)
	log.Append([][]byte{[]byte(roomMaker)}, func() {})
	require.NoError(b, log.Flush())
	return log
}

func TestASlowDiskSlowsAnAsynchronousFlush(t *testing.T) {
	b := newBed(t)
	log := b.inPlace(b.Disk)
	b.Slow(40 * time.Millisecond)
	began, took := time.Now(), time.Duration(0)
	log.Append([][]byte{{1}}, func() { took = time.Since(began) })
	require.NoError(t, log.Flush())
	require.GreaterOrEqual(t, took, 40*time.Millisecond)
}

func TestTheWatchSeesAnAsynchronousFlushHang(t *testing.T) {
	b := newBed(t)
	watched := &store.WatchedFS{FS: b.Disk}
	log := b.inPlace(watched)
	b.Hang(true)
	var confirmed atomic.Bool
	log.Append([][]byte{{1}}, func() { confirmed.Store(true) })
	flushed := make(chan error)
	go func() { flushed <- log.Flush() }()
	require.Eventually(t, func() bool { return watched.Wait() > 100*time.Millisecond }, time.Minute, time.Millisecond)
	require.False(t, confirmed.Load())
	b.Hang(false)
	require.NoError(t, <-flushed)
}

func TestAPowerCutTearsAnAsynchronousFlush(t *testing.T) {
	b := newBed(t)
	log := b.inPlace(b.Disk)
	log.Append([][]byte{[]byte("confirmed")}, func() {})
	require.NoError(t, log.Flush())
	b.Hang(true)
	log.Append([][]byte{[]byte(strings.Repeat("in flight", 1000))}, func() { t.Error("a lost record was confirmed") })
	go func() { t.Error("the flush returned:", log.Flush()) }()
	require.Eventually(t, func() bool {
		image, err := b.Snapshot()
		return err == nil && image.Unflushed > 0
	}, time.Minute, time.Millisecond)
	image, err := b.Cut()
	require.NoError(t, err)
	b.Hang(false)
	require.Len(t, image.Tails, 1)
	require.Equal(t, []string{roomMaker, "confirmed"}, b.replayed(image))
}
