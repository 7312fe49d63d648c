package replica

import (
	"fmt"
	"sync"
	"sync/atomic"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/contract/op"
)

// Version is what a machine reports of its program and its format. It is zero for one that has not been heard.
type Version struct {
	Release string `cbor:"1,keyasint"`
	// Format is the one that it writes, and Newest the newest that its program could.
	Format format.Number `cbor:"2,keyasint"`
	Newest format.Number `cbor:"3,keyasint"`
	// Migrating counts the groups whose rows it has yet to have rewritten in Format. One machine does that for all.
	Migrating int `cbor:"4,keyasint,omitzero"`
}

func (v Version) sameProgram(other Version) bool {
	return v.Release == other.Release && v.Newest == other.Newest
}

// versioning is a Host's part in a rolling upgrade.
type versioning struct {
	// rising is held while the format rises, and while the mesh starts.
	rising    sync.Mutex
	current   atomic.Uint32
	migrating atomic.Int32
}

// openFormat comes before any record is written. A cluster's machine stays at the oldest format that it can, so that
// the previous release can still be started on the directory.
func (h *Host) openFormat() error {
	least := format.Newest
	if h.cfg.clustered() {
		least = format.Oldest
	}
	if h.dir.Format.Current < least {
		if err := h.dir.SetFormat(format.State{Current: least, Agreed: !h.cfg.clustered()}); err != nil {
			return err
		}
	}
	h.activateFormat()
	return nil
}

func (h *Host) activateFormat() {
	h.versioning.current.Store(uint32(h.dir.Format.Current))
	format.Activate(h.dir.Format.Current)
}

// startMesh keeps the first link from raising the format before the Host has its mesh.
func (h *Host) startMesh(cfg mesh.Config) (err error) {
	h.versioning.rising.Lock()
	defer h.versioning.rising.Unlock()
	cfg.Formats, cfg.Finalized = mesh.Formats{Oldest: format.Oldest, Newest: format.Newest, State: h.dir.Format}, h.RaiseFormat
	h.mesh, err = mesh.Start(cfg)
	return err
}

// RaiseFormat takes this machine to a format at which the cluster has been finalized, and through its links all the
// others. A program that does not know the format stops, and so does a machine that cannot store it.
func (h *Host) RaiseFormat(to format.Number) error {
	h.versioning.rising.Lock()
	defer h.versioning.rising.Unlock()
	h.gossip.writing.Lock() // It keeps the directory open.
	defer h.gossip.writing.Unlock()
	switch {
	case to <= h.dir.Format.Current:
		return nil
	case to > format.Newest:
		h.stop(mesh.ErrObsolete)
		return mesh.ErrObsolete
	case h.stopped():
		return errStopped()
	}
	if err := h.dir.SetFormat(format.State{Current: to, Agreed: true}); err != nil {
		h.stop(fmt.Errorf("storing the format in %s: %w", h.cfg.Dir, err))
		return errStopped()
	}
	h.mesh.Raise(to)
	h.activateFormat()
	h.gossip.due.Ring()
	h.cfg.Log.Info("the upgrade is finalized; earlier releases can no longer run on this directory", "format", to)
	return nil
}

// Version returns what a machine last reported.
func (h *Host) Version(machine int) Version {
	if machine != h.cfg.Self {
		return h.heard(machine).Version
	}
	v := &h.versioning
	return Version{Release: h.cfg.Release, Format: format.Number(v.current.Load()), Newest: format.Newest, Migrating: int(v.migrating.Load())}
}

// SetMigrating sets that count in this machine's Version.
func (h *Host) SetMigrating(groups int) { h.versioning.migrating.Store(int32(groups)) }

// FinalFormat returns the format at which an upgrade would be finalized, or why some machine could not follow.
func (h *Host) FinalFormat() (format.Number, error) {
	var needed []int
	final, groups := format.Newest, h.Status()
	for machine, m := range h.Members() {
		if m.Needed(Held(groups, machine)) {
			needed, final = append(needed, machine), max(final, h.Version(machine).Newest)
		}
	}
	if final == h.Version(h.cfg.Self).Format {
		return final, nil
	}
	for _, machine := range needed {
		// Only a machine that has joined is known not to have restarted since its report.
		if machine != h.cfg.Self && !h.joined(machine) {
			return 0, op.Errorf(op.Busy, "machine %d is not running, or has not joined its groups yet; start it on the new release, or drain it", machine)
		}
		if v := h.Version(machine); v.Newest < final {
			return 0, op.Errorf(op.Conflict, "machine %d runs release %s, which does not know format %d; upgrade it first", machine, v.Release, final)
		}
	}
	return final, nil
}
