package store

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WatchedFS knows how long the operations under way have lasted, since a disk can stop without an error.
// Pebble's own check leaves out reads, and never says that an operation has ended.
type WatchedFS struct {
	vfs.FS
	mu    sync.Mutex
	began []time.Time // zero where a slot is free
}

// Wait returns the age of the oldest operation that has not returned, or zero.
func (w *WatchedFS) Wait() (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, began := range w.began {
		if !began.IsZero() {
			longest = max(longest, time.Since(began))
		}
	}
	return longest
}

func (w *WatchedFS) begin() (slot int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	slot = slices.IndexFunc(w.began, time.Time.IsZero)
	if slot < 0 {
		slot, w.began = len(w.began), append(w.began, time.Time{})
	}
	w.began[slot] = time.Now()
	return slot
}

func (w *WatchedFS) end(slot int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.began[slot] = time.Time{}
}

func (w *WatchedFS) watch(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &watchedFile{f, w}, nil
}

// Unwrap implements vfs.FS.
func (w *WatchedFS) Unwrap() vfs.FS { return w.FS }

// Create implements vfs.FS.
func (w *WatchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer w.end(w.begin())
	return w.watch(w.FS.Create(name, category))
}

// Open implements vfs.FS.
func (w *WatchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer w.end(w.begin())
	return w.watch(w.FS.Open(name, options...))
}

// OpenReadWrite implements vfs.FS.
func (w *WatchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer w.end(w.begin())
	return w.watch(w.FS.OpenReadWrite(name, category, options...))
}

// OpenDir implements vfs.FS.
func (w *WatchedFS) OpenDir(name string) (vfs.File, error) {
	defer w.end(w.begin())
	return w.watch(w.FS.OpenDir(name))
}

// Remove implements vfs.FS.
func (w *WatchedFS) Remove(name string) error {
	defer w.end(w.begin())
	return w.FS.Remove(name)
}

// Rename implements vfs.FS.
func (w *WatchedFS) Rename(from, to string) error {
	defer w.end(w.begin())
	return w.FS.Rename(from, to)
}

// Stat implements vfs.FS.
func (w *WatchedFS) Stat(name string) (vfs.FileInfo, error) {
	defer w.end(w.begin())
	return w.FS.Stat(name)
}

type watchedFile struct {
	vfs.File
	fs *WatchedFS
}

func (f *watchedFile) Read(p []byte) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.Read(p)
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.ReadAt(p, offset)
}

func (f *watchedFile) Prefetch(offset, length int64) error {
	defer f.fs.end(f.fs.begin())
	return f.File.Prefetch(offset, length)
}

func (f *watchedFile) Write(p []byte) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.Write(p)
}

func (f *watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.WriteAt(p, offset)
}

func (f *watchedFile) Preallocate(offset, length int64) error {
	defer f.fs.end(f.fs.begin())
	return f.File.Preallocate(offset, length)
}

func (f *watchedFile) Sync() error {
	defer f.fs.end(f.fs.begin())
	return f.File.Sync()
}

func (f *watchedFile) SyncData() error {
	defer f.fs.end(f.fs.begin())
	return f.File.SyncData()
}

func (f *watchedFile) SyncTo(length int64) (bool, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.SyncTo(length)
}

func (f *watchedFile) Stat() (vfs.FileInfo, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.Stat()
}

func (f *watchedFile) Close() error {
	defer f.fs.end(f.fs.begin())
	return f.File.Close()
}
