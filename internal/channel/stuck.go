package channel

import (
	"fmt"

	"harborlane.example/spliced/internal/onchain"
)

// stuckBlocks is how long a signed splice may stay out of the chain before the operator hears of it.
const stuckBlocks = 144

// stuck says why the open splice may never end by itself, or returns "". Our signatures cannot be taken
// back, so only a transaction that spends the funding ends it, and which one is the operator's choice.
func (c *Channel) stuck() string {
	if c.lacksCommitment() {
		return noCommitment
	}
	if c.Stage != active || c.splice.candidateCount() == 0 {
		return ""
	}
	// A settlement's candidates end by death, which BOLT 2 does not have.
	alive, old := c.part() != nil, false
	for k, is := range c.candidates {
		if at := c.env.fate(k).ConfirmedAt; at != 0 {
			return c.unlocked(at)
		}
		alive = alive || !c.env.conflicted(k)
		old = old || is.binding && !is.dead && k.Height != 0 && c.env.Height >= k.Height+stuckBlocks
	}
	switch withdrawn := as[*standardSplice](c).clearingAlarm(); {
	case withdrawn != "":
		return withdrawn
	case !alive:
		return "an input of the open splice was spent elsewhere; only a replacement or a force-close ends it"
	case old:
		return fmt.Sprintf("an open splice has not been mined in %d blocks; have it bumped, or force-close", stuckBlocks)
	}
	return ""
}

// unlocked is stuck for a splice that was mined at that height. A member's may wait for as long as it sleeps.
func (c *Channel) unlocked(at int32) string {
	if c.part() != nil || !c.Online() || c.env.Height < at+stuckBlocks {
		return ""
	}
	return fmt.Sprintf("the peer has not locked a splice that is %d blocks deep; only a force-close ends it", stuckBlocks)
}

// forcedInVain reports whether a commitment has failed to replace a cooperative close that is long overdue.
func (c *Channel) forcedInVain() bool {
	cl := &c.Closing
	return cl.Forced && c.Guard.MayPublish() && cl.SignedAt != 0 && cl.Progress.Kind == onchain.Unspent && c.env.Height >= cl.SignedAt+stuckBlocks
}
