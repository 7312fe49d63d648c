package losthtlcs

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Letter is what one shard's Recovery says to another's.
//
//sumtype:decl
type Letter interface{ toRecovery() }

// overridden goes to every shard.
type overridden struct {
	Slots slot.Set `cbor:"1,keyasint,omitempty"`
	// Asks is for an overrideHeard in answer.
	Asks bool `cbor:"2,keyasint,omitzero"`
}

func (*overridden) toRecovery()  {}
func (*lostForward) toRecovery() {}
func (*lostClaim) toRecovery()   {}
func (*lostPayer) toRecovery()   {}

func (*overridden) ToEveryOwner()   {}
func (*lostForward) ToEveryOwner()  {}
func (*staleTimeout) ToEveryOwner() {}

func init() {
	codec.Register(codec.Messages{
		335: &overridden{}, 336: &lostForward{}, 337: &lostPayer{}, 338: &staleTimeout{}, 371: &partInquiry{}, 372: &partReply{}, 722: &lostClaim{},
	})
}

func (l *lostPayer) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Hash)
}

func (l *lostClaim) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, new(l.Preimage.Hash()))
}

func (l *partReply) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfPayment(d, l.Payment)
}

func (l *partInquiry) Addressees(*slot.Directory) slot.Set { return l.Slots }

func (l *partInquiry) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	part := *l
	part.Slots = l.Slots.Intersect(slots)
	return &part
}

// Receive handles a letter.
func (rec *Recovery) Receive(letter Letter) {
	switch l := letter.(type) {
	case *secondCopy:
		rec.carrier.keep(l.Origin, &l.Preimage)
	case *lateCopy:
		rec.carrier.keep(l.Origin, &l.Preimage)
	case *repeatedOffer:
		rec.lostOffers.take(l)
	case *unknownChannel:
		rec.lostOffers.watch(l.HTLC)
	case *overridden:
		rec.beginSeeking()
		rec.carrier.beginRepeating(l.Slots)
		rec.lostOffers.hear(l)
		rec.MayBeRestored()
	case *overrideHeard:
		rec.lostOffers.list(l.By)
	case *partInquiry:
		rec.carrier.inquiries = append(rec.carrier.inquiries, payer.Inquiry(*l))
	case *partReply:
		rec.payer.Reply(payer.Inquiry(*l))
	case *lostForward:
		rec.keepLostForward(*l)
	case *lostClaim:
		rec.keepLostForward(lostForward(*l))
	case *staleTimeout:
		rec.keepTimeout(l)
	case *collection:
		rec.keepCollection(l)
	case *LatePush:
		rec.bookLatePush(l)
	case *lostPayer:
		rec.matchLostPayer(l)
	}
}
