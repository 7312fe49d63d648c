package store

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bufferedFile gathers a table's blocks. Pebble writes each 4 KiB by itself, and those system calls were a third of what a table cost.
type bufferedFile struct {
	vfs.File
	out *bufio.Writer
}

func newBufferedFile(f vfs.File) bufferedFile {
	return bufferedFile{f, bufio.NewWriterSize(f, 128<<10)}
}

func (f bufferedFile) Write(p []byte) (int, error) { return f.out.Write(p) }

func (f bufferedFile) Sync() error { return f.flushAnd(f.File.Sync) }

func (f bufferedFile) SyncData() error { return f.flushAnd(f.File.SyncData) }

func (f bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.out.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f bufferedFile) Close() error { return errors.Join(f.out.Flush(), f.File.Close()) }

func (f bufferedFile) flushAnd(sync func() error) error {
	if err := f.out.Flush(); err != nil {
		return err
	}
	return sync()
}
