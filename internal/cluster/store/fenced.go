package store

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errLocked marks a refused lock, which says nothing of the data.
var errLocked = errors.New("the state is in use")

// fencedFS keeps a broken pebble, which cannot be closed, from changing any file. Its lock can then go, so that
// an app which goes on running can open the directory again.
type fencedFS struct {
	vfs.FS
	db *DB
	// changing is held for reading by each change.
	changing sync.RWMutex
	unlock   func() error
	// opened is set once pebble.Open has returned.
	opened atomic.Bool
}

func (fs *fencedFS) Unwrap() vfs.FS { return fs.FS }

// change parks an Open that it refuses. That would close its file cache under the compaction that has broken the DB, and panic.
func (fs *fencedFS) change(do func() error) error {
	fs.changing.RLock()
	if err := fs.db.Err(); err != nil {
		if fs.changing.RUnlock(); !fs.opened.Load() {
			fs.db.abandon(err)
		}
		return err
	}
	defer fs.changing.RUnlock()
	return do()
}

// release follows the DB's failure. It waits for the changes that are under way.
func (fs *fencedFS) release() {
	fs.changing.Lock()
	defer fs.changing.Unlock()
	if fs.unlock != nil {
		_ = fs.unlock() // The failure says more.
	}
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

func (fs *fencedFS) Lock(name string) (held io.Closer, err error) {
	err = fs.change(func() error {
		lock, err := fs.FS.Lock(name)
		if err != nil {
			return fmt.Errorf("%w: %w", errLocked, err)
		}
		fs.unlock = sync.OnceValue(lock.Close)
		held = closerFunc(fs.unlock)
		return nil
	})
	return held, err
}

func (fs *fencedFS) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	err = fs.change(func() (err error) {
		if f, err = fs.FS.Create(name, category); err == nil {
			f = fencedFile{f, fs}
		}
		return err
	})
	return f, err
}

func (fs *fencedFS) Remove(name string) error {
	return fs.change(func() error { return fs.FS.Remove(name) })
}

func (fs *fencedFS) Rename(from, to string) error {
	return fs.change(func() error { return fs.FS.Rename(from, to) })
}

type fencedFile struct {
	vfs.File
	fs *fencedFS
}

func (f fencedFile) Write(p []byte) (n int, err error) {
	err = f.fs.change(func() (err error) {
		n, err = f.File.Write(p)
		return err
	})
	return n, err
}

func (fs *fencedFS) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return folder{f, fs.db}, nil
}

// folder breaks the DB at a failed flush, for which pebble would panic.
type folder struct {
	vfs.File
	db *DB
}

func (f folder) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.db.abandon(err)
	}
	return nil
}
