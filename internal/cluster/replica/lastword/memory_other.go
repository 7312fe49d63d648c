//go:build !linux

package lastword

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Folder knows of none on this system that is only in memory.
func Folder() (string, error) { return "", errors.ErrUnsupported }

func writeInMemory(f vfs.File, b []byte, at int) error {
	_, err := f.WriteAt(b, int64(at))
	return err
}

func uptime() time.Duration { return 0 }
