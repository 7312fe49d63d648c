package htlcswitch

import (
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
)

// This file says which slot each letter is for, so that one which is in the mail when its slot moves can follow it.
// Only void, laneFull and secondCopy are for whoever gets them.

func (l *offer) Addressee(d *slot.Directory) (slot.Slot, bool) {
	if s, ok := d.OfID(l.Channel); ok {
		return s, true
	}
	if l.Channel == 0 {
		return d.OfKey(l.Peer[:]), true
	}
	return d.OfKey(nameKey(l.Channel)), true
}

func (l *taggedKeysend) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfKey(l.tag()), true }

// These go to a channel.
func (l *resolution) Addressee(d *slot.Directory) (slot.Slot, bool)  { return d.OfID(l.HTLC.Channel) }
func (l *unsealed) Addressee(d *slot.Directory) (slot.Slot, bool)    { return d.OfID(l.HTLC.Channel) }
func (l *describe) Addressee(d *slot.Directory) (slot.Slot, bool)    { return d.OfID(l.HTLC.Channel) }
func (l *settleCheck) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(l.HTLC.Channel) }
func (l *recall) Addressee(d *slot.Directory) (slot.Slot, bool)      { return d.OfID(l.incoming().Channel) }
func (l *recalled) Addressee(d *slot.Directory) (slot.Slot, bool)    { return d.OfID(l.Channel) }

// These go to the invoice or the payment of a hash.
func (l *part) Addressee(d *slot.Directory) (slot.Slot, bool)          { return ofHash(d, &l.Hash) }
func (l *termedPart) Addressee(d *slot.Directory) (slot.Slot, bool)    { return l.Part.Addressee(d) }
func (l *result) Addressee(d *slot.Directory) (slot.Slot, bool)        { return ofHash(d, &l.Attempt.Hash) }
func (l *paidResult) Addressee(d *slot.Directory) (slot.Slot, bool)    { return l.Result.Addressee(d) }
func (l *reversal) Addressee(d *slot.Directory) (slot.Slot, bool)      { return ofHash(d, &l.Hash) }
func (l *unclaimable) Addressee(d *slot.Directory) (slot.Slot, bool)   { return ofHash(d, &l.Hash) }
func (l *untold) Addressee(d *slot.Directory) (slot.Slot, bool)        { return ofHash(d, &l.Hash) }
func (l *settleVerdict) Addressee(d *slot.Directory) (slot.Slot, bool) { return ofHash(d, &l.Hash) }
func (l *lostPayer) Addressee(d *slot.Directory) (slot.Slot, bool)     { return ofHash(d, &l.Hash) }

func ofHash(d *slot.Directory, hash *ln.Hash) (slot.Slot, bool) { return d.OfKey(hash[:]), true }

func (l *lostClaim) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return ofHash(d, new(l.Preimage.Hash()))
}

func (l *naming) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return d.OfKey(nameKey(l.Place)), true
}

func (l *partResult) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return ofPayment(d, htlc.ReadPart(l.Origin).Of)
}

func (l *partReply) Addressee(d *slot.Directory) (slot.Slot, bool) { return ofPayment(d, l.Payment) }

func ofPayment(d *slot.Directory, id htlc.PaymentID) (slot.Slot, bool) {
	if id.IsRelay() {
		return d.OfID(id.Channel)
	}
	return ofHash(d, &id.Hash)
}

func (l *partInquiry) Addressees(*slot.Directory) slot.Set { return l.Slots }

func (l *partInquiry) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	part := *l
	part.Slots = l.Slots.Intersect(slots)
	return &part
}

// broadcast is a letter to every shard.
type broadcast interface {
	Letter
	slot.Broadcast
}

func (*outdated) ToEveryOwner()     {}
func (*overridden) ToEveryOwner()   {}
func (*publicNaming) ToEveryOwner() {}
func (*lostForward) ToEveryOwner()  {}
func (*staleTimeout) ToEveryOwner() {}

func (sw *Switch) tellAll(letter broadcast) {
	for _, shard := range sw.cfg.Slots.Owners() {
		sw.deliver(shard, letter)
	}
}
