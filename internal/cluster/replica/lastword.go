package replica

import (
	"math/rand/v2"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/replica/lastword"
	"harborlane.example/spliced/internal/cluster/wal"
)

// LastWordPath returns where the machine leaves word for its next process on this host.
func (c *Config) LastWordPath() (string, error) {
	folder, err := c.Memory()
	return filepath.Join(folder, c.hostName("last word")), err
}

// readLastWord goes without where it must. Every start is then as one after a reboot.
func (h *Host) readLastWord(end wal.Position) (*lastword.Word, error) {
	if h.cfg.Memory == nil || !h.tracksCopies() {
		return nil, nil
	}
	path, err := h.cfg.LastWordPath()
	if err != nil {
		h.lacksMemory(err)
		return nil, lastword.Forgo(h.dir)
	}
	return lastword.Read(vfs.Default, path, h.dir, end)
}

// beginLastWord takes a nil word.
func (h *Host) beginLastWord(word *lastword.Word) error {
	if word == nil {
		return nil
	}
	if word.WentBack {
		if err := h.disown(); err != nil {
			return err
		}
	}
	if h.copied || h.mark.Found != (freshness.Findings{}) { // It may be a trial beside the original, whose log it must not seem to have carried on.
		word.Disinherit()
	}
	if err := word.Begin(h.log, rand.Uint64()|1, h.stop); err != nil {
		h.lacksMemory(err)
		return nil
	}
	h.lastWord = word
	h.tellCores(func(c *core.Core) { c.SetLastWord(word) })
	return nil
}

func (h *Host) lacksMemory(err error) {
	h.cfg.Log.Info("no shared memory, so a restart after a crash needs both other machines", "error", err)
}
