package freshness

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
)

// declaredFile is in the data directory. It holds true from Declare until the next start has stored that finding.
const declaredFile = "DECLARED-STALE"

// Declare has the next start on a data directory find it stale. It is for a backup on a host that has no mark to show that.
func Declare(path string) error {
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("the node has never run on this directory: %w", err)
	}
	dir, err := store.LockDirectory(vfs.Default, path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Save(declaredFile, true), dir.Close())
}
