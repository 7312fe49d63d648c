package freshness

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
)

// These are in the data directory. Each holds true from a declaration until the next start has stored its finding.
const (
	staleFile   = "DECLARED-STALE"
	currentFile = "DECLARED-CURRENT"
)

// declaration is what the operator has said of a directory since its last start.
type declaration struct{ stale, current bool }

func (d declaration) save(dir *store.Directory) error {
	return errors.Join(dir.Save(currentFile, d.current), dir.Save(staleFile, d.stale))
}

// DeclareStale has the next start on a data directory find it stale. It is for a backup on a host that has no mark to show that.
func DeclareStale(path string) error { return declare(path, declaration{stale: true}) }

// DeclareCurrent has the next start take the directory for moved, where it would fail with ErrUndecided. It outweighs no proof.
func DeclareCurrent(path string) error { return declare(path, declaration{current: true}) }

func declare(path string, d declaration) error {
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("the node has never run on this directory: %w", err)
	}
	dir, err := store.LockDirectory(vfs.Default, path)
	if err != nil {
		return err
	}
	return errors.Join(d.save(dir), dir.Close())
}
