package shard

import (
	"slices"

	"harborlane.example/spliced/internal/op"
)

// doubts says why a restored node may have money that its balance lacks.
func (s *lostChannels) doubts() (d op.Doubts) {
	if r := (staleChannels{s.host, s}).progress(); r.Halted || r.Channels > 0 {
		d |= op.DoubtStale
	}
	if slices.ContainsFunc(s.table.Active(), func(e *entry) bool { return e.LostHTLCs() > 0 }) {
		d |= op.DoubtHTLCs
	}
	if slices.ContainsFunc(s.table.Active(), func(e *entry) bool { return e.Untraced() || s.reopened(e) }) {
		d |= op.DoubtOpen
	}
	if (s.Birth > 0 || s.trust.Rollbacks > 0) && s.awaitsClose() { // A channel may be younger than the backup.
		d |= op.DoubtOpen
	}
	if s.Birth == 0 {
		return d
	}
	if s.search.LostHTLCs {
		d |= op.DoubtHTLCs
	}
	if len(s.search.Unexplained) > 0 && d&op.DoubtHTLCs == 0 {
		d |= op.DoubtOutput
	}
	if !s.searchIsCurrent() {
		d |= op.DoubtUnread
	}
	dials := false
	for _, r := range s.peers {
		if len(r.addrs) == 0 {
			continue
		}
		dials = true
		if len(s.search.leads.lost(r.id)) == 0 {
			d |= op.DoubtBackup
		}
	}
	if s.Coordinator || !dials {
		d |= op.DoubtPeers
	}
	return d
}

// awaitsClose reports whether a peer that we dial has been asked to close a channel that the disk has no record of.
func (s *lostChannels) awaitsClose() bool {
	for _, r := range s.peers {
		if len(r.addrs) > 0 && s.search != nil && (r.disowned > 0 || s.search.leads.open(r.id) > 0) {
			return true
		}
	}
	return false
}
