package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// doubts says why a restored node may have money that its balance lacks.
func (s *lostChannels) doubts() (d op.Doubts) {
	if r := (staleChannels{s.Host, s}).progress(); r.Halted || r.Channels > 0 {
		d |= op.DoubtStale
	}
	if slices.ContainsFunc(s.Active(), func(e *Channel) bool { return e.LostHTLCs() > 0 }) {
		d |= op.DoubtHTLCs
	}
	if slices.ContainsFunc(s.Active(), func(e *Channel) bool { return e.Untraced() || s.reopened(e) }) {
		d |= op.DoubtOpen
	}
	if (s.Birth > 0 || s.Gate.Rollbacks > 0) && s.awaitsClose() { // A channel may be younger than the backup.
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
	for _, id := range s.PeerIDs() {
		r := s.Peer(id)
		if !r.Dialled() {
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
	for _, id := range s.PeerIDs() {
		r := s.Peer(id)
		if r.Dialled() && s.search != nil && (r.disowned > 0 || s.search.leads.open(r.id) > 0) {
			return true
		}
	}
	return false
}

// PhonePayouts returns the scripts to which its peers' commitments may pay a phone's balance.
func PhonePayouts(ring *keys.Ring) (scripts [][]byte) {
	pool := channel.PaymentKeys{Layout: 1, Size: smallPool}
	for n := range pool.Count(0) {
		scripts = append(scripts, onchain.Payout(ring, ln.NodeID{}, pool.Key(0, n)).Output())
	}
	return scripts
}
