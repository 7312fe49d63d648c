package commitments

import "harborlane.example/spliced/internal/prefetch"

// PrefetchParts starts to load what the State points to.
func (s *State) PrefetchParts() {
	prefetch.Slice(s.revocations.Slots)
	prefetch.All(s.candidates)
	// The misses of a pass over many overlap by themselves.
	if len(s.htlcs) <= 32 {
		prefetch.All(s.htlcs)
	}
}

// PrefetchLeaves starts to load the onions that are yet to be passed on, and the origins that an answer will need.
func (s *State) PrefetchLeaves() {
	const few = 4
	for _, h := range s.htlcs[max(0, len(s.htlcs)-few):] {
		prefetch.Slice(h.Onion)
		prefetch.Slice(h.Origin)
	}
}
