package splicing

import (
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/splice"
)

// A push waits for the channel's open splice, which may pay too little to be mined. The hub first replaces a standard one at its own
// cost. If that does not help, it pays each push that waits by a new channel.
const (
	// A splice is overdue when so many blocks have left it out.
	overdueBlocks = 6
	// pushPatience is for how many blocks a push then waits, from when its payee is online. Neither cure works without the payee.
	pushPatience = 30
)

const behindOverdue = "waiting for the channel's earlier splice, which is slow to be mined"

// unminedFor is how many blocks have left the open splice out. It is zero if there is none, or a block has it.
func (sp *Splicer) unminedFor() (blocks int32) {
	for k := range sp.Candidates {
		if k.fate(sp.node).ConfirmedAt != 0 {
			return 0
		}
		if k.Height != 0 {
			blocks = max(blocks, sp.node.Height-k.Height)
		}
	}
	return blocks
}

// heldUp lists the pushes that wait for an overdue splice.
func (sp *Splicer) heldUp() (pushes []*request) {
	if sp.Request == nil || sp.unminedFor() < overdueBlocks {
		return nil
	}
	for r := range sp.unfinished {
		if r.Push.Amount > 0 && r.queued() {
			pushes = append(pushes, r)
		}
	}
	return pushes
}

func (sp *Splicer) freePushes() {
	pushes := sp.heldUp()
	if len(pushes) == 0 || !sp.host.Online() || sp.Forgetful() {
		return
	}
	for _, r := range pushes {
		switch {
		case r.Hindered == 0:
			r.hinder(behindOverdue)
		case sp.node.Height >= r.Hindered+pushPatience:
			r.finish(op.SpliceFailed, fmt.Sprintf("after %d blocks: %s", pushPatience, behindOverdue))
		}
	}
	if r := sp.Request; r.push().Amount > 0 {
		as[*standardSplice](sp).hasten(r.FeeLimit)
	}
}

// hasten replaces the peer's splice at the market's rate, at most once in a block. It takes a nil splice.
func (s *standardSplice) hasten(feeLimit ln.Sat) {
	last := s.last()
	if last == nil || s.bumping() || s.unfinished() != nil || s.hastenedAt == s.sp.node.Height || s.sp.node.Unpriced {
		return
	}
	if rate := s.sp.node.Market(); rate >= splice.ReplacingFeeRate(last.Tx.FeeRate) {
		s.bump, s.hastenedAt = &bump{rate: rate, limit: feeLimit}, s.sp.node.Height
	}
}
