package onion

import (
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// This file reads a payment at one node of a blinded path.

// WithPathKey returns a payment's packet with the next node's path key after it. The two travel through a node as one
// value, so whatever mails, parks or recalls an onion does the same for its key.
func WithPathKey(packet []byte, key curve.Point) []byte { return slices.Concat(packet, key[:]) }

// SplitPathKey undoes WithPathKey. Any other packet has no key.
func SplitPathKey(packet []byte) ([]byte, *curve.Point) {
	if len(packet) != PaymentSize+len(curve.Point{}) {
		return packet, nil
	}
	return packet[:PaymentSize], new(curve.Point(packet[PaymentSize:]))
}

// DecodeBlindedPayload refuses every record that BOLT 4 does not allow in a blinded path, even an odd one. A PathKey that
// has been read is returned with the error too, since it makes the node an introduction node.
func DecodeBlindedPayload(data []byte) (*BlindedPayload, error) {
	p, c := new(BlindedPayload), lnwire.NewReader(data)
	if c.Record(2, false) {
		c.TMsat("amt_to_forward", &p.Amount)
	}
	if c.Record(4, false) {
		c.TU32(&p.Expiry)
	}
	if c.Record(10, false) {
		c.Rest(&p.Data)
	}
	if lnwire.Optional(c, 12, &p.PathKey) {
		c.Fixed(p.PathKey[:])
	}
	if c.Record(totalRecord, false) {
		c.TMsat("total_amount_msat", &p.Total)
	}
	unknown, err := c.Finish()
	if err == nil && (len(unknown) > 0 || len(p.Data) == 0) {
		err = errors.New("it is not the payload of a blinded hop")
	}
	return p, err
}

// Incoming is an HTLC as a blinded hop needs it.
type Incoming struct {
	Amount ln.Msat
	Expiry uint32
	Hash   ln.Hash
	Packet []byte
	// PathKey is the one that came with the HTLC. An introduction node has none.
	PathKey *curve.Point
}

// PeelInside is PeelPayment and Unblinded for an HTLC that has a PathKey. The payload is nil if anything is wrong.
func PeelInside(b *curve.Batch, key curve.Scalar, in Incoming) (Layer, *Payload) {
	u, err := Unblind(b, key, *in.PathKey)
	if err != nil {
		return Layer{}, nil
	}
	layer, code := Peel(b, u.Key, in.Packet, in.Hash[:])
	blinded, err := DecodeBlindedPayload(layer.Payload)
	if code != 0 || err != nil || blinded.PathKey != nil {
		return layer, nil
	}
	payload := u.payload(b, in, blinded, &layer)
	return layer, payload
}

// Unblinded reads a layer that DecodePayload has refused. introduces reports whether it makes the node a path's introduction
// node. The payload is nil unless it does, and all is well. A layer that goes on is given the next path key.
func Unblinded(b *curve.Batch, key curve.Scalar, in Incoming, layer *Layer) (_ *Payload, introduces bool) {
	blinded, err := DecodeBlindedPayload(layer.Payload)
	if err != nil || blinded.PathKey == nil {
		return nil, blinded.PathKey != nil
	}
	u, err := Unblind(b, key, *blinded.PathKey)
	if err != nil {
		return nil, true
	}
	return u.payload(b, in, blinded, layer), true
}

// payload returns what an unblinded payload would say in its place, or nil.
func (u *Unblinder) payload(b *curve.Batch, in Incoming, p *BlindedPayload, layer *Layer) *Payload {
	data, err := u.Open(p.Data)
	switch {
	case err != nil, data.Constraints != nil && in.Expiry > data.Constraints.MaxExpiry:
		return nil
	case layer.Next != nil:
		forward := data.forward(in)
		if forward == nil || p.Amount != 0 || p.Expiry != 0 || p.Total != 0 || len(layer.Next) != PaymentSize {
			return nil
		}
		layer.Next = WithPathKey(layer.Next, u.NextKey(b, data))
		return forward
	case p.Amount == 0 || p.Expiry == 0 || p.Total == 0 || len(data.PathID) == 0:
		return nil
	}
	return &Payload{Amount: p.Amount, Expiry: p.Expiry, Payment: &PaymentData{Secret: PathSecret(data.PathID), Total: p.Total}, PathID: data.PathID}
}

// PathSecret is the payment secret of the invoice that a path leads to.
func PathSecret(pathID []byte) [32]byte { return sha256.Sum256(pathID) }

// forward returns nil unless the data lets an HTLC go on. A channel is preferred to a node id, since it may be an order.
func (d *HopData) forward(in Incoming) *Payload {
	if d.Relay == nil || len(d.PathID) > 0 || in.Amount <= d.Relay.BaseFee || in.Expiry < uint32(d.Relay.ExpiryDelta) ||
		d.Constraints != nil && in.Amount < d.Constraints.MinHTLC {
		return nil
	}
	p := &Payload{Amount: lessFee(in.Amount, *d.Relay), Expiry: in.Expiry - uint32(d.Relay.ExpiryDelta), Channel: d.Channel}
	switch {
	case d.Channel != nil:
	case d.Next != nil:
		p.Channel, p.Peer = new(ln.ShortID), d.Next
	default:
		return nil
	}
	return p
}

// lessFee is BOLT 4's amt_to_forward. Its rounding can leave the fee a millisatoshi short of the policy's, which is then made up.
func lessFee(amount ln.Msat, relay ln.Policy) ln.Msat {
	const million = 1_000_000
	hi, lo := bits.Mul64(uint64(amount-relay.BaseFee), million)
	quotient, remainder := bits.Div64(hi, lo, million+uint64(relay.FeePPM))
	onward := ln.Msat(quotient + min(remainder, 1))
	if amount-onward < relay.Fee(onward) {
		onward--
	}
	return onward
}

// IntroductionFailure returns the one failure that an introduction node may give, or nil if a packet does not make it one.
// A recipient that is its own introduction node has nobody to hide. It waits on b.
func IntroductionFailure(b *curve.Batch, key curve.Scalar, packet []byte, hash ln.Hash) []byte {
	layer, _ := PeelPayment(b, key, packet, hash[:])
	if blinded, _ := DecodeBlindedPayload(layer.Payload); blinded.PathKey == nil || layer.Next == nil {
		return nil
	}
	return Fail(layer.Secret, Failure{Code: InvalidBlinding, OnionHash: sha256.Sum256(packet)})
}
