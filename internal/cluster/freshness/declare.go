package freshness

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
)

// These are in the data directory, and count from a declaration until the next start has stored its finding.
const (
	// staleFile holds true.
	staleFile = "DECLARED-STALE"
	// currentFile holds the directory's imprint, so that it speaks for no copy.
	currentFile = "DECLARED-CURRENT"
)

// declaration is what the operator has said of a directory since its last start.
type declaration struct {
	stale   bool
	current *uint64
}

func (d declaration) save(dir *store.Directory) error {
	return errors.Join(dir.Save(currentFile, d.current), dir.Save(staleFile, d.stale))
}

// DeclareStale has the next start on a data directory find it stale. It is for a backup on a host that has no mark to show that.
func DeclareStale(path string) error { return declare(path, true) }

// DeclareCurrent has the next start take the directory for moved, where it would fail with ErrUndecided. It outweighs no proof.
func DeclareCurrent(path string) error { return declare(path, false) }

func declare(path string, stale bool) error {
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("the node has never run on this directory: %w", err)
	}
	dir, err := store.LockDirectory(vfs.Default, path)
	if err != nil {
		return err
	}
	d := declaration{stale: stale}
	if !stale {
		d.current = new(dir.Imprint())
	}
	return errors.Join(d.save(dir), dir.Close())
}
