package closing

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/protocol/channel/events"
)

// An earlier release forgot the txid of a cooperative close that it forced. The wallet still has that close, and counts it.

func (c *Cooperative) mayLackAgreed() bool {
	return c.Forced && !c.Guarded && c.RemoteScript != nil && c.Agreed == chainhash.Hash{} && !c.host.Standing().Spent
}

// FindAgreed leaves out a channel with a candidate, which signs no close.
func (c *Cooperative) FindAgreed() {
	if c.mayLackAgreed() && !c.host.HasCandidates() {
		c.host.Raise(&events.FindClose{Funding: c.host.Funding().OutPoint})
	}
}

// CloseFound answers FindClose.
func (c *Cooperative) CloseFound(id chainhash.Hash) {
	if c.mayLackAgreed() || c.staleWatch.mislaid && c.lacksUndoneClose() {
		c.Agreed = id
	}
}
