package risk

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
)

// The limits of a node whose operator has set none.
const (
	DefaultStrangerLimit ln.Sat = 10_000_000
	DefaultPayeeLimit    ln.Sat = 100_000_000
)

// Class names one of the limits on strangers. They are apart so that filling one hinders no payment of the other.
// The numbers are stored.
type Class uint8

// The classes.
const (
	// Plain has the HTLCs that lack a claim window, in either direction.
	Plain Class = iota
	// Windowed has the forwards that we offer with a window, as far as they pass their channel's own quota.
	Windowed
	// CloseFees has what it would cost to close the channels with Plain HTLCs. Its limit is the wallet's money, which only the control group knows.
	CloseFees
	// NamedFees is CloseFees for named peers. It is a pool of its own, so that strangers' channels cannot stop their payments.
	NamedFees
)

// Classes is how many there are.
const Classes = 4

// Strangers bounds what peers that the operator has not named can take by delaying a close. Limits on one channel
// cannot do that, because node ids are free. So all their HTLCs of a Class share one limit, whichever
// shard they are on. The control group keeps it in a Pool, and lends each shard a part of it as a Lease.
type Strangers struct {
	// Limit is that of the class Plain, and PayeeLimit that of Windowed. Zero means the default.
	Limit, PayeeLimit ln.Sat
	// NoNamedFees lets named peers take on more closes than the wallet covers. It is for tests and the lab.
	NoNamedFees bool
}

// Most is the limit that is in force.
func (s *Strangers) Most(class Class) ln.Sat {
	switch class {
	case Windowed:
		return cmp.Or(s.PayeeLimit, DefaultPayeeLimit)
	case CloseFees, NamedFees:
		return ln.MaxMoney
	}
	return cmp.Or(s.Limit, DefaultStrangerLimit)
}

// Report is a shard's word to the Pool. Each one replaces the last, so a repeated or a lost one does no harm.
type Report struct {
	// Ticket comes back in the Grant.
	Ticket uint64 `cbor:"1,keyasint,omitzero"`
	// Holds is the most that the shard will have at stake until that Grant.
	Holds ln.Msat `cbor:"2,keyasint,omitzero"`
	// Wants is the lease that it asks for, or zero.
	Wants ln.Msat `cbor:"3,keyasint,omitzero"`
	// Recounted says that it answers a Recall with Recount.
	Recounted bool  `cbor:"4,keyasint,omitzero"`
	Class     Class `cbor:"5,keyasint,omitzero"`
	// Slots is how many the shard has, which tells a Report from before a move from a later one.
	Slots int `cbor:"10,keyasint,omitzero"`
}

// Grant answers a Report that wants more.
type Grant struct {
	Ticket uint64  `cbor:"1,keyasint,omitzero"`
	Lease  ln.Msat `cbor:"2,keyasint,omitzero"`
	Class  Class   `cbor:"3,keyasint,omitzero"`
	// Quota, unless zero, is the most to which one peer's stake may rise under this lease. Only NamedFees has one.
	Quota ln.Msat `cbor:"4,keyasint,omitzero"`
}

// Recall tells a shard to give back all that it does not use, from now until its next Grant.
type Recall struct {
	// Recount says that the Pool does not know what the shard holds, and needs a Report in any case.
	Recount bool  `cbor:"1,keyasint,omitzero"`
	Class   Class `cbor:"2,keyasint,omitzero"`
}
