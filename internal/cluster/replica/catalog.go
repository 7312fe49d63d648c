package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// catalogFile lets a machine start all its groups while the control group has no leader.
const catalogFile = "GROUPS"

// AddedGroup is a group that its node did not begin with.
type AddedGroup struct {
	ID GroupID `cbor:"1,keyasint" json:"id"`
	// Founders are the machines that it begins on, with its first leader in front. They may be unknown once it has Begun.
	Founders []int `cbor:"2,keyasint,omitempty" json:"founders,omitempty"`
	// Begun says that it has committed a record. If its founders fail first it never may, and the node does without it.
	Begun bool `cbor:"3,keyasint,omitzero" json:"begun,omitzero"`
}

// catalog lists the added groups, in order. Like the roster it only grows, merges to the same in any order, and is passed
// round. It lets no machine found a group, so a stale one loses nothing. A catalog is never changed in place.
type catalog struct {
	groups []AddedGroup
	sum    uint64
}

func (c *catalog) search(id GroupID) (int, bool) {
	return slices.BinarySearchFunc(c.groups, id, func(g AddedGroup, id GroupID) int { return g.ID.Compare(id) })
}

func (c *catalog) find(id GroupID) (AddedGroup, bool) {
	if i, found := c.search(id); found {
		return c.groups[i], true
	}
	return AddedGroup{}, false
}

func (c *catalog) merge(more []AddedGroup) *catalog {
	if len(more) == 0 {
		return c
	}
	merged := &catalog{groups: slices.Clone(c.groups)}
	for _, g := range more {
		i, found := merged.search(g.ID)
		if !found {
			merged.groups = slices.Insert(merged.groups, i, g)
		}
		have := &merged.groups[i]
		have.Begun = have.Begun || g.Begun
		if slices.Compare(g.Founders, have.Founders) > 0 {
			have.Founders = g.Founders
		}
	}
	sum := sha256.Sum256(codec.Marshal(merged.groups))
	merged.sum = binary.BigEndian.Uint64(sum[:])
	return merged
}

// unfounded is true of a group that nothing waits for yet.
func (c *catalog) unfounded(status GroupStatus) bool {
	g, listed := c.find(status.ID)
	return listed && !g.Begun && status.Leader == core.Nobody
}

func (h *Host) loadCatalog() error {
	var stored []AddedGroup
	if err := h.dir.Load(catalogFile, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	h.catalog.Store(new(catalog).merge(stored))
	return nil
}

// Catalog lists the added groups that this machine has heard of, in order. The caller must not change it.
func (h *Host) Catalog() []AddedGroup { return h.catalog.Load().groups }

// Enlist stores groups in the Catalog, and has the other machines do so. A failed write stops the machine.
func (h *Host) Enlist(groups ...AddedGroup) error {
	if len(groups) == 0 {
		return nil
	}
	h.gossip.writing.Lock()
	defer h.gossip.writing.Unlock()
	if h.stopped() {
		return errStopped()
	}
	now := h.catalog.Load()
	next := now.merge(groups)
	if next.sum == now.sum {
		return nil
	}
	if err := h.dir.Save(catalogFile, next.groups); err != nil {
		h.stop(fmt.Errorf("storing the list of groups in %s: %w", h.cfg.Dir, err))
		return errStopped()
	}
	h.catalog.Store(next)
	if h.cfg.clustered() {
		h.gossip.news.Ring()
		h.gossip.due.Ring()
	}
	return nil
}

// Found lets this machine found an added group on its empty disk. The control group must have said, in answer to a call
// of this process, that the group has yet to begin.
func (h *Host) Found(id GroupID) { h.worker(id).Resume(core.Do(func(c *core.Core) { c.Found(id) })) }

func (h *Host) catalogToReport() ([]AddedGroup, uint64) {
	mine := h.catalog.Load()
	for _, theirs := range h.recentReports() {
		if theirs.CatalogSum != mine.sum {
			return mine.groups, mine.sum
		}
	}
	return nil, mine.sum
}

// hasWholeCatalog reports whether the groups include all that have begun.
func (h *Host) hasWholeCatalog(groups []GroupStatus) bool {
	return !slices.ContainsFunc(h.Catalog(), func(g AddedGroup) bool {
		_, running := slices.BinarySearchFunc(groups, g.ID, func(s GroupStatus, id GroupID) int { return s.ID.Compare(id) })
		return g.Begun && !running
	})
}
