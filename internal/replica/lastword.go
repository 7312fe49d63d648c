package replica

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/replica/core"
	"harborlane.example/spliced/internal/replica/lastword"
)

// LastWordPath returns where a cluster's machine leaves word for its next process on this host.
func LastWordPath(secret [32]byte, machine int) (string, error) {
	folder, err := lastword.Folder()
	name := sha256.Sum256(append([]byte("last word"), secret[:]...))
	return filepath.Join(folder, fmt.Sprintf("%x-%d", name[:16], machine)), err
}

// beginLastWord goes without where it must. The machine then waits after a crash as it does after a reboot.
func (h *Host) beginLastWord() {
	if !h.tracksCopies() {
		return
	}
	path, err := LastWordPath(h.cfg.Secret, h.cfg.Self)
	if err == nil {
		h.lastWord, err = lastword.Begin(vfs.Default, path, h.dir, h.log, rand.Uint64()|1, h.stop)
	}
	if err != nil {
		h.cfg.Log.Info("no shared memory, so a restart after a crash needs both other machines", "error", err)
		return
	}
	h.tellCores(func(c *core.Core) { c.SetLastWord(h.lastWord) })
}
