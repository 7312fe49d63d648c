package splicing

import (
	"fmt"

	"harborlane.example/spliced/internal/protocol/channel/base"
)

// Stuck says why the open splice may never end by itself, or returns "". Our signatures cannot be taken
// back, so only a transaction that spends the funding ends it, and which one is the operator's choice.
func (sp *Splicer) Stuck() string {
	if sp.host.LacksCommitment() {
		return NoCommitment
	}
	if sp.AwaitsSignature() {
		return awaitedSignature
	}
	if !sp.host.Condition().Active || sp.splice.candidateCount() == 0 {
		return ""
	}
	alive, old, diedAt := false, false, int32(0)
	for k, is := range sp.Candidates {
		if at := k.fate(sp.node).ConfirmedAt; at != 0 {
			return sp.unannounced(at, "locked a splice that is")
		}
		diedAt = max(diedAt, k.fate(sp.node).ConflictAt)
		alive = alive || !k.conflicted(sp.node)
		old = old || is.binding && !is.dead && k.Height != 0 && sp.node.Height >= k.Height+base.StuckBlocks
	}
	switch withdrawn := as[*standardSplice](sp).clearingAlarm(); {
	case withdrawn != "":
		return withdrawn
	case !alive && sp.part() != nil: // A settlement's candidates end by death, which BOLT 2 does not have.
		return sp.unannounced(diedAt, "dropped a splice whose conflict is")
	case !alive:
		return "an input of the open splice was spent elsewhere; only a replacement or a force-close ends it"
	case old:
		return fmt.Sprintf("an open splice has not been mined in %d blocks; have it bumped, or force-close", base.StuckBlocks)
	}
	return ""
}

// unannounced is Stuck for a splice that was decided at that height. A member's may wait for as long as it sleeps,
// and then until it has caught up.
func (sp *Splicer) unannounced(at int32, what string) string {
	justBack := sp.node.Height < sp.session.onlineAt+letGoAfter
	if !sp.host.Online() || sp.node.Height < at+base.StuckBlocks || sp.part() != nil && justBack {
		return ""
	}
	return fmt.Sprintf("the peer has not %s %d blocks deep; only a force-close ends it", what, base.StuckBlocks)
}

// NoCommitment is the alarm of a channel for which MinedUnsigned holds.
const NoCommitment = "a splice has been mined on which our state has no commitment: waiting for the peer to close"
