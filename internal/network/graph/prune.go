package graph

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// updateSeconds is how long a channel is kept that has no update.
	updateSeconds = 3600
	// maxClosed is how many ids of closed channels are remembered, so that the chain is not asked about them again.
	maxClosed = 100_000
)

// Prune forgets stale updates, channels that are left with none, and nodes that have no channel.
func (s *store) Prune() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	for _, c := range s.channels {
		for end := range c.updates {
			if u := &c.updates[end]; u.data != nil && stale(u.timestamp, now) {
				s.removeUpdate(c, end)
			}
		}
	}
	s.removeIf(func(c *channel) bool { return !c.updated() && !c.announcement.own && now > c.added+updateSeconds })
	for _, n := range s.nodes {
		s.removeIfAlone(n)
	}
}

// Evict removes the smallest channels of a graph that is past a bound, until it is a fiftieth below both. Ours stay.
func (s *store) Evict() (evicted int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.channels) <= s.cfg.MaxChannels && s.sequence.memory() <= s.cfg.MaxBytes {
		return 0
	}
	var others []*channel
	for _, c := range s.channels {
		if !c.announcement.own {
			others = append(others, c)
		}
	}
	slices.SortFunc(others, func(a, b *channel) int { return cmp.Or(cmp.Compare(a.capacity, b.capacity), cmp.Compare(b.id, a.id)) })
	for _, c := range others {
		if len(s.channels) <= s.cfg.MaxChannels-s.cfg.MaxChannels/50 && s.sequence.memory() <= s.cfg.MaxBytes-s.cfg.MaxBytes/50 {
			break
		}
		s.remove(c)
		evicted++
	}
	return evicted
}

func (s *store) removeIf(gone func(*channel) bool) {
	for _, c := range s.channels {
		if gone(c) {
			s.remove(c)
		}
	}
}

func (s *store) remove(c *channel) {
	s.forget(&c.announcement)
	s.forget(&c.spend)
	for end, n := range c.ends {
		s.removeUpdate(c, end)
		n.channels--
		s.removeIfAlone(n)
	}
	at, _ := slices.BinarySearch(s.ids, c.id)
	s.ids = slices.Delete(s.ids, at, at+1)
	delete(s.channels, c.id)
	delete(s.unchecked, c.id)
	if s.byFunding[c.funding] == c { // After a reorg, two ids can name one funding.
		delete(s.byFunding, c.funding)
	}
}

func (s *store) removeUpdate(c *channel, end int) {
	s.forget(&c.updates[end])
	s.routes.Remove(c.id, c.ends[end].id, c.ends[1-end].id)
}

func (s *store) removeIfAlone(n *node) {
	if n.channels == 0 && n.id != s.cfg.Self {
		s.forget(&n.announcement)
		s.routes.Bar(n.id, false)
		s.routes.SetRelaysMessages(n.id, false)
		delete(s.nodes, n.id)
	}
}

func (s *store) forget(m *message) {
	s.sequence.set(m, nil)
	delete(s.deferred, m)
}

// recentIDs is a set that drops its older half when it reaches maxClosed. The zero value is empty.
type recentIDs struct{ newer, older map[ln.ShortID]bool }

func (r *recentIDs) has(id ln.ShortID) bool { return r.newer[id] || r.older[id] }

func (r *recentIDs) add(id ln.ShortID) {
	if r.newer == nil || len(r.newer) >= maxClosed/2 {
		r.newer, r.older = map[ln.ShortID]bool{}, r.newer
	}
	r.newer[id] = true
}
