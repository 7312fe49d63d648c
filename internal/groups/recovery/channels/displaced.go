package channels

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A reorg can take a recovered channel's commitment out of the chain. Its channel is then open again, and its money in no balance.

// rivals reports whether two recovered channels are for different commitments on one funding.
func rivals(a, b *Channel) bool {
	return a != b && a.Recovers() && b.Recovers() && a.Funding.OutPoint == b.Funding.OutPoint
}

// isDisplaced is false for format 4's recovered channels, which began before they had found anything.
func (e *Channel) isDisplaced() bool {
	return e.Recovers() && e.Funding.OutPoint != wire.OutPoint{} && e.Progress().Kind == onchain.Unspent
}

// reopened leaves out a recovered channel that may be a stranger's gift, as LostHTLCs does, and one whose rival is mined.
func (s *lostChannels) reopened(e *Channel) bool {
	return e.isDisplaced() && (s.Birth > 0 || e.ID != ln.ChannelID{}) &&
		!slices.ContainsFunc(s.Active(), func(other *Channel) bool { return rivals(e, other) && !other.isDisplaced() })
}

// countClosed takes a newly recovered channel from its peer's open ones, unless a rival has done so.
func (s *lostChannels) countClosed(e *Channel) {
	switch r := s.takeDisowned(e.Funding.OutPoint); {
	case s.hasRival(e):
	case r != nil: // with no backup, the recovered channel does not know its peer
		s.countOneLess(r, r.id)
	default:
		s.countOneLess(e.peer, e.Peer)
	}
}

func (s *lostChannels) countOneLess(r *Peer, peer ln.NodeID) {
	r.disowned = max(0, r.disowned-1)
	s.countOpen(r, max(r.disowned, s.search.leads.open(peer)-1))
}

func (s *lostChannels) hasRival(e *Channel) bool {
	return slices.ContainsFunc(s.Active(), func(other *Channel) bool { return rivals(e, other) })
}

// undoRecovery is for one that has waited in vain. If its commitment is mined after all, it is a stray again.
func (s *lostChannels) undoRecovery(e *Channel) {
	if s.search == nil || !e.isDisplaced() {
		return
	}
	s.explain(func(u unexplained) bool { return u.Channel == e.Alias })
	if !s.hasRival(e) {
		e.peer.countDisowned(true)
		s.countOpen(e.peer, s.search.leads.open(e.Peer)+1)
	}
}

func (r *Peer) countDisowned(used bool) {
	r.disowned++
	r.lostUse = r.lostUse || used
}
