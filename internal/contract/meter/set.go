package meter

import (
	"maps"
	"slices"
	"sync"
)

// Set holds a machine's Meters, one for each shard that it has led. The zero value is empty, and safe for concurrent use.
type Set struct {
	mu     sync.Mutex
	meters map[int]*Meter
}

// Of returns a shard's Meter. A nil Set has only nil ones.
func (s *Set) Of(shard int) *Meter {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.meters == nil {
		s.meters = map[int]*Meter{}
	}
	if s.meters[shard] == nil {
		s.meters[shard] = new(Meter)
	}
	return s.meters[shard]
}

// All lists them in no order.
func (s *Set) All() []*Meter {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.meters))
}
