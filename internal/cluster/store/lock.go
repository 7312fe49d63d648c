package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Exclude keeps all others who call it out of a folder, in this process too and by whatever path, until it is closed.
func Exclude(files vfs.FS, path string) (io.Closer, error) {
	folder, err := files.OpenDir(path)
	if err != nil {
		return nil, err
	}
	if folder.Fd() == vfs.InvalidFd {
		return folder, nil
	}
	if err := flock(folder.Fd()); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return excluded{folder}, nil
}

type excluded struct{ vfs.File }

// Close unlocks first. A child that the process is just starting shares the descriptor, and would keep the lock.
func (e excluded) Close() error { return errors.Join(unflock(e.Fd()), e.File.Close()) }

// locks holds a directory twice. The lock on its file is seen by earlier releases and by other hosts. But that one lets its own
// process in, and ends when any descriptor of the file is closed, as it is by an app that copies the directory.
type locks struct{ folder, file io.Closer }

func lockDirectory(files vfs.FS, path string) (io.Closer, error) {
	folder, err := Exclude(files, path)
	if err != nil {
		return nil, err
	}
	file, err := files.Lock(files.PathJoin(path, lockName))
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return locks{folder, file}, nil
}

func (l locks) Close() error { return errors.Join(l.file.Close(), l.folder.Close()) }
