package slot

import (
	"iter"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// A letter's address follows from its content, so nothing more is stored or sent for it. A letter of none of these
// three kinds is for the group that it is sent to, whatever slots that has.

// Addressed is a letter for whichever group owns one slot.
type Addressed interface {
	// Addressee returns false if the letter names no slot, and is for whoever gets it.
	Addressee(*Directory) (Slot, bool)
}

// Divisible is a letter for the owners of several slots. Each of those slots must be in exactly one of the parts that are delivered.
type Divisible interface {
	// Addressees is empty if the letter is for whoever gets it.
	Addressees(*Directory) Set
	// For returns a new letter with the part that concerns some of its Addressees.
	For(Set, *Directory) Divisible
}

// Broadcast is a letter that every group with slots must get. It does no harm if one gets it twice.
// In a merge, one copy may also come ahead of earlier letters.
type Broadcast interface{ ToEveryOwner() }

// Divide yields the part of a letter for each group that owns some of its Addressees.
func (d *Directory) Divide(letter Divisible) iter.Seq2[group.Index, Divisible] {
	return func(yield func(group.Index, Divisible) bool) {
		addressees := letter.Addressees(d)
		for _, owner := range d.Owners() {
			if part := addressees.Intersect(d.Slots(owner)); len(part) > 0 && !yield(owner, letter.For(part, d)) {
				return
			}
		}
	}
}

// WrongGroup is a group's answer to a call for a slot that it does not own. The call may have begun before the slot
// moved, so it is no refusal: the caller repeats it at the owner, as it would after a change of leader.
type WrongGroup struct {
	Slot Slot `cbor:"1,keyasint,omitzero"`
	Map  *Map `cbor:"2,keyasint"`
}

func init() { codec.Register(codec.Messages{720: &WrongGroup{}}) }
