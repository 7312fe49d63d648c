package shard

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/recovery/losthtlcs"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A phone may show its debt note long after a restored hub has archived the note's channel.
// So a hub keeps enough of each closed channel to check a note.

// maxArchivedPushes bounds each list in one peer's row. The oldest go first, and the channels that closed stale go last.
const maxArchivedPushes = 32

type archivedPushes struct {
	Channels []*splicing.PushArchive `cbor:"1,keyasint"`
	// Refused has the newest forwards to the peer that were failed because a restart had interrupted them. They have no Amount.
	Refused []*losthtlcs.LatePush `cbor:"2,keyasint,omitempty"`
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

// noteInterrupted takes a forward that is failed although a lost state may have owed it as a push. A dishonest payee shows its note only afterwards.
func (s *repayments) noteInterrupted(o *htlc.Outgoing) {
	if s.Sell == nil || !htlc.IsPlainForward(o.Origin) || !format.Has(format.LatePushes) {
		return
	}
	if peer := cmp.Or(o.Peer, s.payeeOf(o.Channel)); peer != (ln.NodeID{}) && s.owns(peer) {
		key, row := s.archivedPushesOf(peer)
		row.Refused = append(row.Refused[max(0, len(row.Refused)+1-maxArchivedPushes):], &losthtlcs.LatePush{HTLC: switchkit.ReadForward(o.Origin).HTLC, Hash: o.Hash})
		s.env.Put(key, codec.Marshal(row))
	}
}

// bookIfRefunded takes the debt of a note, and has it booked as a loss once if its payer has been refunded.
func (s *repayments) bookIfRefunded(peer ln.NodeID, push *events.Unpushed) {
	key, row := s.archivedPushesOf(peer)
	if i := slices.IndexFunc(row.Refused, func(l *losthtlcs.LatePush) bool { return l.Hash == push.Hash }); i >= 0 {
		late := row.Refused[i]
		row.Refused, late.Amount = slices.Delete(row.Refused, i, i+1), push.Amount.Msat()
		s.env.Put(key, codec.Marshal(row))
		s.htlcSwitch.Recovery.PayLate(late)
	}
}

// Removed implements htlcswitch.Channels.
func (l *links) Removed(alias ln.ShortID, id uint64) (removed, mayYet bool) {
	if e := l.table.Get(alias); e != nil {
		return channel.HasRemoved(e.Channel, id), channel.MayRemove(e.Channel, id)
	}
	if l.feed != nil { // A cooperative close of a state that we have leaves no HTLC.
		for row := range l.feed.Between(&op.ChannelBooks{Channel: alias}, &op.ChannelBooks{Channel: alias}) {
			b := codec.Stored[op.ChannelBooks](row)
			removed = !b.Unrecorded && len(b.Claimed) == 0 && len(b.Lost) == 0
		}
	}
	return removed, false
}
