package channel

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/ln"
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

// The words of a refusal by these settings. A peer that is told them does not try again.
const (
	noSuchChannel   = "we take no channel "
	onlySettlements = "we take splices only in settlements"
)

func ruledOut(reason string) bool {
	return strings.HasPrefix(reason, noSuchChannel) || reason == onlySettlements
}

func (a *Acceptance) checkOpen(peer ln.NodeID, capacity ln.Sat) error {
	if a.NoOpens && !slices.Contains(a.OpensFrom, peer) {
		return errors.New("we take no channels from this peer")
	}
	if err := a.checkSize(capacity, -1); err != nil {
		return err
	}
	return a.checkSize(capacity, 1)
}

// checkSize looks only the way that the peer moves the capacity, so it can always come nearer the bounds.
func (a *Acceptance) checkSize(capacity, peerDelta ln.Sat) error {
	switch {
	case peerDelta < 0 && capacity < a.MinCapacity:
		return fmt.Errorf(noSuchChannel+"below %d sat", a.MinCapacity)
	case peerDelta > 0 && a.MaxCapacity != 0 && capacity > a.MaxCapacity:
		return fmt.Errorf(noSuchChannel+"above %d sat", a.MaxCapacity)
	}
	return nil
}
