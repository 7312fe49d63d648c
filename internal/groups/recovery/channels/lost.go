package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// lostChannels is the service that finds the closes of channels which the store has no record of, and has their peers close the rest.
type lostChannels struct {
	*Host
	// noneUnclosed says that no lost channel is known to await its close.
	noneUnclosed bool
	search       *search
	followUps    []*followUp
	claims       strayClaims
	receipts     lostReceipts
	archive      archiveIndex
	// restoredRoom is the bound on strays after a sign of a loss, once this leader has needed it.
	restoredRoom int
	// heardAll says that reportStoredProofs has run.
	heardAll bool
	// disowned has the peer of each channel that counts toward that peer's disowned, if we dial it.
	disowned map[ln.ChannelID]ln.NodeID
}

func (s *lostChannels) start(r *service.Registry) {
	s.Switch.Restore.ProcessBegan(s.Disk.Began)
	s.archive.store = s.Env
	r.OnRelease(s.release)
	r.OnBlock(s.findStrays)
	r.OnBlock(s.noteTip)
	r.OnBlock(s.findAgreedCloses)
	r.OnBlock(s.reportUnclosed)
	r.OnStep(service.Prepare, s.tickFollowUps)
	r.OnStep(service.Prepare, s.reportStoredProofs)
	service.OnEvent(r, s.rescanned)
	service.OnEvent(r, s.judgeAge)
	s.claims.start(r)
	s.receipts.start(r)
	otherShards{s}.start(r)
	s.startSearch()
}

// connected takes a peer's new connection.
func (s *lostChannels) connected(r *Peer) {
	if s.search != nil && s.search.leads.open(r.id) > 0 {
		s.followUp(r)
	}
	s.claimFrom(r)
	if s.search != nil {
		otherShards{s}.introduce(s.search.leads.lost(r.id))
	}
}

// foundAll reports whether every close up to a height has been looked at.
func (s *lostChannels) foundAll(height int32) bool {
	return s.search != nil && s.searchIsCurrent() && !s.search.due && len(s.claims.open) == 0 && height <= s.Shared.Height
}

// hasEnded reports whether the store knows a peer's channel as closed, or as never funded.
func (s *lostChannels) hasEnded(peer ln.NodeID, id ln.ChannelID) bool {
	return s.archive.hasID(peer, id) || slices.Contains(s.forgottenWith(peer).IDs, id)
}

// salvaging reports whether the search has evidence of lost state to work on. Otherwise it only watches.
func (s *lostChannels) salvaging() bool {
	x := s.search
	return x != nil && (s.lostRecords() || x.Behind != nil || len(x.leads.byHint) > 0 || len(x.Unexplained) > 0 || len(s.claims.open) > 0)
}

// release follows a move of slots, from a shard that is not salvaging.
func (s *lostChannels) release() {
	if x := s.search; x != nil {
		x.leads, x.pool = s.loadLeads(), nil
	}
}

// lostRecords reports whether the node is known to have lost some, and lostForwards whether it is also a hub.
func (s *lostChannels) lostRecords() bool {
	return s.search != nil && (s.Birth > 0 || s.Gate.Rollbacks > 0)
}

func (s *lostChannels) lostForwards() bool { return s.Coordinator && s.lostRecords() }
