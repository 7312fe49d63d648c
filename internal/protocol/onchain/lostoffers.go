package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// A forward that only a lost state has offered may have an output in the peer's newer commitment. That output is never tied to
// the forward, since another payer's could have the same script. But it is timed out, and its payer waits for the result.

// findLostOffers explains such outputs by the terms in their payers' onions. It waits for the expiry, so that a peer
// which gives the terms itself comes first. As in mayTimeOut, the peer must have named the point.
func (t *pass) findLostOffers() {
	closed := &t.state.Close
	if !closed.Named || closed.Point != t.state.NewerPoint || t.state.NewerMute || t.ownCommitment() {
		return
	}
	var open map[string][]*output
	for i := range t.snap.HTLCs {
		if h := &t.snap.HTLCs[i]; h.ID >= UnrecordedID && !h.Own && t.Open(i) && t.reached(int32(h.Expiry)) {
			if open == nil {
				open, _ = t.unexplainedByScript()
			}
			t.tryExpiry(open, hashes.RIPEMD160(h.Hash), h.Expiry)
		}
	}
}

// Contests reports whether the chain has yet to decide, as of a height, between our timeout of a lost offer with
// that hash and the peer's claim. A refund of its payer before then could be at our cost. A claim never ends the contest, since its preimage
// has yet to come back from the shard of the hash.
func (c *Monitor) Contests(hash ln.Hash, height int32) bool {
	short := hashes.RIPEMD160(hash)
	return slices.ContainsFunc(c.state.Outputs, func(o output) bool {
		u := c.unreadAt(&o)
		return c.timesOutUnread(u) && u.Terms.ScriptHash() == short && (o.SpentAt == 0 || !o.TimedOut || chain.Depth(o.SpentAt, height) < chain.FinalDepth)
	})
}

// unexplainedByScript returns the unspent outputs that could be offers of ours, and their amounts.
func (c *Monitor) unexplainedByScript() (open map[string][]*output, amounts []ln.Sat) {
	open = map[string][]*output{}
	for i := range c.state.Outputs {
		if o := &c.state.Outputs[i]; o.SpentAt == 0 && c.unexplained(o) && !c.isPeersBalance(o) {
			script := string(c.unreadAt(o).Script)
			open[script], amounts = append(open[script], o), append(amounts, o.Amount)
		}
	}
	return open, amounts
}
