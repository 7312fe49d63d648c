package base

import (
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// Acceptance says which of a peer's opens and splices we take. The zero value takes all. It never
// binds what we ask for ourselves.
type Acceptance struct {
	// NoOpens refuses every peer's opens, except those of the peers in OpensFrom.
	NoOpens   bool
	OpensFrom []ln.NodeID
	// A peer may not open or splice a channel to below MinCapacity or, unless it is zero, above MaxCapacity.
	MinCapacity, MaxCapacity ln.Sat
	// NoStandardSplices leaves peers only settlements.
	NoStandardSplices bool
}

// CheckOpen says why we would not take a peer's new channel.
func (a *Acceptance) CheckOpen(peer ln.NodeID, capacity ln.Sat) error {
	if a.NoOpens && !slices.Contains(a.OpensFrom, peer) {
		return errors.New("we take no channels from this peer")
	}
	if err := a.CheckSize(capacity, -1); err != nil {
		return err
	}
	return a.CheckSize(capacity, 1)
}

// CheckSize looks only the way that the peer moves the capacity, so it can always come nearer the bounds.
func (a *Acceptance) CheckSize(capacity, peerDelta ln.Sat) error {
	switch {
	case peerDelta < 0 && capacity < a.MinCapacity:
		return lnwire.AbortPolicy.Errorf("we take no channel below %d sat", a.MinCapacity)
	case peerDelta > 0 && a.MaxCapacity != 0 && capacity > a.MaxCapacity:
		return lnwire.AbortPolicy.Errorf("we take no channel above %d sat", a.MaxCapacity)
	}
	return nil
}
