// Package disk is a real directory that knows what a power cut would leave of it, and can be slow.
//
// A file keeps the bytes that it had when its last completed flush began. A name is created, moved or
// removed for good only by a flush of its directory. Files only grow, so a past state is a hard link
// and a length for each name, and taking one copies nothing.
//
// The log's recycled segments are written over an old file, from its start. A power cut leaves such a file
// its old size, with part of what was not flushed, and rubbish behind that.
//
// A freshness mark is small, and is written over in place. A power cut leaves it what it held when its last completed flush began.
package disk

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/wal"
)

// inode is a file, or a directory if it has no pin.
type inode struct {
	// pin is a hard link that outlives the file's name.
	pin              string
	written, flushed int64
	// oldSize is the size that a recycled file had before, and otherwise zero.
	oldSize int64
	// shared says that an image may have a link to it, so that it must not be written over.
	shared bool
	// durable is nil, except in a freshness mark.
	durable []byte
}

// Disk is a vfs.FS for the paths under one directory.
type Disk struct {
	vfs.FS
	root, pins string
	// flushing lets a slow disk do one flush at a time.
	flushing  sync.Mutex
	flushTime atomic.Int64
	// hung is nil unless flushes wait for it to be closed.
	hung atomic.Pointer[chan struct{}]

	mu sync.Mutex
	// named is what the program sees, and durable what a power cut would leave.
	named, durable map[string]*inode
	pinned         map[*inode]bool
	serial         int
	off            bool
}

// Mount takes over root, all of which counts as durable. It keeps its own files beside it.
func Mount(root string) (*Disk, error) {
	root = filepath.Clean(root)
	d := &Disk{FS: wal.System, root: root, pins: root + ".pins", named: map[string]*inode{}, pinned: map[*inode]bool{}}
	if err := errors.Join(os.RemoveAll(d.pins), os.MkdirAll(d.pins, 0o700), os.MkdirAll(root, 0o700)); err != nil {
		return nil, err
	}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			d.named[path] = &inode{}
			return err
		}
		info, err := entry.Info()
		if err == nil {
			_, err = d.track(path, info.Size())
			d.named[path].shared = true
		}
		return err
	})
	d.durable = maps.Clone(d.named)
	return d, err
}

// track needs mu.
func (d *Disk) track(path string, size int64) (*inode, error) {
	d.serial++
	n := &inode{pin: filepath.Join(d.pins, strconv.Itoa(d.serial)), written: size, flushed: size}
	d.named[path], d.pinned[n] = n, true
	return n, os.Link(path, n.pin)
}

// Slow makes every flush take at least that long, one at a time. Zero ends it.
func (d *Disk) Slow(flush time.Duration) { d.flushTime.Store(int64(flush)) }

// Hang keeps every flush from completing or failing, or lets them go on.
func (d *Disk) Hang(hung bool) {
	if hung {
		d.hung.CompareAndSwap(nil, new(make(chan struct{})))
	} else if over := d.hung.Swap(nil); over != nil {
		close(*over)
	}
}

// flush runs the real one, and then marks what it has made durable. Without power it never returns.
func (d *Disk) flush(real, mark func() error) error {
	var due time.Time
	if d.flushTime.Load() > 0 {
		d.flushing.Lock()
		defer d.flushing.Unlock()
		due = time.Now().Add(time.Duration(d.flushTime.Load()))
	}
	if err := real(); err != nil {
		return err
	}
	time.Sleep(time.Until(due))
	if over := d.hung.Load(); over != nil {
		<-*over
	}
	d.mu.Lock()
	if d.off {
		d.mu.Unlock()
		select {}
	}
	defer d.mu.Unlock()
	return mark()
}

// change does something to the names, on the real disk and in the books together.
func (d *Disk) change(real func() error, book func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := real(); err != nil {
		return err
	}
	return book()
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := &file{disk: d, fresh: true}
	err := d.change(
		func() (err error) { f.File, err = d.FS.Create(name, category); return err },
		func() (err error) { f.inode, err = d.track(name, 0); return err })
	if err != nil {
		return nil, err
	}
	return f, nil
}

// OpenReadWrite implements vfs.FS, for a freshness mark or a file that exists. Unless that is recycled, it cannot be changed.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if category == freshness.Category {
		return d.openMark(name)
	}
	if d.named[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	if category == wal.Spare {
		return d.recycle(name)
	}
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, inode: d.named[name], inPlace: category == wal.Recycled, rewritten: category == wal.Rewritten}, nil
}

// openMark needs mu.
func (d *Disk) openMark(name string) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, freshness.Category)
	if err != nil {
		return nil, err
	}
	n := d.named[name]
	if n == nil {
		n, err = d.track(name, 0)
	}
	if err == nil && n.durable == nil {
		n.durable, err = os.ReadFile(n.pin)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &markFile{File: f, disk: d, inode: n}, nil
}

// recycle needs mu.
func (d *Disk) recycle(name string) (_ vfs.File, err error) {
	f := &file{disk: d, inode: d.named[name], inPlace: true}
	oldSize := max(f.inode.oldSize, f.inode.written, 1) // A write to an empty one is torn too.
	if f.inode.shared {
		f.File, err = d.FS.Create(name, wal.Spare)
		if err == nil {
			f.inode, err = d.track(name, 0)
		}
	} else {
		f.File, err = d.FS.OpenReadWrite(name, wal.Spare)
	}
	if err != nil {
		return nil, err
	}
	f.inode.written, f.inode.flushed, f.inode.oldSize = 0, 0, oldSize
	return f, nil
}

// ReuseForWrite implements vfs.FS, which allows it to make a new file instead.
func (d *Disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Remove(old); err != nil {
		return nil, err
	}
	return d.Create(name, category)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &directory{File: f, disk: d, path: filepath.Clean(name)}, nil
}

// Link implements vfs.FS.
func (d *Disk) Link(old, name string) error {
	return d.change(func() error { return d.FS.Link(old, name) }, func() error {
		d.named[name] = d.named[old]
		return nil
	})
}

// Rename implements vfs.FS, for files.
func (d *Disk) Rename(old, name string) error {
	return d.change(func() error { return d.FS.Rename(old, name) }, func() error {
		d.named[name] = d.named[old]
		delete(d.named, old)
		return nil
	})
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error { return d.remove(name, d.FS.Remove) }

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error { return d.remove(name, d.FS.RemoveAll) }

func (d *Disk) remove(name string, real func(string) error) error {
	return d.change(func() error { return real(name) }, func() error {
		maps.DeleteFunc(d.named, func(path string, _ *inode) bool { return within(path, name) })
		return nil
	})
}

func within(path, dir string) bool { return strings.HasPrefix(path+"/", dir+"/") }

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(dir string, perm os.FileMode) error {
	return d.change(func() error { return d.FS.MkdirAll(dir, perm) }, func() error {
		for path := filepath.Clean(dir); within(path, d.root) && d.named[path] == nil; path = filepath.Dir(path) {
			d.named[path] = &inode{}
		}
		return nil
	})
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }
