package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/htlcswitch"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/risk"
)

// A state that we have lost may have passed a first payment on, by a channel that this disk has never heard of.
// So no channel can take care of its parts, and the shard looks for their preimages in whole blocks.
// The same goes for any forward that an override has made this shard forget, and that its payer's shard has repeated.

// doubtedPart is a part of a first payment from before the restart, or such a forward.
type doubtedPart struct {
	// Offer has as its Peer the one who can show that it was never made, or none.
	Offer htlc.Offer `cbor:"1,keyasint"`
	// Repeated says that it is such a forward. Its payee's known channels may be in doubt about it too, and it outlasts their failures.
	Repeated bool `cbor:"2,keyasint,omitzero"`
	// Collected is set only by 0.4.0. It says that its preimage has been passed on, and that it has yet to be booked.
	Collected bool `cbor:"3,keyasint,omitzero"`
	// MayHaveEnded says that only its payer's shard has gone back, so that this one may have finished it. It came with format 8.
	MayHaveEnded bool `cbor:"4,keyasint,omitzero"`

	// askedOn is the connection on which its payee was last asked for a receipt, and awaited says that none has come.
	askedOn *channel.Conn
	awaited bool
}

func (p *doubtedPart) key() []byte {
	return append(binary.BigEndian.AppendUint64([]byte(keyspace.DoubtedParts), uint64(p.Offer.Channel)), p.Offer.Origin...)
}

// doubtedParts is the service that decides them.
type doubtedParts struct {
	*host
	htlcSwitch *htlcswitch.Switch
	lost       *lostChannels
	parts      []*doubtedPart
	// newlyDoubted says that one of those has yet to be compared with the preimages that have been shown.
	newlyDoubted bool
	// payouts is what PayoutChanges was at the last comparison.
	payouts uint64
}

func (s *doubtedParts) start(r *service.Registry) {
	s.parts = group.All[doubtedPart](s.env, []byte(keyspace.DoubtedParts))
	r.OnStep(service.Prepare, s.tickDoubtedParts)
	r.OnStep(service.Review, func() (due time.Time) {
		if s.hasNews() {
			due = s.shared.Now
		}
		return due
	})
	service.OnEvent(r, s.hearOwnClaim)
	r.OnBlock(s.keepShown)
	r.OnBlock(s.reviewDoubtedParts)
}

func (s *doubtedParts) hasNews() bool {
	return s.newlyDoubted || s.payouts != s.htlcSwitch.PayoutChanges()
}

func (s *doubtedParts) tickDoubtedParts() (due time.Time) {
	if s.hasNews() {
		s.endDoubtedParts(func(*htlc.Offer) *htlc.Outcome { return nil })
		for _, p := range s.parts {
			if p.MayHaveEnded && p.askedOn == nil {
				s.askForReceipts(s.peers[p.Offer.Peer])
			}
		}
	}
	return due
}

// doubtPart takes no payee if the order has been forgotten.
func (s *doubtedParts) doubtPart(payee ln.NodeID, offer htlc.Offer) {
	if slices.ContainsFunc(s.parts, func(p *doubtedPart) bool {
		return p.Offer.Hash == offer.Hash && htlc.SameOrigin(p.Offer.Origin, offer.Origin)
	}) {
		return
	}
	offer.Peer = payee
	s.add(&doubtedPart{Offer: offer})
}

func (s *doubtedParts) add(p *doubtedPart) {
	p.Offer.Origin, _ = htlc.ToStore(p.Offer.Origin, nil)
	p.Offer.Onion = nil
	s.parts, s.newlyDoubted = append(s.parts, p), true
	s.env.Put(p.key(), codec.Marshal(p))
	s.seekPayee(p)
}

// repeated returns the Repeated part with that origin, or nil.
func (s *doubtedParts) repeated(origin []byte) *doubtedPart {
	for _, p := range s.parts {
		if p.Repeated && htlc.CameBy(p.Offer.Origin) == htlc.CameBy(origin) && htlc.SameOrigin(p.Offer.Origin, origin) {
			return p
		}
	}
	return nil
}

func (s *doubtedParts) drop(p *doubtedPart) {
	s.parts = slices.DeleteFunc(s.parts, func(other *doubtedPart) bool { return other == p })
	s.env.Delete(p.key())
}

func (s *doubtedParts) seekPayee(p *doubtedPart) {
	o := &p.Offer
	if o.Peer == (ln.NodeID{}) {
		return
	}
	if r := s.peers[o.Peer]; r != nil {
		s.askDoubtedPayee(r)
	}
	s.report(&op.Wake{Reason: op.WakeHTLC, Peer: o.Peer, Channel: o.Channel, Hash: o.Hash, Amount: o.Amount, Expiry: o.Expiry})
}

func (s *doubtedParts) isDoubtedPayee(r *remote) bool {
	return slices.ContainsFunc(s.parts, func(p *doubtedPart) bool { return p.Offer.Peer == r.id })
}

// askDoubtedPayee asks such a peer for its height. The answer comes after its word on every channel that it has with us.
func (s *doubtedParts) askDoubtedPayee(r *remote) {
	if r.conn != nil && r.conn.Init.Has(lnwire.Settlements) && s.isDoubtedPayee(r) {
		r.conn.Out = append(r.conn.Out, &lnwire.AskHeight{})
		s.flush(r)
	}
}

// noteGreeted refuses the parts for a peer that has no state with us but what we know. It is silent about a channel
// whose close is final, so we must have searched the chain as far as it has read.
func (s *doubtedParts) noteGreeted(r *remote, height int32) {
	if !s.isDoubtedPayee(r) {
		return
	}
	s.noteLostChannels()
	if !s.lost.foundAll(height) || slices.ContainsFunc(r.channels, (*entry).MayHaveLostState) {
		return
	}
	s.endDoubtedParts(func(o *htlc.Offer) *htlc.Outcome {
		if o.Peer != r.id {
			return nil
		}
		return &htlc.Outcome{Local: errInterrupted}
	})
}

// noteLostChannels leaves to the chain the parts that may have gone by a channel which this disk lacks.
func (s *doubtedParts) noteLostChannels() {
	found := slices.ContainsFunc(s.table.Active(), (*entry).Recovers) || s.lost.claims.mayBeElsewhere()
	for _, p := range s.parts {
		if r := s.peers[p.Offer.Peer]; p.Offer.Peer != (ln.NodeID{}) && (found || r != nil && r.lostUse) {
			p.Offer.Peer = ln.NodeID{}
			s.env.Put(p.key(), codec.Marshal(p))
		}
	}
}

// reviewDoubtedParts takes a block, and reports whether it may have stored anything.
func (s *doubtedParts) reviewDoubtedParts(b *chain.Block) bool {
	if len(s.parts) == 0 {
		s.newlyDoubted = len(s.htlcSwitch.LostForwards()) > 0 // for the channels' own doubts
		return false
	}
	s.noteLostChannels()
	current := b.Height >= s.shared.Tip
	s.endDoubtedParts(func(o *htlc.Offer) *htlc.Outcome {
		switch {
		case !current || b.Height < risk.UnrecordedForward(o.Expiry, htlc.Slack(o.Origin)).GiveUpAt():
			return nil
		case htlc.IsForward(o.Origin):
			return &htlc.Outcome{Local: errInterrupted}
		}
		return &htlc.Outcome{OnChain: true, Local: errMayBeMade}
	})
	for i := 0; current && i < len(s.parts); i++ {
		s.seekPayee(s.parts[i])
	}
	return true
}

// endDoubtedParts ends the offers that were paid, in the channels too, and the parts that have a failure.
func (s *doubtedParts) endDoubtedParts(failure func(*htlc.Offer) *htlc.Outcome) {
	s.newlyDoubted, s.payouts = false, s.htlcSwitch.PayoutChanges()
	shown := s.shownPreimages()
	for _, p := range slices.Clone(s.parts) {
		preimage, pending := s.preimageOf(p, shown)
		switch o := failure(&p.Offer); {
		case preimage != nil && p.Repeated:
			s.drop(p)
			s.settle(&p.Offer, *preimage)
		case preimage != nil:
			s.drop(p)
			s.htlcSwitch.ResolvedOffBooks(&p.Offer, htlc.Outcome{Preimage: preimage})
		case o != nil && !pending:
			s.drop(p)
			// The last word is left to any known channel that may have carried it.
			if !p.Repeated || len(s.holders(&p.Offer)) == 0 {
				s.htlcSwitch.Resolved(&p.Offer, *o)
			}
		}
	}
	if len(s.htlcSwitch.LostForwards()) == 0 {
		return
	}
	for _, e := range s.table.Active() {
		for _, o := range channel.DoubtedForwards(e.Channel) {
			if preimage, _ := s.htlcSwitch.PayoutFor(&o); preimage != nil && s.repeated(o.Origin) == nil {
				s.settle(&o, *preimage)
			}
		}
	}
}

func (s *doubtedParts) preimageOf(p *doubtedPart, shown map[ln.Hash]ln.Preimage) (_ *ln.Preimage, pending bool) {
	// Once a payout is known, a block may be showing our own claim for it.
	if preimage, ok := shown[p.Offer.Hash]; ok && !s.htlcSwitch.HasPayout(p.Offer.Hash) {
		return &preimage, false
	}
	if p.Collected {
		return s.htlcSwitch.PayoutFor(&htlc.Offer{Hash: p.Offer.Hash})
	}
	return s.htlcSwitch.PayoutFor(&p.Offer)
}

// holders lists the channels that are in doubt about an offer.
func (s *doubtedParts) holders(o *htlc.Offer) []*entry {
	return slices.DeleteFunc(slices.Clone(s.choices(o.Channel, ln.NodeID{})), func(e *entry) bool { return !channel.MayHavePaid(e.Channel, o.Origin) })
}

// settle has a doubted offer booked exactly once: by a channel that has paid for its preimage, or else as a gain.
func (s *doubtedParts) settle(o *htlc.Offer, preimage ln.Preimage) {
	booked := false
	for _, e := range s.holders(o) {
		s.table.Touch(e)
		if !booked && channel.SettleDoubted(e.Channel, o.Origin, preimage) {
			booked = true
		} else {
			channel.DismissDoubted(e.Channel, o.Origin)
		}
	}
	switch {
	case booked:
	case htlc.IsPlainForward(o.Origin):
		s.htlcSwitch.Collect(o, preimage)
	default:
		s.htlcSwitch.ResolvedOffBooks(o, htlc.Outcome{Preimage: &preimage})
	}
}
