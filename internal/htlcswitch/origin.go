package htlcswitch

import (
	"encoding/binary"
	"fmt"

	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
)

// An origin is all that is remembered about why an HTLC was offered. After the byte for its kind, a payment's
// has an attemptID. A forward's has the length of what is stored, the incoming channel and id, the amount, the
// fee and the [htlc.Slack]; and then the shared secret, which is not stored.

// htlcID names an incoming HTLC.
type htlcID struct {
	_       struct{} `cbor:",toarray"`
	Channel ln.ShortID
	ID      uint64
}

// forwarded is what the origin of a forward says.
type forwarded struct {
	htlc        htlcID
	amount, fee ln.Msat
	// secret is empty if the origin comes from the store.
	secret []byte
}

func readForward(origin []byte) forwarded {
	f, secret := htlc.ReadForward(origin)
	return forwarded{htlc: htlcID{Channel: f.Channel, ID: f.ID}, amount: f.Amount, fee: f.Fee, secret: secret}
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

// origin is made in room.
func (u upstream) origin(room []byte, amount, fee ln.Msat, slack uint32) []byte {
	origin := binary.BigEndian.AppendUint64(append(room[:0], htlc.OriginForward, 0), uint64(u.HTLC.Channel))
	for _, n := range [...]uint64{u.HTLC.ID, uint64(amount), uint64(fee), uint64(slack)} {
		origin = binary.AppendUvarint(origin, n)
	}
	origin[1] = byte(len(origin))
	return append(origin, u.Secret[:]...)
}

func (a attemptID) origin() []byte {
	origin := append(append(make([]byte, 0, 41), htlc.OriginPayment), a.Hash[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(origin, a.Round), a.Route)
}

// Resolved takes the end of an HTLC that was offered: a preimage as soon as it is known, or a failure
// once that is irrevocable. It must be called once, in the Step that stores the fact. Only a payment of
// ours that was given op.OutcomeUnknown may have one more. Of the offer it reads only Origin, Hash, Channel and Amount.
func (sw *Switch) Resolved(offered *htlc.Offer, o htlc.Outcome) {
	origin := offered.Origin
	switch kind, data := origin[0], origin[1:]; kind {
	case htlc.OriginForward, htlc.OriginForward4:
		sw.forwardEnded(offered, o, 0)
	case htlc.OriginPayment:
		a := attemptID{Hash: ln.Hash(data), Round: binary.BigEndian.Uint32(data[32:]), Route: binary.BigEndian.Uint32(data[36:])}
		r := result{Attempt: a, Outcome: o}
		if o.Preimage != nil && sw.clearer.counts() {
			sw.deliver(sw.shardOf(a.Hash[:]), &paidResult{r, sw.clearer.remit(sw.slotOf(offered.Channel), offered.Amount)})
		} else {
			sw.deliver(sw.shardOf(a.Hash[:]), &r)
		}
	case htlc.OriginRelay, htlc.OriginPart:
		sw.carrier.ended(origin, offered.Channel, o)
	default:
		panic(fmt.Sprintf("stored HTLC has an origin of unknown kind %d", kind))
	}
}
