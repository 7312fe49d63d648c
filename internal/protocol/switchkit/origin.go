package switchkit

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
)

// An origin is all that is remembered about why an HTLC was offered. After the byte for its kind, a payment's
// has an AttemptID. A forward's has the length of what is stored, the incoming channel and id, the amount, the
// fee and the [htlc.Slack]; and then the shared secret, which is not stored.

// IncomingID names an incoming HTLC.
type IncomingID struct {
	_       struct{} `cbor:",toarray"`
	Channel ln.ShortID
	ID      uint64
}

// Forwarded is what the origin of a forward says.
type Forwarded struct {
	HTLC        IncomingID
	Amount, Fee ln.Msat
	// Secret is empty if the origin comes from the store.
	Secret []byte
}

func ReadForward(origin []byte) Forwarded {
	f, secret := htlc.ReadForward(origin)
	return Forwarded{HTLC: IncomingID{Channel: f.Channel, ID: f.ID}, Amount: f.Amount, Fee: f.Fee, Secret: secret}
}

// Upstream is what it takes to answer an incoming HTLC.
type Upstream struct {
	_      struct{} `cbor:",toarray"`
	HTLC   IncomingID
	Secret onion.Secret
}

// AttemptID names one try of one route for a payment of ours.
type AttemptID struct {
	_            struct{} `cbor:",toarray"`
	Hash         ln.Hash
	Round, Route uint32
}

// Origin is made in room.
func (u Upstream) Origin(room []byte, amount, fee ln.Msat, slack uint32) []byte {
	origin := binary.BigEndian.AppendUint64(append(room[:0], htlc.OriginForward, 0), uint64(u.HTLC.Channel))
	for _, n := range [...]uint64{u.HTLC.ID, uint64(amount), uint64(fee), uint64(slack)} {
		origin = binary.AppendUvarint(origin, n)
	}
	origin[1] = byte(len(origin))
	return append(origin, u.Secret[:]...)
}

func (a AttemptID) Origin() []byte {
	origin := append(append(make([]byte, 0, 41), htlc.OriginPayment), a.Hash[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(origin, a.Round), a.Route)
}

// ReadAttempt reads the origin of such a try.
func ReadAttempt(origin []byte) AttemptID {
	return AttemptID{Hash: ln.Hash(origin[1:]), Round: binary.BigEndian.Uint32(origin[33:]), Route: binary.BigEndian.Uint32(origin[37:])}
}
