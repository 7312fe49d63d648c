package store

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsDamage reports whether an error is a fault of stored bytes, which a copy from another machine mends.
func IsDamage(err error) bool { return pebble.IsCorruptionError(err) }

// sectorFS makes a table's bad sector the same to pebble, and to IsDamage, as a block whose checksum is wrong.
type sectorFS struct{ vfs.FS }

func (fs sectorFS) Unwrap() vfs.FS { return fs.FS }

func (fs sectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	switch {
	case !strings.HasSuffix(name, tableSuffix):
		return f, err
	case err != nil:
		return nil, markBadSector(err)
	}
	return tableFile{f}, nil
}

const tableSuffix = ".sst"

type tableFile struct{ vfs.File }

func (f tableFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, markBadSector(err)
}

// markBadSector also takes EBADMSG, which is a file system's own wrong checksum.
func markBadSector(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}
