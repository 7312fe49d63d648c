package slot

// A letter's address follows from its content, so nothing more is stored or sent for it. A letter that is neither
// Addressed nor Divisible is for the group that it is sent to, whatever slots that has.

// Addressed is a letter for whichever group owns one slot.
type Addressed interface {
	Addressee(*Directory) Slot
}

// Divisible is a letter for the owners of several slots. Each of those slots must be in exactly one of the parts that are delivered.
type Divisible interface {
	Addressees(*Directory) Set
	// For returns a new letter with the part that concerns some of its Addressees.
	For(Set, *Directory) Divisible
}

// WrongGroup is a group's answer to a call for a slot that it does not own. The call may have begun before the slot
// moved, so it is no refusal: the caller repeats it at the owner, as it would after a change of leader.
type WrongGroup struct {
	Slot Slot `cbor:"1,keyasint,omitzero"`
	Map  *Map `cbor:"2,keyasint"`
}
