package shard

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/protocol/channel"
)

// On a disk that may be old, an offer that was waiting may have been made since, or refused. So it is never made,
// and is refused only once its channel's peer has confirmed that disk.

// doubt reports whether any of the channels has taken the offer into its care. A forward goes to all of them at
// once, since each must watch for its preimage before the incoming HTLC expires.
func (s *shard) doubt(choices []*entry, o htlc.Outgoing) (taken bool) {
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
// it since, and would raise its fee for the offer's deadline. If there is no other, the shard keeps a forward from being made, and that one keeps any other offer.
func (s *shard) doubtParked(choices []*entry, o htlc.Outgoing) bool {
	if len(o.Origin) > 0 && isReviewed(&o, choices) && s.mayLackChannels(choices) {
		(*links)(s).Review(o) // It may have gone by a channel that is younger than the disk.
		return true
	}
	open := slices.DeleteFunc(slices.Clone(choices), func(e *entry) bool { return e.Closing.Forced })
	frozenNow := slices.ContainsFunc(choices, func(e *entry) bool { return e.Guard.RolledBack() })
	if len(open) == 0 && len(choices) > 0 && !frozenNow && htlc.IsPlainForward(o.Origin) {
		o.Peer = choices[0].Peer
		s.recovery.Doubted.Add(&channels.DoubtedPart{Offer: o, Repeated: true})
		return true
	}
	return s.doubt(open, o) || s.doubt(choices, o)
}

// ended passes on how an offer ended in one channel. The failure of a doubted forward waits for the peer's others, known or lost.
func (s *shard) ended(e *entry, origin []byte, hash ln.Hash, paid ln.Msat, o htlc.Outcome) {
	if channel.Dismissed(e.Channel, origin) {
		return
	}
	if o.Preimage != nil {
		s.notifier.announce(origin, o.Preimage)
		activity{&s.host}.paidOut(e, origin)
		s.dismissCopies(e, origin)
	} else if s.awaitPayout(e, origin, hash, o) {
		return
	}
	if p := s.recovery.Doubted.Repeated(origin); p != nil {
		if o.Preimage == nil {
			return
		}
		s.recovery.Doubted.Drop(p)
	}
	elsewhere := func(other *entry) bool { return other != e && channel.MayHavePaid(other.Channel, origin) }
	if o.Preimage != nil || !htlc.IsForward(origin) || !slices.ContainsFunc(e.remote.channels, elsewhere) {
		s.resolved(&htlc.Outgoing{Origin: origin, Hash: hash, Channel: e.Alias, Amount: paid}, o)
	}
}

// resolved gives the switch the outcome of an offer that may have been in doubt.
func (s *shard) resolved(offer *htlc.Outgoing, o htlc.Outcome) {
	if o.Local == channels.ErrInterrupted {
		s.repayments.noteInterrupted(offer)
	}
	s.htlcSwitch.Resolved(offer, o)
}

// dismissCopies keeps the peer's other channels from booking a doubted offer that one of them has settled.
func (s *shard) dismissCopies(e *entry, origin []byte) {
	if !channel.MayHavePaid(e.Channel, origin) {
		return
	}
	for _, other := range e.remote.channels {
		if other != e && channel.DismissDoubted(other.Channel, origin) {
			s.table.Touch(other)
		}
	}
}

// awaitPayout holds back a stale channel's failure of a forward, while a payout that it may be given has no payer.
func (s *shard) awaitPayout(e *entry, origin []byte, hash ln.Hash, o htlc.Outcome) bool {
	if !o.OnChain || o.Local.Code != op.OutcomeUnknown || !htlc.IsPlainForward(origin) || s.recovery.Doubted.Repeated(origin) != nil {
		return false
	}
	offer := htlc.Outgoing{Channel: e.Alias, Hash: hash, Origin: origin}
	preimage, pending := s.htlcSwitch.Recovery.PayoutFor(&offer)
	if preimage != nil || pending {
		s.recovery.Doubted.Add(&channels.DoubtedPart{Offer: offer, Repeated: true})
	}
	return preimage != nil || pending
}

// carries reports whether a forward is under way here already: an override has taken back only its payer's shard.
func carries(e *entry, o htlc.Outgoing) bool {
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
func (s *shard) cleared(e *entry, o htlc.Outgoing) {
	own, others := !htlc.IsForward(o.Origin), e.remote.channels
	switch {
	case own && s.doubt(others, o):
	case own && slices.ContainsFunc(others, func(e *entry) bool { return e.Guard.Proved && !e.Progress().Settled }):
		s.htlcSwitch.Resolved(&o, htlc.Outcome{OnChain: true, Local: channels.ErrMayBeMade})
	default:
		// A routing peer need not be spliced, and says which channels it has only by reestablishing them.
		if p := s.recovery.Doubted.Repeated(o.Origin); p != nil && o.Origin[0] == htlc.OriginRelay && !e.remote.recovery.LostUse() {
			s.recovery.Doubted.Drop(p)
		}
		s.ended(e, o.Origin, o.Hash, 0, htlc.Outcome{Local: channels.ErrInterrupted})
	}
}
