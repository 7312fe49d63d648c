package commitments

import "harborlane.example/spliced/internal/prefetch"

// fewHTLCs returns those that are worth loading ahead. A channel that has more is busy, and so in the cache.
func (s *State) fewHTLCs() []*HTLC {
	const most = 16
	if len(s.htlcs) > most {
		return nil
	}
	return s.htlcs
}

// PrefetchParts starts to load what the State points to.
func (s *State) PrefetchParts() {
	prefetch.Slice(s.revocations.Slots)
	for _, f := range s.candidates {
		prefetch.Value(f)
	}
	for _, h := range s.fewHTLCs() {
		prefetch.Value(h)
	}
}

// PrefetchLeaves starts to load what its HTLCs point to.
func (s *State) PrefetchLeaves() {
	for _, h := range s.fewHTLCs() {
		prefetch.Slice(h.Onion)
		prefetch.Slice(h.Origin)
	}
}
