package shard

import (
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/network/peer"
)

// vouch keeps a full machine from closing a peer's link to make room. It waits at the gate, since a relay is told.
func (s *shard) vouch(r *remote) {
	if link := r.link; link != nil {
		r.vouched = true
		s.env.Emit(group.Free{}, func() { peer.Vouch(link) })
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

// notePause counts the channels that are paused.
func (s *shard) notePause(e *entry, paused bool) {
	switch {
	case paused == e.isPaused:
	case paused:
		e.isPaused, s.paused = true, s.paused+1
	default:
		e.isPaused, s.paused = false, s.paused-1
	}
}

// Priority implements group.Prioritized. A shard reads one block a step, and takes no payment until it has caught up.
func (s *shard) Priority() group.Priority {
	switch {
	case s.paused > 0:
		return group.Urgent
	case s.splicing > 0 || s.blocks.Behind():
		return group.Hurried
	}
	return group.Normal
}
