package commitments

import (
	"harborlane.example/spliced/internal/sys/prefetch"
)

// PrefetchParts starts to load what the State points to.
func (s *State) PrefetchParts() {
	prefetch.Value(s.checking)
	prefetch.Slice(s.revocations.Slots)
	prefetch.All(s.candidates)
	prefetch.Heads(s.htlcs, passSize)
}

// PrefetchLeaves starts to load the onions of the newest HTLCs, which are yet to be passed on or stored.
func (s *State) PrefetchLeaves() {
	const few = 2
	for _, h := range s.htlcs[max(0, len(s.htlcs)-few):] {
		prefetch.Slice(h.Onion)
	}
}
