package htlc

import (
	"bytes"
	"encoding/binary"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// An Offer's Origin is the switch's note of why it was made. Its first byte is one of these.
const (
	// OriginForward goes on with the length of the part that is stored, counted from the start.
	OriginForward = 'F'
	// OriginForward4 is a forward of format 4, whose incoming HTLC may no longer have its onion.
	OriginForward4 = 'f'
	OriginPayment  = 'p'
	// OriginRelay is a Part of a trampoline payment that we make for a peer, and OriginPart one of our own.
	OriginRelay = 'T'
	OriginPart  = 'm'
)

// IsForward reports whether an offered HTLC has an incoming one waiting on it.
func IsForward(origin []byte) bool {
	return origin[0] == OriginForward || origin[0] == OriginForward4 || origin[0] == OriginRelay
}

// MaxExpiry is how many blocks away the expiry of an HTLC that we pass on may be.
const MaxExpiry = 2016

// YoungerID, plus the index of its output, is the id of an incoming HTLC that is known only from its channel's close.
const YoungerID = 1 << 63

// CameBy returns the channel of a forward's incoming HTLC, or zero for a payment of ours.
func CameBy(origin []byte) ln.ShortID {
	switch origin[0] {
	case OriginForward:
		return ln.ShortID(binary.BigEndian.Uint64(origin[2:]))
	case OriginForward4, OriginRelay:
		return ln.ShortID(binary.BigEndian.Uint64(origin[1:]))
	}
	return 0
}

// Upstream names the incoming HTLC of a forward or a relay.
func Upstream(origin []byte) PaymentID {
	if !IsPlainForward(origin) {
		return ReadPart(origin).Of
	}
	f, _ := ReadForward(origin)
	return PaymentID{Channel: f.Channel, HTLC: f.ID}
}

// Slack returns by how many blocks a forward's incoming HTLC outlasts the offered one, or zero if its origin does not say.
func Slack(origin []byte) int32 {
	if origin[0] == OriginRelay {
		part := ReadPart(origin)
		return int32(part.Horizon - part.Expiry)
	}
	if origin[0] != OriginForward {
		return 0
	}
	// After the incoming channel it is the fourth number. Those of format 5 have three.
	var n uint64
	for rest, i := origin[10:origin[1]], 0; i < 4; i++ {
		var size int
		n, size = binary.Uvarint(rest)
		rest = rest[size:]
	}
	return int32(n)
}

// ToStore returns what must be stored of an offer's origin and onion. A forward's onion and the end of its
// origin follow from the incoming HTLC's onion, so that is the only copy.
func ToStore(origin, onion []byte) (storedOrigin, storedOnion []byte) {
	if len(origin) > 0 && origin[0] == OriginForward {
		return origin[:origin[1]], nil
	}
	return origin, onion
}

// Rebuildable reports whether an offer's onion is one that we have built, and that its payment can build again.
func Rebuildable(origin []byte) bool {
	return len(origin) > 0 && (origin[0] == OriginPayment || IsPart(origin))
}

// Forward is what the origin of a forward says in every stored format: the incoming HTLC, and how its amount is divided.
type Forward struct {
	Channel     ln.ShortID
	ID          uint64
	Amount, Fee ln.Msat
}

// ReadForward reads an OriginForward or an OriginForward4. The shared secret is empty if it was not stored.
func ReadForward(origin []byte) (f Forward, secret []byte) {
	var rest []byte
	number := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest = rest[size:]
		return n
	}
	f.Channel = CameBy(origin)
	if origin[0] == OriginForward4 {
		f.ID, secret, rest = binary.BigEndian.Uint64(origin[9:]), origin[17:49], origin[49:]
	} else {
		secret, rest = origin[origin[1]:], origin[10:]
		f.ID = number()
	}
	f.Amount, f.Fee = ln.Msat(number()), ln.Msat(number())
	return f, secret
}

// SameOrigin reports whether two origins are those of one offer. Either may have come from the store. A forward's origin that
// is made again from its onion has other bytes than an earlier release stored, so those are compared by what they say.
func SameOrigin(a, b []byte) bool {
	if !IsPlainForward(a) || !IsPlainForward(b) {
		return bytes.Equal(a, b)
	}
	first, _ := ReadForward(a)
	second, _ := ReadForward(b)
	return first == second
}

// IsPlainForward reports whether an offered HTLC is the only one that its incoming HTLC can cause.
func IsPlainForward(origin []byte) bool {
	return len(origin) > 0 && (origin[0] == OriginForward || origin[0] == OriginForward4)
}

// Recalled is an onion that has been peeled or built again, for a leader that found its HTLC without it.
type Recalled struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	// Origin is as it was stored.
	Origin []byte `cbor:"2,keyasint"`
	Onion  []byte `cbor:"3,keyasint"`
}

// LostOnion stands in for an onion that must be sent again before it is Recalled. No signature covers an
// onion, and nobody can read this one, so the peer takes the HTLC and gives it back.
var LostOnion = make([]byte, lnwire.OnionSize)
