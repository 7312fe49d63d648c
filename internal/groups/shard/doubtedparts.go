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
	// Collected says that its preimage has been passed on. It waits only to learn whether one of those channels will book it.
	Collected bool `cbor:"3,keyasint,omitzero"`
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
}

func (s *doubtedParts) start(r *service.Registry) {
	s.parts = group.All[doubtedPart](s.env, []byte(keyspace.DoubtedParts))
	r.OnStep(service.Prepare, s.tickDoubtedParts)
	r.OnBlock(s.keepShown)
	r.OnBlock(s.reviewDoubtedParts)
}

func (s *doubtedParts) tickDoubtedParts() (due time.Time) {
	if s.newlyDoubted {
		s.endDoubtedParts(func(*htlc.Offer) *htlc.Outcome { return nil })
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
		if r := s.peers[p.Offer.Peer]; p.Offer.Peer != (ln.NodeID{}) && (found || r != nil && r.disowned > 0) {
			p.Offer.Peer = ln.NodeID{}
			s.env.Put(p.key(), codec.Marshal(p))
		}
	}
}

// reviewDoubtedParts takes a block, and reports whether it may have stored anything.
func (s *doubtedParts) reviewDoubtedParts(b *chain.Block) bool {
	if len(s.parts) == 0 {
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

// endDoubtedParts ends those whose preimage has been shown, and the others that have a failure.
func (s *doubtedParts) endDoubtedParts(failure func(*htlc.Offer) *htlc.Outcome) {
	shown := s.shownPreimages()
	s.newlyDoubted = false
	for _, p := range slices.Clone(s.parts) {
		o := failure(&p.Offer)
		if preimage, ok := shown[p.Offer.Hash]; ok {
			o = &htlc.Outcome{Preimage: &preimage}
		}
		switch {
		case p.Repeated:
			s.endRepeated(p, o)
		case o != nil:
			s.drop(p)
			s.htlcSwitch.ResolvedOffBooks(&p.Offer, *o)
		}
	}
}

// endRepeated takes nil while the forward is undecided. It leaves the last word to any known channel that may have carried it.
func (s *doubtedParts) endRepeated(p *doubtedPart, o *htlc.Outcome) {
	if o != nil && o.Preimage != nil && !p.Collected {
		p.Collected = true
		s.env.Put(p.key(), codec.Marshal(p))
		s.htlcSwitch.Collect(p.Offer.Origin, *o.Preimage)
	}
	if o == nil && !p.Collected {
		return
	}
	inDoubt := slices.ContainsFunc(s.choices(p.Offer.Channel, ln.NodeID{}), func(e *entry) bool { return channel.MayHavePaid(e.Channel, p.Offer.Origin) })
	switch {
	case p.Collected && inDoubt:
	case p.Collected:
		s.drop(p)
		s.htlcSwitch.BookCollected(&p.Offer)
	case inDoubt:
		s.drop(p)
	default:
		s.drop(p)
		s.htlcSwitch.Resolved(&p.Offer, *o)
	}
}
