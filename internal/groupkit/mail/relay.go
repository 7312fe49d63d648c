package mail

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
)

// MoveLetter is a letter of the protocol that moves slots. It keeps its place among a link's other letters, but is
// never held or relayed, and the group's state machine does not see it.
type MoveLetter interface{ AboutMove() }

// numbered is a packed letter, with its place on the link that brought it.
type numbered struct {
	From   group.Index `cbor:"1,keyasint,omitzero"`
	Number uint64      `cbor:"2,keyasint,omitzero"`
	Letter []byte      `cbor:"3,keyasint"`
}

// relayed carries a letter that reached a group after its slots had left.
type relayed struct {
	Received numbered `cbor:"1,keyasint"`
	Origin   origin   `cbor:"2,keyasint"`
	// Era is as in a Mark.
	Era uint64 `cbor:"3,keyasint,omitzero"`
}

// origin is the first link that a letter took. Era is the receiver's.
type origin struct {
	Author   group.Index `cbor:"1,keyasint,omitzero"`
	Receiver group.Index `cbor:"2,keyasint"`
	Era      uint64      `cbor:"3,keyasint,omitzero"`
}

// blank only uses up a number.
type blank struct{}

func init() { codec.Register(codec.Messages{301: &relayed{}, 708: &blank{}}) }

// Mover is a group's part in moves.
type Mover interface {
	Read(from group.Index, letter MoveLetter)
	// Overlooked returns the group that has taken slots from this one, if the sender had not heard of that.
	Overlooked(sender group.Index) (_ group.Index, ok bool)
}

// Route has the Box relay the letters for slots that dir gives to other groups.
func (b *Box) Route(dir *slot.Directory, mover Mover) { b.dir, b.mover = dir, mover }

// CheckAddresses says that the group has heard of a move or had an override. Until then every letter is for its own slots.
func (b *Box) CheckAddresses() { b.checksAddresses = true }

func (b *Box) take(r numbered, handle func(group.Index, any)) {
	body := readable(b.unpacker.Unpack(r.Letter))
	letter, aboutMove := body.(MoveLetter)
	_, empty := body.(*blank)
	if (aboutMove || empty) && b.Skipped != nil {
		b.Skipped(r.From)
	}
	if aboutMove {
		b.mover.Read(r.From, letter)
		b.deliverReleased(handle)
	} else if !empty && !b.hold(r) {
		b.deliver(r, body, handle)
	}
}

func (b *Box) deliver(r numbered, body any, handle func(group.Index, any)) {
	if d := b.dir; d == nil || d.Self == group.Control {
		handle(r.From, body)
		return
	}
	first := origin{Author: r.From, Receiver: b.dir.Self, Era: b.links[r.From].past.era()}
	if late, ok := body.(*relayed); ok {
		if b.repeated(r.From, late) {
			return
		}
		first, r.Letter = late.Origin, late.Received.Letter
		body = readable(b.unpacker.Unpack(r.Letter))
	} else if !b.checksAddresses {
		handle(r.From, body)
		return
	}
	switch letter := body.(type) {
	case slot.Addressed:
		if at, ok := letter.Addressee(b.dir); ok && !b.dir.Owns(at) {
			b.relay(b.dir.Owner(at), first, r)
			return
		}
	case slot.Divisible:
		if !b.dir.Mine().Covers(letter.Addressees(b.dir)) {
			b.divide(letter, first, r, handle)
			return
		}
	case slot.Broadcast:
		if heir, missed := b.mover.Overlooked(r.From); missed {
			b.relay(heir, first, r)
		}
	}
	handle(first.Author, body)
}

func (b *Box) divide(letter slot.Divisible, first origin, r numbered, handle func(group.Index, any)) {
	for owner, part := range b.dir.Divide(letter) {
		if owner == b.dir.Self {
			handle(first.Author, part)
		} else {
			r.Letter = codec.Pack(part)
			b.relay(owner, first, r)
		}
	}
}

func (b *Box) relay(to group.Index, first origin, r numbered) {
	b.Send(to, &relayed{Received: r, Origin: first, Era: b.links[r.From].past.era()})
}

// BlankStubs takes the place of Rederive in a group that has none of the rows that its stubs refer to.
func (b *Box) BlankStubs() {
	for _, e := range b.busy {
		for i, letter := range e.link.queue {
			if _, ok := readable(codec.Unpack(letter)).(Stub); ok {
				e.link.queue[i] = codec.Pack(&blank{})
			}
		}
	}
}

// AskAgain has every other group repeat what this one has not read, as a new leader does.
func (b *Box) AskAgain() {
	for _, l := range b.links {
		if l != nil {
			b.touch(l.peer).missing = true
		}
	}
}
