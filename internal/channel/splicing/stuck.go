package splicing

import (
	"fmt"

	"harborlane.example/spliced/internal/channel/base"
)

// Stuck says why the open splice may never end by itself, or returns "". Our signatures cannot be taken
// back, so only a transaction that spends the funding ends it, and which one is the operator's choice.
func (sp *Splicer) Stuck() string {
	if sp.host.LacksCommitment() {
		return NoCommitment
	}
	if !sp.host.Condition().Active || sp.splice.candidateCount() == 0 {
		return ""
	}
	// A settlement's candidates end by death, which BOLT 2 does not have.
	alive, old := sp.part() != nil, false
	for k, is := range sp.Candidates {
		if at := k.fate(sp.node).ConfirmedAt; at != 0 {
			return sp.unlocked(at)
		}
		alive = alive || !k.conflicted(sp.node)
		old = old || is.binding && !is.dead && k.Height != 0 && sp.node.Height >= k.Height+base.StuckBlocks
	}
	switch withdrawn := as[*standardSplice](sp).clearingAlarm(); {
	case withdrawn != "":
		return withdrawn
	case !alive:
		return "an input of the open splice was spent elsewhere; only a replacement or a force-close ends it"
	case old:
		return fmt.Sprintf("an open splice has not been mined in %d blocks; have it bumped, or force-close", base.StuckBlocks)
	}
	return ""
}

// unlocked is stuck for a splice that was mined at that height. A member's may wait for as long as it sleeps.
func (sp *Splicer) unlocked(at int32) string {
	if sp.part() != nil || !sp.host.Online() || sp.node.Height < at+base.StuckBlocks {
		return ""
	}
	return fmt.Sprintf("the peer has not locked a splice that is %d blocks deep; only a force-close ends it", base.StuckBlocks)
}

// NoCommitment is the alarm of a channel for which MinedUnsigned holds.
const NoCommitment = "a splice has been mined on which our state has no commitment: waiting for the peer to close"
