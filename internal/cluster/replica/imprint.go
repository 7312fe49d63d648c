package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/money/recovery"
)

// imprintFile holds the directory's imprint from when a cluster's machine last took part in all its groups.
const imprintFile = "IMPRINT"

// upgradeFile stands in for the label during an upgrade, which changes the label's imprint and voids an earlier release's proof.
const upgradeFile = "UPGRADE"

// shiftFile keeps a single machine's imprint the same through an upgrade.
const shiftFile = "IMPRINT.shift"

// inheritedFile holds the imprint that a directory is to have, until its first start.
const inheritedFile = "IMPRINT.inherited"

// adoptImprint follows the judging of the mark, since a directory that has yet to run has none, and that is no sign of a further restore.
func (h *Host) adoptImprint() error {
	var inherited uint64
	if err := h.dir.Load(inheritedFile, &inherited); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	h.imprintShift ^= h.Disk().Imprint ^ inherited
	if err := h.dir.Save(shiftFile, h.imprintShift); err != nil {
		return err
	}
	return errors.Join(h.cfg.FS.Remove(filepath.Join(h.cfg.Dir, inheritedFile)), wal.SyncDir(h.cfg.FS, h.cfg.Dir))
}

// Disk returns what the start found out about a single machine's directory. A cluster's groups learn of old disks from their Env.
func (h *Host) Disk() recovery.Disk {
	if h.cfg.clustered() {
		return recovery.Disk{}
	}
	found := h.mark.Found
	return recovery.Disk{Alone: true, InApp: h.cfg.Unattended, Imprint: h.dir.Imprint() ^ h.imprintShift ^ found.Missing ^ found.Stale, Rollback: found.Stale}
}

// tracksCopies is false of files that are not the operating system's own, which have no imprint.
func (h *Host) tracksCopies() bool {
	return h.cfg.clustered() && (h.disk.FS == wal.System || h.disk.FS == vfs.Default)
}

// wasCopied reports whether the directory may be a copy of the one that the machine last ran on. It comes before any write.
// Earlier releases stored no imprint, so their directories need another proof.
func (h *Host) wasCopied() bool {
	var last uint64
	if err := h.dir.Load(imprintFile, &last); errors.Is(err, fs.ErrNotExist) && h.dir.Unused || h.dir.LeftByEarlierRelease() {
		return false
	}
	upgrading := h.dir.Version == store.FormatVersion && last != 0 && last == store.Imprint(h.upgradePath())
	return h.tracksCopies() && last != h.dir.Imprint() && !upgrading
}

func (h *Host) upgradePath() string { return filepath.Join(h.cfg.Dir, upgradeFile) }

// upgrade raises the format, so that a start which ends before noteImprint does not make the directory look like a copy.
func (h *Host) upgrade() error {
	if !h.cfg.clustered() {
		return h.upgradeAlone()
	}
	if h.dir.Version < store.FormatVersion && h.tracksCopies() && !h.copied {
		if err := h.dir.Save(upgradeFile, h.dir.Version); err != nil {
			return err
		}
		if err := h.dir.Save(imprintFile, store.Imprint(h.upgradePath())); err != nil {
			return err
		}
	}
	return h.dir.Upgrade()
}

// upgradeAlone can be cut between its two writes, which only leaves a sign of a restore.
func (h *Host) upgradeAlone() error {
	if err := h.dir.Load(shiftFile, &h.imprintShift); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	before := h.dir.Imprint()
	if err := h.dir.Upgrade(); err != nil || h.dir.Imprint() == before {
		return err
	}
	h.imprintShift ^= before ^ h.dir.Imprint()
	return h.dir.Save(shiftFile, h.imprintShift)
}

// noteImprint makes the directory count as the machine's own.
func (h *Host) noteImprint() error {
	if !h.tracksCopies() {
		return nil
	}
	if err := h.dir.Save(imprintFile, h.dir.Imprint()); err != nil {
		return fmt.Errorf("writing in %s: %w", h.cfg.Dir, err)
	}
	return os.RemoveAll(h.upgradePath())
}

// disown makes the directory count as a copy until it has joined its groups. It comes before the workers run.
func (h *Host) disown() error {
	h.cfg.Log.Warn("this machine's disk has gone back since it last ran on this host")
	h.copied = true
	for _, w := range h.workers {
		w.core.Copied = true
	}
	return h.dir.Save(imprintFile, 0)
}
