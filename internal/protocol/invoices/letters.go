package invoices

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Letter is what one shard's Registry says to another's.
//
//sumtype:decl
type Letter interface{ toInvoices() }

// These go to the shard of an invoice, from that of a channel by which it is paid.
type (
	reversal    htlc.Reversal
	unclaimable htlc.Unclaimable
	untold      htlc.Unclaimable
)

func (*part) toInvoices()        {}
func (*reversal) toInvoices()    {}
func (*unclaimable) toInvoices() {}
func (*untold) toInvoices()      {}

func init() {
	codec.Register(codec.Messages{321: &part{}, 325: &reversal{}, 326: &unclaimable{}, 333: &untold{}, 840: &termedPart{}, 841: &taggedKeysend{}})
}

func (l *part) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Hash)
}
func (l *termedPart) Addressee(d *slot.Directory) (slot.Slot, bool) { return l.Part.Addressee(d) }
func (l *reversal) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Hash)
}
func (l *unclaimable) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Hash)
}
func (l *untold) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Hash)
}
func (l *settleVerdict) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfHash(d, &l.Hash)
}
func (l *settleCheck) Addressee(d *slot.Directory) (slot.Slot, bool)   { return d.OfID(l.HTLC.Channel) }
func (l *taggedKeysend) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfKey(l.tag()), true }

// Receive handles a letter.
func (reg *Registry) Receive(letter Letter) {
	switch l := letter.(type) {
	case *part:
		reg.receive(l, partTerms{})
	case *termedPart:
		reg.receive(l.Part, l.Terms)
	case *taggedKeysend:
		reg.checkTag(l)
	case *reversal:
		reg.Reverse((*htlc.Reversal)(l))
	case *settleCheck:
		reg.giveVerdict(l)
	case *settleVerdict:
		reg.takeVerdict(l)
	case *unclaimable:
		reg.Withdraw((*htlc.Unclaimable)(l))
	case *untold:
		reg.Disown((*htlc.Unclaimable)(l))
	}
}
