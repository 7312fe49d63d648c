package replica

import (
	"sync"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/op"
)

// Snapshot is this machine's part of a backup: the groups that it leads, as they were at one moment.
//
// From that moment until Resume they take no step and send nothing. So if every machine has taken its Snapshot before any
// resumes, no group's part holds the effect of a message that its sender's part has yet to send.
type Snapshot struct {
	Groups []PinnedGroup
	limit  *time.Timer
	resume func()
}

// PinnedGroup is one group of a Snapshot.
type PinnedGroup struct {
	Origin
	Rows *store.Pinned
}

// Resume lets the groups go on. It reports false if they already had, because the pause had reached its limit.
func (s *Snapshot) Resume() (inTime bool) {
	defer s.resume()
	return s.limit.Stop()
}

// WithSnapshot takes a Snapshot of a node's groups, which pauses them for at most limit, and passes it to use. The
// Host cannot close meanwhile, so use must return soon after the node or the mesh has stopped.
func (h *Host) WithSnapshot(node uint32, limit time.Duration, use func(*Snapshot) error) error {
	if !h.snapshotting.TryLock() {
		return op.Errorf(op.Busy, "another backup is under way")
	}
	defer h.snapshotting.Unlock()
	resumed := make(chan struct{})
	s := &Snapshot{resume: sync.OnceFunc(func() { close(resumed) })}
	s.limit = time.AfterFunc(limit, s.resume)
	defer s.Resume()
	pinned := make(chan []PinnedGroup, len(h.workers))
	for _, w := range h.workers {
		w.Resume(&pinning{node, pinned, resumed})
	}
	for range h.workers {
		s.Groups = append(s.Groups, <-pinned...)
	}
	defer func() {
		for _, g := range s.Groups {
			g.Rows.Close()
		}
	}()
	return use(s)
}

// pinning is one worker's part in a Snapshot.
type pinning struct {
	node    uint32
	pinned  chan<- []PinnedGroup
	resumed <-chan struct{}
}

func (p *pinning) Enter(c *core.Core) { core.Do(p.pin).Enter(c) }
func (p *pinning) Dropped()           { p.pinned <- nil }

func (p *pinning) pin(c *core.Core) {
	var groups []PinnedGroup
	c.PinLeads(p.node, func(from Origin, rows *store.Pinned) { groups = append(groups, PinnedGroup{from, rows}) })
	p.pinned <- groups
	if len(groups) > 0 {
		<-p.resumed
	}
}
