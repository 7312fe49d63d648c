package shard

import "harborlane.example/spliced/internal/op"

// wake asks the operator to start the app of a channel's peer.
func (s *shard) wake(e *entry, w op.Wake) {
	w.Peer, w.Channel = e.Peer, e.Alias
	s.report(&w)
}

// awake reports whether a channel is online and its peer is known to be running.
func (s *shard) awake(e *entry) bool { return e.Online() }
