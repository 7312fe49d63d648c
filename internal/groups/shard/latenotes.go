package shard

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// A phone may show its debt note long after a restored hub has archived the note's channel.
// So a hub keeps enough of each closed channel to check a note.

// maxArchivedPushes bounds the channels in one peer's row. The oldest go first, and those that closed stale go last.
const maxArchivedPushes = 32

type archivedPushes struct {
	Channels []*splicing.PushArchive `cbor:"1,keyasint"`
}

func init() { keyspace.Declare(keyspace.ArchivedPushes, new(archivedPushes)) }

func (s *repayments) archivedPushesOf(peer ln.NodeID) (key []byte, row *archivedPushes) {
	key = append([]byte(keyspace.ArchivedPushes), peer[:]...)
	if data := s.env.Get(key); data != nil {
		return key, codec.Stored[archivedPushes](data)
	}
	return key, new(archivedPushes)
}

// archivePushes takes a channel that has ended. A stand-in may be on another shard than its peer, whose row this is.
func (s *repayments) archivePushes(e *entry) {
	if !s.Coordinator || !s.owns(e.Peer) {
		return
	}
	if archive := channel.ArchivePushes(e.Channel); archive != nil {
		key, row := s.archivedPushesOf(e.Peer)
		if len(row.Channels) >= maxArchivedPushes {
			oldest := max(0, slices.IndexFunc(row.Channels, func(a *splicing.PushArchive) bool { return !a.Stale }))
			row.Channels = slices.Delete(row.Channels, oldest, oldest+1)
		}
		row.Channels = append(row.Channels, archive)
		s.env.Put(key, codec.Marshal(row))
	}
}

// takeLateNote enters the debt of a note whose channel is archived, and reports whether that was news.
func (s *repayments) takeLateNote(peer ln.NodeID, hash ln.Hash, n *lnwire.DebtNote) bool {
	key, row := s.archivedPushesOf(peer)
	// 0.6.0 also archived channels that had another's id. So a seal that names no peer counts only once records are known to be lost.
	by := splicing.Bearer{Peer: peer, OwnsID: s.trust.Epoch() != 0}
	for _, archive := range row.Channels {
		if push := archive.Redeem(s.shared.Ring, by, hash, n); push != nil {
			s.env.Put(key, codec.Marshal(row))
			s.enterPush(peer, archive.Alias, push, true) // Only a lost state can have sealed the note.
			return true
		}
	}
	return false
}
