package disk

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errOverwrite = errors.New("the lab's disk can only append to a file that it has just created, or recycle a log")

type file struct {
	vfs.File
	disk  *Disk
	inode *inode
	// fresh says that this handle created the file, and so writes at its end.
	fresh bool
	// inPlace says that it may write over a recycled file, each time where the last write ended.
	inPlace bool
	// rewritten says that it may write what the file already holds.
	rewritten bool
}

func (f *file) Write(p []byte) (int, error) {
	if !f.fresh {
		return 0, errOverwrite
	}
	return f.wrote(f.File.Write(p))
}

func (f *file) wrote(n int, err error) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.inode.written += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if f.rewritten {
		held := make([]byte, len(p))
		if _, err := f.ReadAt(held, offset); err != nil || !bytes.Equal(held, p) {
			return 0, errors.Join(err, errOverwrite)
		}
		return f.File.WriteAt(p, offset)
	}
	f.disk.mu.Lock()
	end := f.inode.written
	f.disk.mu.Unlock()
	if !f.inPlace || offset != end {
		return 0, errOverwrite
	}
	return f.wrote(f.File.WriteAt(p, offset))
}

func (f *file) Sync() error     { return f.flush(f.File.Sync) }
func (f *file) SyncData() error { return f.flush(f.File.SyncData) }

// SyncTo promises nothing when it answers false.
func (f *file) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f *file) flush(real func() error) error {
	f.disk.mu.Lock()
	written := f.inode.written
	f.disk.mu.Unlock()
	return f.disk.flush(real, func() error {
		f.inode.flushed = max(f.inode.flushed, written)
		return nil
	})
}

// markFile keeps a copy of itself at each flush.
type markFile struct {
	vfs.File
	disk  *Disk
	inode *inode
}

func (f *markFile) Sync() error { return f.SyncData() }

func (f *markFile) SyncData() error {
	held, err := os.ReadFile(f.inode.pin)
	if err != nil {
		return err
	}
	return f.disk.flush(f.File.SyncData, func() error {
		f.inode.durable = held
		return nil
	})
}

type directory struct {
	vfs.File
	disk *Disk
	path string
}

func (dir *directory) SyncData() error { return dir.Sync() }

func (dir *directory) Sync() error {
	d := dir.disk
	return d.flush(dir.File.Sync, func() error {
		maps.DeleteFunc(d.durable, func(path string, _ *inode) bool { return filepath.Dir(path) == dir.path })
		for path, n := range d.named {
			if filepath.Dir(path) == dir.path {
				d.durable[path] = n
			}
		}
		return d.unpin()
	})
}

// unpin frees the files that no name can bring back. It needs mu.
func (d *Disk) unpin() (err error) {
	unused := maps.Clone(d.pinned)
	for _, names := range []map[string]*inode{d.named, d.durable} {
		for _, n := range names {
			delete(unused, n)
		}
	}
	for n := range unused {
		delete(d.pinned, n)
		err = errors.Join(err, os.Remove(n.pin))
	}
	return err
}
