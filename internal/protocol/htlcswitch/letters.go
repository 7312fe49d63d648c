package htlcswitch

import (
	"fmt"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/invoices"
	"harborlane.example/spliced/internal/protocol/payments"
	"harborlane.example/spliced/internal/protocol/recovery/losthtlcs"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// letter is what one shard's Switch says to another's about an HTLC that is offered. The errands are among them.
//
//sumtype:decl
type letter interface{ betweenSwitches() }

type (
	// offer goes to the shard of the channel that is to carry it.
	offer struct{ htlc.Outgoing }
	// void takes the place of an offer that has no reason left to be made.
	void struct{}
	// recalled answers a recall.
	recalled htlc.Recalled
)

func (*offer) betweenSwitches()        {}
func (*void) betweenSwitches()         {}
func (*recall) betweenSwitches()       {}
func (*recalled) betweenSwitches()     {}
func (*unsealed) betweenSwitches()     {}
func (*describe) betweenSwitches()     {}
func (*naming) betweenSwitches()       {}
func (*publicNaming) betweenSwitches() {}

func init() {
	codec.Register(codec.Messages{
		320: &offer{}, 324: &naming{}, 327: &forwardStub{}, 328: &void{}, 329: &recall{}, 330: &recalled{}, 331: &unsealed{}, 332: &describe{}, 723: &publicNaming{},
	})
	keyspace.Declare(keyspace.ShortIDs, new(naming))
	keyspace.Declare(keyspace.PublicChannels, new(naming))
	keyspace.Declare(keyspace.Policies, new(htlc.Policies))
}

// A letter says which slot it is for, so that one which is in the mail when its slot moves can follow it.
// Only void and laneFull are for whoever gets them.

func (l *offer) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfOffer(d, &l.Outgoing), true
}
func (l *naming) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return d.OfKey(switchkit.NameKey(l.Place)), true
}
func (l *unsealed) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(l.HTLC.Channel) }
func (l *describe) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(l.HTLC.Channel) }
func (l *recall) Addressee(d *slot.Directory) (slot.Slot, bool)   { return d.OfID(l.incoming().Channel) }
func (l *recalled) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(l.Channel) }
func (*publicNaming) ToEveryOwner()                               {}

// IsLetter reports whether Receive takes a letter.
func IsLetter(body any) bool {
	switch body.(type) {
	case *switchkit.Resolution, letter, *switchkit.PartResult, invoices.Letter, payments.Letter, losthtlcs.Letter, *restore.Outdated:
		return true
	}
	return false
}

// Receive hands a letter to the part that it is for.
func (sw *Switch) Receive(from group.Index, body any) {
	switch l := body.(type) {
	case *switchkit.Resolution:
		sw.takeResolution(from, l)
	case letter:
		sw.receive(l)
	case *switchkit.PartResult:
		sw.takePartResult(l)
	case invoices.Letter:
		sw.Invoices.Receive(l)
	case payments.Letter:
		sw.Payments.Receive(l)
	case losthtlcs.Letter:
		sw.Recovery.Receive(l)
	case *restore.Outdated:
		sw.Restore.Outdated()
	default:
		panic(fmt.Sprintf("%T is no letter for the switch", body))
	}
}

func (sw *Switch) receive(body letter) {
	switch l := body.(type) {
	case *offer:
		sw.endIfRefused(&l.Outgoing, sw.admitOffer(&l.Outgoing))
	case *void:
	case *naming:
		sw.keepName(l)
	case *publicNaming:
		sw.keepName((*naming)(l))
	case *laneFull:
		sw.hearOfFullLane(l)
	case *recall:
		sw.errands = append(sw.errands, l)
	case *unsealed:
		sw.errands = append(sw.errands, l)
	case *describe:
		sw.errands = append(sw.errands, l)
	case *rebuild:
		sw.rebuilds = append(sw.rebuilds, l)
	case *recalled:
		sw.channels.Recalled((*htlc.Recalled)(l))
	}
}

// ChannelOf guesses which channel a packed letter is for. The two letters of a forward begin with it.
func ChannelOf(letter []byte) ln.ShortID { return ln.ShortID(codec.FirstNumber(letter)) }
