package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// On a disk that may be old, an offer that was waiting may have been made since, or refused. So it is never made,
// and is refused only once its channel's peer has confirmed that disk.

var (
	errInterrupted = op.Errorf(op.PeerOffline, "the payment was waiting for its channel when the node stopped")
	errMayBeMade   = op.Errorf(op.OutcomeUnknown, "a channel's state was lost, and this payment may have been made in that state")
)

// epochKey holds the epoch of the last leader of a cluster's shard.
var epochKey = []byte(keyspace.RecoveryEpoch)

// enterEpoch reports whether what waits in the store may be from before a loss. A cluster's first leader
// of an epoch deals with all of that, so a later one finds only what has come since.
func (s *shard) enterEpoch() (old bool) {
	if s.trust.Alone || !s.trust.MayHaveLostRecords() {
		return s.trust.Alone
	}
	epoch := binary.AppendUvarint(nil, s.trust.Epoch())
	if old = !bytes.Equal(s.env.Get(epochKey), epoch); old {
		s.env.Put(epochKey, epoch)
	}
	return old
}

// noteYounger takes a stand-in that a backup of our own has identified. If this disk never had that channel, the disk is old.
// A peer can pay us in the shape of one that it did have.
func (s *shard) noteYounger(e *entry) {
	if !s.trust.Alone || s.Birth > 0 || s.trust.Rollbacks > 0 { // which explains it already
		return
	}
	for closed := range channel.Closed(s.env, 0) {
		if closed.ID == e.ID {
			return
		}
	}
	s.htlcSwitch.Outdated()
}

// doubt reports whether any of the channels has taken the offer into its care. A forward goes to all of them at
// once, since each must watch for its preimage before the incoming HTLC expires.
func (s *shard) doubt(choices []*entry, o htlc.Offer) (taken bool) {
	for _, e := range choices {
		if taken && !htlc.IsForward(o.Origin) {
			break
		}
		if e.Doubt(o) {
			s.table.Touch(e)
			taken = true
		}
	}
	return taken
}

// ended passes on how an offer ended in one channel. The failure of a doubted forward waits for the peer's others.
func (s *shard) ended(e *entry, origin []byte, o htlc.Outcome) {
	elsewhere := func(other *entry) bool { return other != e && channel.MayHavePaid(other.Channel, origin) }
	if o.Preimage != nil || !htlc.IsForward(origin) || !slices.ContainsFunc(e.remote.channels, elsewhere) {
		s.htlcSwitch.Resolved(origin, o)
	}
}

// carries reports whether a forward is under way here already: an override has taken back only its payer's shard.
func carries(e *entry, o htlc.Offer) bool {
	return e.Carries(o.Origin) || slices.ContainsFunc(e.remote.parked, func(p *parked) bool { return htlc.SameOrigin(p.offer.Origin, o.Origin) })
}

// MayBeOld implements htlcswitch.Channels.
func (l *links) MayBeOld(channel ln.ShortID, peer ln.NodeID) bool {
	if _, epoch, ok := l.seller.Order(channel); ok {
		return l.trust.Doubts(epoch)
	}
	return l.trust.Alone || slices.ContainsFunc(l.choices(channel, peer), func(e *entry) bool { return e.Guard.Restored() })
}

// cleared takes an offer back from a channel that never carried it. A payment of ours may have gone by any of the peer's.
func (s *shard) cleared(e *entry, o htlc.Offer) {
	own, others := !htlc.IsForward(o.Origin), e.remote.channels
	switch {
	case own && s.doubt(others, o):
	case own && slices.ContainsFunc(others, func(e *entry) bool { return e.Guard.Proved && !e.Closing.Progress.Settled }):
		s.htlcSwitch.Resolved(o.Origin, htlc.Outcome{OnChain: true, Local: errMayBeMade})
	default:
		s.ended(e, o.Origin, htlc.Outcome{Local: errInterrupted})
	}
}
