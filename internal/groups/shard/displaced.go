package shard

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
)

// A reorg can take a stand-in's commitment out of the chain. Its channel is then open again, and its money in no balance.

// rivals reports whether two stand-ins are for different commitments on one funding.
func rivals(a, b *entry) bool {
	return a != b && a.Recovers() && b.Recovers() && a.Funding.OutPoint == b.Funding.OutPoint
}

// isDisplaced is false for format 4's stand-ins, which began before they had found anything.
func (e *entry) isDisplaced() bool {
	return e.Recovers() && e.Funding.OutPoint != wire.OutPoint{} && e.Progress().Kind == onchain.Unspent
}

// reopened leaves out a stand-in that may be a stranger's gift, as LostHTLCs does, and one whose rival is mined.
func (s *lostChannels) reopened(e *entry) bool {
	return e.isDisplaced() && (s.Birth > 0 || e.ID != ln.ChannelID{}) &&
		!slices.ContainsFunc(s.table.Active(), func(other *entry) bool { return rivals(e, other) && !other.isDisplaced() })
}

// countClosed takes a new stand-in's channel from its peer's open ones, unless a rival has done so.
func (s *lostChannels) countClosed(e *entry) {
	switch r := s.takeDisowned(e.Funding.OutPoint); {
	case s.hasRival(e):
	case r != nil: // with no backup, the stand-in does not know its peer
		s.countOneLess(r, r.id)
	default:
		s.countOneLess(e.remote, e.Peer)
	}
}

func (s *lostChannels) countOneLess(r *remote, peer ln.NodeID) {
	r.disowned = max(0, r.disowned-1)
	s.countOpen(r, max(r.disowned, s.search.leads.open(peer)-1))
}

func (s *lostChannels) hasRival(e *entry) bool {
	return slices.ContainsFunc(s.table.Active(), func(other *entry) bool { return rivals(e, other) })
}

// undoStandIn is for one that has waited in vain. If its commitment is mined after all, it is a stray again.
func (s *lostChannels) undoStandIn(e *entry) {
	if s.search == nil || !e.isDisplaced() {
		return
	}
	s.explain(func(u unexplained) bool { return u.Channel == e.Alias })
	if !s.hasRival(e) {
		e.remote.countDisowned(true)
		s.countOpen(e.remote, s.search.leads.open(e.Peer)+1)
	}
}

func (r *remote) countDisowned(used bool) {
	r.disowned++
	r.lostUse = r.lostUse || used
}
