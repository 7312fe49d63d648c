package wal

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// cachedFS fails a sync as Linux does: what was written can still be read, and no later sync writes it.
type cachedFS struct {
	vfs.FS
	failNext bool
	// dirty and lost hold the offsets of each file's bytes that a sync will write, and that none will.
	dirty, lost map[string][]int64
}

func newCachedFS() *cachedFS {
	return &cachedFS{FS: vfs.NewMem(), dirty: map[string][]int64{}, lost: map[string][]int64{}}
}

func (fs *cachedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return &cachedFile{File: f, fs: fs, name: name}, err
}

func (fs *cachedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category)
	return &cachedFile{File: f, fs: fs, name: name}, err
}

// reboot drops the cache.
func (fs *cachedFS) reboot(t *testing.T) {
	for name, offsets := range fs.lost {
		data := contents(t, fs.FS, name)
		for _, at := range offsets {
			data[at] = 0
		}
		overwrite(t, fs.FS, name, data)
	}
}

type cachedFile struct {
	vfs.File
	fs   *cachedFS
	name string
	end  int64
}

func (f *cachedFile) Write(p []byte) (int, error) {
	f.end += int64(len(p))
	return f.WriteAt(p, f.end-int64(len(p)))
}

func (f *cachedFile) WriteAt(p []byte, offset int64) (int, error) {
	for i := range int64(len(p)) {
		f.fs.dirty[f.name] = append(f.fs.dirty[f.name], offset+i)
	}
	return f.File.WriteAt(p, offset)
}

func (f *cachedFile) SyncData() error { return f.Sync() }

func (f *cachedFile) Sync() error {
	fs, dirty := f.fs, f.fs.dirty[f.name]
	delete(fs.dirty, f.name)
	if fs.failNext {
		fs.failNext, fs.lost[f.name] = false, append(fs.lost[f.name], dirty...)
		return syscall.EIO
	}
	fs.lost[f.name] = slices.DeleteFunc(fs.lost[f.name], func(at int64) bool { return slices.Contains(dirty, at) })
	return nil
}

func TestWhatAStartReadsAfterAFailedFlushOutlastsAReboot(t *testing.T) {
	for name, fail := range map[string]func(*Log) error{
		"a frame":  func(l *Log) error { return commit(l, "unconfirmed") },
		"a header": (*Log).beginSegment,
		"a frame that a later segment already counts": func(l *Log) error {
			err := commit(l, "unconfirmed")
			require.NoError(t, l.beginSegment())
			return err
		},
	} {
		for _, failsAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", fails again: ", failsAgain), func(t *testing.T) {
				fs := newCachedFS()
				l, _, err := reopen(fs, 1<<20)
				require.NoError(t, err)
				require.NoError(t, commit(l, "before"))
				fs.failNext = true
				require.ErrorIs(t, fail(l), syscall.EIO)
				if fs.failNext = failsAgain; failsAgain {
					_, _, err = reopen(fs, 1<<20)
					require.ErrorIs(t, err, syscall.EIO)
				}
				l, actedOn, err := reopen(fs, 1<<20)
				require.NoError(t, err)
				require.NoError(t, commit(l, "after"))

				fs.reboot(t)
				_, records, err := reopen(fs, 1<<20)
				require.NoError(t, err)
				require.Equal(t, append(actedOn, "after"), records)
			})
		}
	}
}
