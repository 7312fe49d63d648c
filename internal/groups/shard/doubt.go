package shard

import (
	"slices"

	"harborlane.example/spliced/internal/channel"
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

// doubtParked is doubt for an offer that the disk has as parked. A channel that the same disk has as force-closed cannot have carried
// it since, and would raise its fee for the offer's deadline. So that one takes it only if no other does, to keep it from being made.
func (s *shard) doubtParked(choices []*entry, o htlc.Offer) bool {
	if len(o.Origin) > 0 && o.Origin[0] == htlc.OriginForward && s.mayLackChannels(choices) {
		(*links)(s).Review(o) // It may have gone by a channel that is younger than the disk.
		return true
	}
	open := slices.DeleteFunc(slices.Clone(choices), func(e *entry) bool { return e.Closing.Forced })
	return s.doubt(open, o) || s.doubt(choices, o)
}

// ended passes on how an offer ended in one channel. The failure of a doubted forward waits for the peer's others, known or lost.
func (s *shard) ended(e *entry, origin []byte, hash ln.Hash, o htlc.Outcome) {
	if o.Preimage != nil {
		activity{&s.host}.paidOut(e, origin)
	}
	if p := s.doubted.repeated(origin); p != nil {
		if o.Preimage == nil {
			return
		}
		s.doubted.drop(p)
	}
	elsewhere := func(other *entry) bool { return other != e && channel.MayHavePaid(other.Channel, origin) }
	if o.Preimage != nil || !htlc.IsForward(origin) || !slices.ContainsFunc(e.remote.channels, elsewhere) {
		s.htlcSwitch.Resolved(&htlc.Offer{Origin: origin, Hash: hash, Channel: e.Alias}, o)
	}
}

// carries reports whether a forward is under way here already: an override has taken back only its payer's shard.
func carries(e *entry, o htlc.Offer) bool {
	if htlc.IsPart(o.Origin) && channel.MayHavePaid(e.Channel, o.Origin) { // Each restore repeats such a payment's doubtful offers.
		return true
	}
	return e.Carries(o.Origin) || slices.ContainsFunc(e.remote.parked, func(p *parked) bool { return htlc.SameOrigin(p.offer.Origin, o.Origin) })
}

// MayBeOld implements htlcswitch.Channels.
func (l *links) MayBeOld(channel ln.ShortID, peer ln.NodeID) bool {
	if _, epoch, ok := l.seller.Order(channel); ok {
		return l.trust.Doubts(epoch)
	}
	if forward := peer == (ln.NodeID{}); forward && l.trust.MayHaveLostRecords() && channel.IsAlias() && l.payeeOf(channel) == (ln.NodeID{}) {
		return true // The channel may be younger than the disk.
	}
	return l.trust.Alone || slices.ContainsFunc(l.choices(channel, peer), func(e *entry) bool { return e.Guard.Restored() })
}

// cleared takes an offer back from a channel that never carried it. A payment of ours may have gone by any of the peer's.
func (s *shard) cleared(e *entry, o htlc.Offer) {
	own, others := !htlc.IsForward(o.Origin), e.remote.channels
	switch {
	case own && s.doubt(others, o):
	case own && slices.ContainsFunc(others, func(e *entry) bool { return e.Guard.Proved && !e.Progress().Settled }):
		s.htlcSwitch.Resolved(&o, htlc.Outcome{OnChain: true, Local: errMayBeMade})
	default:
		s.ended(e, o.Origin, o.Hash, htlc.Outcome{Local: errInterrupted})
	}
}
