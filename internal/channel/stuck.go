package channel

import (
	"fmt"
	"slices"
)

// stuckBlocks is how long a signed splice may stay out of the chain before the operator hears of it.
const stuckBlocks = 144

// stuck says why the open splice may never end by itself, or returns "". Our signatures cannot be taken
// back, so only a transaction that spends the funding ends it, and which one is the operator's choice.
func (c *Channel) stuck() string {
	mined := func(k *candidate) bool { return c.env.Ledger.Fate(k.OutPoint.Hash).ConfirmedAt != 0 }
	alive := func(k *candidate) bool {
		return k.Standard == nil || !c.final(c.env.Ledger.Fate(k.OutPoint.Hash).ConflictAt)
	}
	old := func(k *candidate) bool {
		return k.Signed && !k.DeadSent && k.Height != 0 && c.env.Height >= k.Height+stuckBlocks
	}
	switch {
	case c.Stage != active || len(c.Candidates) == 0 || slices.ContainsFunc(c.Candidates, mined):
	case !slices.ContainsFunc(c.Candidates, alive):
		return "an input of the open splice was spent elsewhere; only a replacement or a force-close ends it"
	case slices.ContainsFunc(c.Candidates, old):
		return fmt.Sprintf("a signed splice has not been mined in %d blocks; have it bumped, or force-close", stuckBlocks)
	}
	return ""
}
