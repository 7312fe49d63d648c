package backup

import (
	"fmt"
	"os"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
)

// File is a backup on disk that has been read to its end, and found whole.
type File struct {
	Header
	path string
	ring *keys.Ring
}

// Verify reads all of a backup.
func Verify(path string, ring *keys.Ring) (*File, error) {
	f := &File{path: path, ring: ring}
	err := f.Groups(func(_ replica.Origin, rows replica.Rows) error { return rows(func([]byte) error { return nil }) })
	return f, err
}

// Groups is a replica.Backup that reads the file anew each time.
func (f *File) Groups(visit func(replica.Origin, replica.Rows) error) error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	r, err := NewReader(file, f.ring)
	switch {
	case err != nil:
	case f.Salt != "" && f.Salt != r.Salt: // Replicas that were filled from two backups would differ for good.
		return fmt.Errorf("%s has been replaced since it was first read", f.path)
	default:
		f.Header, err = r.Header, r.Groups(visit)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	return nil
}
