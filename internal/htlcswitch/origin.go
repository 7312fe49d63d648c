package htlcswitch

import (
	"encoding/binary"
	"fmt"

	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
)

// An origin is all that is remembered about why an HTLC was offered. After the byte for its kind, a
// forward's has the incoming channel and id, the shared secret, the amount and the fee. A payment's has an attemptID.

// htlcID names an incoming HTLC.
type htlcID struct {
	_       struct{} `cbor:",toarray"`
	Channel ln.ShortID
	ID      uint64
}

// incomingOf reads the origin of a forward.
func incomingOf(origin []byte) htlcID {
	return htlcID{Channel: ln.ShortID(binary.BigEndian.Uint64(origin[1:])), ID: binary.BigEndian.Uint64(origin[9:])}
}

// upstream is what it takes to answer an incoming HTLC.
type upstream struct {
	_      struct{} `cbor:",toarray"`
	HTLC   htlcID
	Secret onion.Secret
}

// attemptID names one try of one route for a payment of ours.
type attemptID struct {
	_            struct{} `cbor:",toarray"`
	Hash         ln.Hash
	Round, Route uint32
}

func (u upstream) appendOrigin(origin []byte, amount, fee ln.Msat) []byte {
	origin = append(origin, htlc.OriginForward)
	origin = binary.BigEndian.AppendUint64(origin, uint64(u.HTLC.Channel))
	origin = append(binary.BigEndian.AppendUint64(origin, u.HTLC.ID), u.Secret[:]...)
	return binary.AppendUvarint(binary.AppendUvarint(origin, uint64(amount)), uint64(fee))
}

func (a attemptID) origin() []byte {
	origin := append(append(make([]byte, 0, 41), htlc.OriginPayment), a.Hash[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(origin, a.Round), a.Route)
}

// Resolved takes the end of an HTLC that was offered: a preimage as soon as it is known, or a failure
// once that is irrevocable. It must be called once, in the Step that stores the fact. Only a payment of
// ours that was given op.OutcomeUnknown may have one more.
func (sw *Switch) Resolved(origin []byte, o htlc.Outcome) {
	switch kind, data := origin[0], origin[1:]; kind {
	case htlc.OriginForward:
		amount, size := binary.Uvarint(data[48:])
		sw.forwardEnded(upstream{HTLC: incomingOf(origin), Secret: onion.Secret(data[16:])}, ln.Msat(amount), o)
		if o.Preimage != nil {
			fee, _ := binary.Uvarint(data[48+size:])
			sw.cfg.Feed.Forwarded(ln.Msat(amount), ln.Msat(fee))
		}
	case htlc.OriginPayment:
		a := attemptID{Hash: ln.Hash(data), Round: binary.BigEndian.Uint32(data[32:]), Route: binary.BigEndian.Uint32(data[36:])}
		sw.deliver(sw.shardOf(a.Hash[:]), &result{Attempt: a, Outcome: o})
	default:
		panic(fmt.Sprintf("stored HTLC has an origin of unknown kind %d", kind))
	}
}
