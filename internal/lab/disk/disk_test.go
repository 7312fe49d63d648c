package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
)

type bed struct {
	*testing.T
	*Disk
}

func mount(t *testing.T, root string) bed {
	d, err := Mount(root)
	require.NoError(t, err)
	return bed{t, d}
}

func newBed(t *testing.T) bed { return mount(t, filepath.Join(t.TempDir(), "disk")) }

func (b bed) path(name string) string { return filepath.Join(b.root, name) }

func (b bed) write(f vfs.File, text string) {
	_, err := f.Write([]byte(text))
	require.NoError(b, err)
}

// flushed makes a file whose contents are durable, though its name is not yet.
func (b bed) flushed(name, text string) vfs.File {
	f, err := b.Create(b.path(name), vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	b.Cleanup(func() { f.Close() })
	b.write(f, text)
	require.NoError(b, f.SyncData())
	return f
}

func (b bed) syncDir(name string) { require.NoError(b, wal.SyncDir(b.Disk, b.path(name))) }

// restored puts the image in place, and returns what the operating system then has there.
func (b bed) restored(image Image) map[string]string {
	require.NoError(b, image.Restore(b.root))
	files := map[string]string{}
	require.NoError(b, fs.WalkDir(os.DirFS(b.root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(b.path(name))
			files[name] = string(data)
		}
		return err
	}))
	return files
}

func TestPowerCutLosesAllThatWasNotFlushed(t *testing.T) {
	b := newBed(t)
	log := b.flushed("log", "kept")
	b.flushed("removed", "a")
	b.flushed("old", "b")
	b.flushed("replaced", "c")
	b.flushed("gone", "d")
	b.syncDir(".")
	require.NoError(t, b.Remove(b.path("gone")))
	b.syncDir(".")

	b.write(log, ", lost")
	_, err := log.SyncTo(10)
	require.NoError(t, err)
	b.flushed("nameless", "e")
	b.flushed("replaced", "f")
	require.NoError(t, b.Remove(b.path("removed")))
	require.NoError(t, b.Rename(b.path("old"), b.path("new")))
	require.NoError(t, b.MkdirAll(b.path("folder"), 0o700))
	b.flushed("folder/orphan", "g")
	b.syncDir("folder")

	image, err := b.Cut()
	require.NoError(t, err)
	require.Equal(t, int64(len(", lost"+"efg")), image.Unflushed)
	require.Equal(t, map[string]string{"log": "kept", "removed": "a", "old": "b", "replaced": "c"}, b.restored(image))
}

func TestCutDuringAFlushLosesTheRecordAndNeverConfirmsIt(t *testing.T) {
	b := newBed(t)
	log, err := wal.Open(b.Disk, b.root, 1<<20, nil)
	require.NoError(t, err)
	log.Append([][]byte{[]byte("confirmed")}, func() {})
	require.NoError(t, log.Flush())

	// Holding the slow disk's turn keeps the flush from completing before the cut.
	b.Slow(time.Millisecond)
	b.flushing.Lock()
	log.Append([][]byte{[]byte("in flight")}, func() { t.Error("a lost record was confirmed") })
	go func() { t.Error("the flush returned:", log.Flush()) }()
	require.Eventually(t, func() bool {
		image, err := b.Snapshot()
		return err == nil && image.Unflushed > 0
	}, time.Minute, time.Millisecond)
	image, err := b.Cut()
	require.NoError(t, err)
	b.flushing.Unlock()
	time.Sleep(50 * time.Millisecond)

	require.NoError(t, image.Restore(b.root))
	var records []string
	_, err = wal.Open(mount(t, b.root).Disk, b.root, 1<<20, func(r []byte) error {
		records = append(records, string(r))
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"confirmed"}, records)
}

func TestImagesOutliveLaterWritesAndEachOther(t *testing.T) {
	b := newBed(t)
	log := b.flushed("log", "1")
	b.syncDir(".")
	first, err := b.Snapshot()
	require.NoError(t, err)
	b.write(log, "2")
	require.NoError(t, log.Sync())
	second, err := b.Snapshot()
	require.NoError(t, err)
	require.NoError(t, b.Remove(b.path("log")))
	b.syncDir(".")
	require.Empty(t, b.pinned)

	require.Equal(t, map[string]string{"log": "1"}, b.restored(first))
	require.Equal(t, map[string]string{"log": "12"}, b.restored(second))
	require.NoError(t, Image{}.Restore(b.root))
	require.NoDirExists(t, b.root)
}

func TestSlowDiskFlushesOneAtATime(t *testing.T) {
	b := newBed(t)
	files := []vfs.File{b.flushed("a", ""), b.flushed("b", ""), b.flushed("c", "")}
	b.Slow(30 * time.Millisecond)
	start := time.Now()
	var all sync.WaitGroup
	for _, f := range files {
		all.Go(func() { require.NoError(t, f.Sync()) })
	}
	all.Wait()
	require.GreaterOrEqual(t, time.Since(start), 90*time.Millisecond)
}

func TestOverwritingIsRefused(t *testing.T) {
	b := newBed(t)
	b.flushed("a", "text")
	f, err := b.OpenReadWrite(b.path("a"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.Write([]byte("x"))
	require.ErrorIs(t, err, errOverwrite)
}

func TestAHungFlushWaitsForTheDisk(t *testing.T) {
	b := newBed(t)
	f := b.flushed("log", "a")
	b.Hang(true)
	b.write(f, "b")
	done := make(chan error, 1)
	go func() { done <- f.SyncData() }()
	require.Never(t, func() bool { return len(done) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
	b.Hang(false)
	require.NoError(t, <-done)
}
