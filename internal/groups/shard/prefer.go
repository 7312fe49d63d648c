package shard

import "harborlane.example/spliced/internal/peer"

// vouch keeps a full machine from closing a peer's link to make room. It waits at the gate, since a relay is told.
func (s *shard) vouch(r *remote) {
	if link := r.link; link != nil {
		r.vouched = true
		s.env.After(func() { peer.Vouch(link) })
	}
}

// noteSplicing counts the channels that are mid-splice, and tells the front door when a peer's first enters
// a splice or its last leaves one. That is a hint, so it does not wait at the gate.
func (s *shard) noteSplicing(e *entry, splicing bool) {
	if splicing == e.isSplicing {
		return
	}
	r, change := e.remote, -1
	if splicing {
		change = 1
	}
	was := r.splicing > 0
	e.isSplicing, r.splicing, s.splicing = splicing, r.splicing+change, s.splicing+change
	if is := r.splicing > 0; is != was && s.Prefer != nil {
		s.Prefer(r.id, is)
	}
}

// Hurried implements group.Hurried. A shard reads one block a step, and takes no payment until it has caught up.
func (s *shard) Hurried() bool { return s.splicing > 0 || s.blocks.Behind() }
