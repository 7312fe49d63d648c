package channels

import (
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A state that we have lost may have passed a first payment on, by a channel that this disk has never heard of.
// So no channel can take care of its parts, and the shard looks for their preimages in whole blocks.
// The same goes for any forward that an override has made this shard forget, and that its payer's shard has repeated.

// These are the outcomes of an offer that was waiting on a disk that may be old.
var (
	ErrInterrupted = op.Errorf(op.PeerOffline, "the payment was waiting for its channel when the node stopped")
	ErrMayBeMade   = op.Errorf(op.OutcomeUnknown, "a channel's state was lost, and this payment may have been made in that state")
)

// DoubtedPart is a part of a first payment from before the restart, or such a forward.
type DoubtedPart struct {
	// Offer has as its Peer the one who can show that it was never made, or none.
	Offer htlc.Outgoing `cbor:"1,keyasint"`
	// Repeated says that it is such a forward. Its payee's known channels may be in doubt about it too, and it outlasts their failures.
	Repeated bool `cbor:"2,keyasint,omitzero"`
	// Collected is set only by 0.4.0. It says that its preimage has been passed on, and that it has yet to be booked.
	Collected bool `cbor:"3,keyasint,omitzero"`
	// MayHaveEnded says that only its payer's shard has gone back, so that this one may have finished it.
	MayHaveEnded bool `cbor:"4,keyasint,omitzero"`

	// askedOn is the connection on which its payee was last asked for a receipt, and awaited says that none has come.
	askedOn *channel.Conn
	awaited bool
}

func (p *DoubtedPart) key() []byte {
	return append(binary.BigEndian.AppendUint64([]byte(keyspace.DoubtedParts), uint64(p.Offer.Channel)), p.Offer.Origin...)
}

// DoubtedParts is the service that decides them.
type DoubtedParts struct {
	*Host
	lost  *lostChannels
	parts []*DoubtedPart
	// newlyDoubted says that one of those has yet to be compared with the preimages that have been shown.
	newlyDoubted bool
	// payouts is what PayoutChanges was at the last comparison.
	payouts uint64
}

func (s *DoubtedParts) start(r *service.Registry) {
	s.parts = group.All[DoubtedPart](s.Env, []byte(keyspace.DoubtedParts))
	r.OnStep(service.Prepare, s.tickDoubtedParts)
	r.OnStep(service.Review, func() (due time.Time) {
		if s.hasNews() {
			due = s.Shared.Now
		}
		return due
	})
	service.OnEvent(r, s.hearOwnClaim)
	r.OnBlock(s.keepShown)
	r.OnBlock(s.reviewDoubtedParts)
}

func (s *DoubtedParts) hasNews() bool {
	return s.newlyDoubted || s.payouts != s.Switch.Recovery.PayoutChanges()
}

func (s *DoubtedParts) tickDoubtedParts() (due time.Time) {
	if s.hasNews() {
		s.endDoubtedParts(func(*htlc.Outgoing) *htlc.Outcome { return nil })
		for _, p := range s.parts {
			if p.MayHaveEnded && p.askedOn == nil {
				s.askForReceipts(s.Peer(p.Offer.Peer))
			}
		}
	}
	return due
}

// Doubt is Add for a part of a first payment. It takes no payee if the order has been forgotten.
func (s *DoubtedParts) Doubt(payee ln.NodeID, offer htlc.Outgoing) {
	if slices.ContainsFunc(s.parts, func(p *DoubtedPart) bool {
		return p.Offer.Hash == offer.Hash && htlc.SameOrigin(p.Offer.Origin, offer.Origin)
	}) {
		return
	}
	offer.Peer = payee
	s.Add(&DoubtedPart{Offer: offer})
}

// Add stores a part, and has its payee asked about it.
func (s *DoubtedParts) Add(p *DoubtedPart) {
	p.Offer.Origin, _ = htlc.ToStore(p.Offer.Origin, nil)
	p.Offer.Onion = nil
	s.parts, s.newlyDoubted = append(s.parts, p), true
	s.Env.Put(p.key(), codec.Marshal(p))
	s.seekPayee(p)
}

// Repeated returns the Repeated part with that origin, or nil.
func (s *DoubtedParts) Repeated(origin []byte) *DoubtedPart {
	for _, p := range s.parts {
		if p.Repeated && htlc.CameBy(p.Offer.Origin) == htlc.CameBy(origin) && htlc.SameOrigin(p.Offer.Origin, origin) {
			return p
		}
	}
	return nil
}

// All lists the parts that are undecided. The caller must not change them.
func (s *DoubtedParts) All() []*DoubtedPart { return s.parts }

// Drop forgets a part that has been decided.
func (s *DoubtedParts) Drop(p *DoubtedPart) {
	s.parts = slices.DeleteFunc(s.parts, func(other *DoubtedPart) bool { return other == p })
	s.Env.Delete(p.key())
}

func (s *DoubtedParts) seekPayee(p *DoubtedPart) {
	o := &p.Offer
	if o.Peer == (ln.NodeID{}) {
		return
	}
	if r := s.Peer(o.Peer); r != nil {
		s.askDoubtedPayee(r)
	}
	s.Report(&op.Wake{Reason: op.WakeHTLC, Peer: o.Peer, Channel: o.Channel, Hash: o.Hash, Amount: o.Amount, Expiry: o.Expiry})
}

func (s *DoubtedParts) isDoubtedPayee(r *Peer) bool {
	return slices.ContainsFunc(s.parts, func(p *DoubtedPart) bool { return p.Offer.Peer == r.id })
}

// askDoubtedPayee asks such a peer for its height. The answer comes after its word on every channel that it has with us.
func (s *DoubtedParts) askDoubtedPayee(r *Peer) {
	if r.Conn() != nil && r.Conn().Init.Has(lnwire.Settlements) && s.isDoubtedPayee(r) {
		r.AskHeight()
		s.Flush(r)
	}
}

// noteGreeted refuses the parts for a peer that has no state with us but what we know. It is silent about a channel
// whose close is final, so we must have searched the chain as far as it has read.
func (s *DoubtedParts) noteGreeted(r *Peer, height int32) {
	if !s.isDoubtedPayee(r) {
		return
	}
	s.noteLostChannels()
	if !s.lost.foundAll(height) || slices.ContainsFunc(r.Channels(), (*Channel).MayHaveLostState) {
		return
	}
	s.endDoubtedParts(func(o *htlc.Outgoing) *htlc.Outcome {
		if o.Peer != r.id {
			return nil
		}
		return &htlc.Outcome{Local: ErrInterrupted}
	})
}

// noteLostChannels leaves to the chain the parts that may have gone by a channel which this disk lacks.
func (s *DoubtedParts) noteLostChannels() {
	found := slices.ContainsFunc(s.Active(), (*Channel).Recovers) || s.lost.claims.mayBeElsewhere()
	for _, p := range s.parts {
		if r := s.Peer(p.Offer.Peer); p.Offer.Peer != (ln.NodeID{}) && (found || r != nil && r.lostUse) {
			p.Offer.Peer = ln.NodeID{}
			s.Env.Put(p.key(), codec.Marshal(p))
		}
	}
}

// reviewDoubtedParts takes a block, and reports whether it may have stored anything.
func (s *DoubtedParts) reviewDoubtedParts(b *chain.Block) bool {
	if len(s.parts) == 0 {
		s.newlyDoubted = len(s.Switch.Recovery.LostForwards()) > 0 // for the channels' own doubts
		return false
	}
	s.noteLostChannels()
	current := b.Height >= s.Shared.Tip
	s.endDoubtedParts(func(o *htlc.Outgoing) *htlc.Outcome {
		switch {
		case !current || b.Height < risk.UnrecordedForward(o.Expiry, htlc.Slack(o.Origin)).GiveUpAt():
			return nil
		case htlc.IsForward(o.Origin) && s.contested(o, b.Height):
			return nil
		case htlc.IsForward(o.Origin):
			return &htlc.Outcome{Local: ErrInterrupted}
		}
		return &htlc.Outcome{OnChain: true, Local: ErrMayBeMade}
	})
	for i := 0; current && i < len(s.parts); i++ {
		s.seekPayee(s.parts[i])
	}
	return true
}

// contested reports whether a forward's payee can still claim it on chain, while that is worth its payer's wait.
func (s *DoubtedParts) contested(o *htlc.Outgoing, height int32) bool {
	worthy := o.Amount >= onchain.WorthWaitingFor || risk.WorthClaiming(o.Amount, s.Shared.FeeRate)
	return worthy && height < risk.UnrecordedForward(o.Expiry, htlc.Slack(o.Origin)).TimeoutBy() &&
		slices.ContainsFunc(s.Active(), func(e *Channel) bool { return channel.Contests(e.Channel, o.Hash, height) })
}

// endDoubtedParts ends the offers that were paid, in the channels too, and the parts that have a failure.
func (s *DoubtedParts) endDoubtedParts(failure func(*htlc.Outgoing) *htlc.Outcome) {
	s.newlyDoubted, s.payouts = false, s.Switch.Recovery.PayoutChanges()
	shown := s.shownPreimages()
	for _, p := range slices.Clone(s.parts) {
		preimage, pending := s.preimageOf(p, shown)
		switch o := failure(&p.Offer); {
		case preimage != nil && p.Repeated:
			s.Drop(p)
			s.settle(&p.Offer, *preimage)
		case preimage != nil:
			s.Drop(p)
			s.Switch.Recovery.ResolvedOffBooks(&p.Offer, htlc.Outcome{Preimage: preimage})
		case o != nil && !pending:
			s.Drop(p)
			// The last word is left to any known channel that may have carried it.
			if !p.Repeated || len(s.holders(&p.Offer)) == 0 {
				s.Resolved(&p.Offer, *o)
			}
		}
	}
	if len(s.Switch.Recovery.LostForwards()) == 0 {
		return
	}
	for _, e := range s.Active() {
		for _, o := range channel.DoubtedForwards(e.Channel) {
			if preimage, _ := s.Switch.Recovery.PayoutFor(&o); preimage != nil && s.Repeated(o.Origin) == nil {
				s.settle(&o, *preimage)
			}
		}
	}
}

func (s *DoubtedParts) preimageOf(p *DoubtedPart, shown map[ln.Hash]ln.Preimage) (_ *ln.Preimage, pending bool) {
	// Once a payout is known, a block may be showing our own claim for it.
	if preimage, ok := shown[p.Offer.Hash]; ok && !s.Switch.Recovery.HasPayout(p.Offer.Hash) {
		return &preimage, false
	}
	if p.Collected {
		return s.Switch.Recovery.PayoutFor(&htlc.Outgoing{Hash: p.Offer.Hash})
	}
	return s.Switch.Recovery.PayoutFor(&p.Offer)
}

// holders lists the channels that are in doubt about an offer.
func (s *DoubtedParts) holders(o *htlc.Outgoing) []*Channel {
	return slices.DeleteFunc(s.Choices(o.Channel), func(e *Channel) bool { return !channel.MayHavePaid(e.Channel, o.Origin) })
}

// settle has a doubted offer booked exactly once: by a channel that has paid for its preimage, or else as a gain.
func (s *DoubtedParts) settle(o *htlc.Outgoing, preimage ln.Preimage) {
	booked := false
	for _, e := range s.holders(o) {
		s.Touch(e)
		if !booked && channel.SettleDoubted(e.Channel, o.Origin, preimage) {
			booked = true
		} else {
			channel.DismissDoubted(e.Channel, o.Origin)
		}
	}
	switch {
	case booked:
	case htlc.IsPlainForward(o.Origin):
		s.Switch.Recovery.Collect(o, preimage)
	default:
		s.Switch.Recovery.ResolvedOffBooks(o, htlc.Outcome{Preimage: &preimage})
	}
}
