package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/onchain"
)

// An earlier release forgot the txid of a cooperative close that it forced. The wallet still has that close, and counts it.

func (cl *closing) mayLackAgreed() bool {
	return cl.Forced && !cl.Guarded && cl.RemoteScript != nil && cl.Agreed == chainhash.Hash{} && cl.Progress.Kind == onchain.Unspent
}

// findAgreed leaves out a channel with a candidate, which signs no close.
func (c *Channel) findAgreed() {
	if c.Closing.mayLackAgreed() && c.Splicer.CandidateCount() == 0 {
		c.raise(&events.FindClose{Funding: c.Funding.OutPoint})
	}
}

// CloseFound answers FindClose.
func (c *Channel) CloseFound(id chainhash.Hash) {
	if c.Closing.mayLackAgreed() || c.staleWatch.mislaid && c.lacksUndoneClose() {
		c.Closing.Agreed = id
	}
}
