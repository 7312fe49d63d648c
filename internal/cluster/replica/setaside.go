package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// No other machine has this one's marks, so damage to them cannot be repaired in place. The machine starts on an empty
// directory instead, if the others can fill it. Until then the damaged one stays, since cheats can still be punished from it.

const (
	asideSuffix = ".damaged"
	// othersPatience is how long a start waits to hear that they can.
	othersPatience = 10 * time.Second
)

// mayStartEmpty judges an opening that has failed. A disk gets one such start, until the operator has deleted what it set aside.
func (h *Host) mayStartEmpty(failure error) bool {
	if !h.cfg.clustered() || h.dir == nil || !store.IsDamage(failure) {
		return false
	}
	if _, err := h.cfg.FS.Stat(h.cfg.Dir + asideSuffix); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	joined, err := h.othersHaveJoined()
	if err != nil {
		h.cfg.Log.Warn("could not ask the other machines whether they can replace this one's damaged state", "error", err)
	}
	return joined
}

// othersHaveJoined reports whether every other active machine says that it votes in all its groups. It only listens, and closes the Listener.
func (h *Host) othersHaveJoined() (bool, error) {
	if err := errors.Join(h.loadRoster(), h.listen()); err != nil {
		return false, err
	}
	var awaited []int
	for machine, m := range h.Members() {
		if machine != h.cfg.Self && !m.Drained {
			awaited = append(awaited, machine)
		}
	}
	var joined sync.Map
	cfg := h.meshConfig()
	cfg.Formats = mesh.Formats{Oldest: format.Oldest, Newest: format.Newest, State: h.dir.Format}
	cfg.Finalized = func(format.Number) error { return errStopped() }
	cfg.Receive = func(from int, packet []byte) {
		var theirs report
		if len(packet) > 0 && packet[0] == rosterPacket && codec.Unmarshal(packet[1:], &theirs) == nil {
			joined.Store(from, theirs.Joined && theirs.RunsGroups)
		}
	}
	links, err := mesh.Start(cfg)
	if err != nil {
		return false, err
	}
	defer links.Close()
	missing := func(machine int) bool {
		said, _ := joined.Load(machine)
		return said != true
	}
	for deadline := time.Now().Add(othersPatience); slices.ContainsFunc(awaited, missing); time.Sleep(repairEvery) {
		if time.Now().After(deadline) {
			return false, nil
		}
	}
	return true, nil
}

// startEmpty sets the directory aside, and opens a new one in its place.
func startEmpty(cfg Config, failed *Host, damage error) (_ *Host, err error) {
	files, aside := failed.cfg.FS, cfg.Dir+asideSuffix
	if err := errors.Join(files.Rename(cfg.Dir, aside), wal.SyncDir(files, files.PathDir(cfg.Dir))); err != nil {
		return nil, errors.Join(failed.explain(damage), fmt.Errorf("setting it aside: %w", err))
	}
	failed.cfg.Log.Error("this machine's stored state is damaged, and will be copied from the others; delete the old one once that is done",
		"old", aside, "error", damage)
	if cfg.Listener, err = net.Listen("tcp", failed.cfg.Listener.Addr().String()); err != nil {
		return nil, fmt.Errorf("listening for the other machines: %w", err)
	}
	h, err := Open(cfg)
	if err == nil {
		h.meter.DamageFound.Add(1)
	}
	return h, err
}
