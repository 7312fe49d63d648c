package deadlines

import (
	"math/bits"
	"slices"
	"time"

	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// A phone runs in runs of seconds, so it may never see a grace period end, or a block being found. While a claim
// is unanswered its channel stores how long the last run was, and waits for only half of that in the next.
// leastAsk is how long the peer is given in runs that are shorter than base.BriefAsk.
const leastAsk = 500 * time.Millisecond

// run is the latest stretch of our running in which a claim went unanswered.
type run struct {
	// Epoch is the Trust's. A run from before a restore says nothing of the peer today.
	Epoch uint64 `cbor:"1,keyasint"`
	// Since is the height of the first such run, and Height that of this one.
	Since  int32 `cbor:"2,keyasint"`
	Height int32 `cbor:"3,keyasint"`
	// Lasted is rounded down to a power of two seconds, so that it costs few writes.
	Lasted time.Duration `cbor:"4,keyasint"`
}

// asking is a channel's part in the present run.
type asking struct {
	number  int
	earlier *run
}

// unheeded reports whether the peer has had time to take an HTLC's preimage, and still can. One that we hold
// counts too while a rise calls for an early close, unless the disk may be old.
func (w *Watch) unheeded(h *commitments.HTLC) bool {
	claimed := h.Preimage != nil && w.node.Height >= h.ClaimedAt+settleGrace
	open := w.node.BlocksLeft(h) > 0 || h.Windowed && w.Run.sawDue(h, w.node.Trust.Epoch())
	return h.Incoming && open && (claimed || w.Rise.TooExpensive != 0 && !w.guard.InDoubt())
}

// sawDue reports whether we were running, unanswered, when a claim fell due. If it has a window it can then still be
// enforced after its expiry. Any other HTLC that has expired is just what an old disk would show. It takes a nil run.
func (s *run) sawDue(h *commitments.HTLC, epoch uint64) bool {
	return s != nil && s.Epoch == epoch && s.Height >= int32(h.Expiry)-ClaimAhead
}

// NoteRun comes before any look at the deadlines.
func (w *Watch) NoteRun() {
	node, stored := w.node, &w.Run
	switch {
	case node.Coordinator || !slices.ContainsFunc(w.commits.HTLCs(), w.unheeded):
		*stored, w.asking = nil, asking{}
		return
	case !node.Seeing():
		node.RecheckBy(node.Now.Add(base.BlindRecheck))
		return
	case w.asking.number != node.Runs():
		w.asking = asking{number: node.Runs()}
		now := &run{Epoch: node.Trust.Epoch(), Since: node.Height}
		if before := *stored; before != nil && before.Epoch == node.Trust.Epoch() {
			w.asking.earlier, now.Since = before, before.Since
		}
		*stored = now
	}
	s, began := *stored, node.Grace.Began()
	s.Height = node.Height
	if seconds := min(node.Now.Sub(began), 3*base.GraceTime) / time.Second; seconds > 0 {
		s.Lasted = max(s.Lasted, time.Second<<(bits.Len(uint(seconds))-1))
	}
	if s.Lasted < 2*base.GraceTime {
		node.RecheckBy(began.Add(max(time.Second, 2*s.Lasted)))
	}
}

// cannotWait reports whether an overdue claim must go on chain in this run, since the next may come too late.
func (w *Watch) cannotWait(h *commitments.HTLC) bool {
	node, earlier, last := w.node, w.asking.earlier, w.atLastCall(h)
	if !w.unheeded(h) || node.Coordinator || !node.Seeing() || node.Detached && w.guard.MayBeOld() ||
		!last && (w.guard.MayBeOld() || earlier == nil || node.Height < earlier.Since+recovery.BriefWait) {
		return false
	}
	wait := base.GraceTime
	if earlier != nil {
		least := base.BriefAsk
		if int64(h.Expiry)-int64(earlier.Height) <= ClaimAhead {
			least = leastAsk
		}
		wait = max(earlier.Lasted/2, least)
	}
	if last && !w.guard.MayBeOld() {
		wait = min(wait, base.BriefAsk)
	}
	due := node.Grace.Began().Add(wait)
	if node.Now.Before(due) {
		node.RecheckBy(due)
		return false
	}
	return true
}
