package htlc

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/ln"
)

// PaymentID names a payment that is sent in parts. A trampoline relay is named by its incoming HTLC, since
// several may have one hash. A payment of ours has only Hash.
type PaymentID struct {
	Channel ln.ShortID `cbor:"1,keyasint,omitzero"`
	HTLC    uint64     `cbor:"2,keyasint,omitzero"`
	Hash    ln.Hash    `cbor:"3,keyasint,omitzero"`
}

// IsRelay reports whether an incoming HTLC waits on the payment.
func (id PaymentID) IsRelay() bool { return id.Channel != 0 }

// Prefix is what the origins of all the payment's parts begin with.
func (id PaymentID) Prefix() []byte {
	prefix := make([]byte, 0, 1+len(id.Hash)+partFields)
	if !id.IsRelay() {
		return append(append(prefix, OriginPart), id.Hash[:]...)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(prefix, OriginRelay), uint64(id.Channel)), id.HTLC)
}

// Part is what the origin of one part says. It is enough to pass a preimage on, even if the payment's record is lost.
type Part struct {
	Of     PaymentID
	Number uint32
	// Amount and Expiry are those of the offered HTLC.
	Amount ln.Msat
	Expiry uint32
	// Horizon is the height by which the whole payment has expired. For a relay it is the incoming HTLC's expiry.
	Horizon uint32
}

// partFields is the size of what follows the prefix.
const partFields = 4 + 8 + 4 + 4

// Origin encodes p.
func (p Part) Origin() []byte {
	origin := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(p.Of.Prefix(), p.Number), uint64(p.Amount))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(origin, p.Expiry), p.Horizon)
}

// IsPart reports whether ReadPart can read an origin.
func IsPart(origin []byte) bool { return origin[0] == OriginRelay || origin[0] == OriginPart }

// ReadPart undoes Part.Origin.
func ReadPart(origin []byte) (p Part) {
	if origin[0] == OriginRelay {
		p.Of.Channel, p.Of.HTLC = ln.ShortID(binary.BigEndian.Uint64(origin[1:])), binary.BigEndian.Uint64(origin[9:])
	} else {
		p.Of.Hash = ln.Hash(origin[1:])
	}
	fields := origin[len(origin)-partFields:]
	p.Number, p.Amount = binary.BigEndian.Uint32(fields), ln.Msat(binary.BigEndian.Uint64(fields[4:]))
	p.Expiry, p.Horizon = binary.BigEndian.Uint32(fields[12:]), binary.BigEndian.Uint32(fields[16:])
	return p
}

// SentWith reports whether two parts are of one attempt. Each attempt numbers its few parts from a random start.
func (p Part) SentWith(other Part) bool {
	const mostParts = 1024
	return p.Of == other.Of && max(p.Number, other.Number)-min(p.Number, other.Number) < mostParts
}
