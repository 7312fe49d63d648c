package onion

import (
	"crypto/cipher"
	"errors"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// HopData is what the maker of a blinded path tells one of its nodes: BOLT 4's encrypted_data_tlv.
type HopData struct {
	Padding []byte
	// Channel or Next names the next node. The recipient has a PathID instead.
	Channel *ln.ShortID
	Next    *ln.NodeID
	PathID  []byte
	// NextKey replaces the next path key, where two paths are joined.
	NextKey *curve.Point
	// Relay and Constraints are for payments.
	Relay       *ln.Policy
	Constraints *Constraints
	// Allowed has the features that a sender may use. None is defined yet.
	Allowed lnwire.Features
}

// Constraints bounds the HTLCs that may use a path.
type Constraints struct {
	MaxExpiry uint32
	MinHTLC   ln.Msat
}

// Encode returns the data as a TLV stream.
func (d *HopData) Encode() []byte {
	c := lnwire.NewWriter(nil)
	_ = d.layout(c) // only reading fails
	return c.Bytes()
}

// DecodeHopData refuses even records that it does not know.
func DecodeHopData(data []byte) (*HopData, error) {
	d := new(HopData)
	if err := d.layout(lnwire.NewReader(data)); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *HopData) layout(c *lnwire.Coder) error {
	if c.Record(1, len(d.Padding) > 0) {
		c.Rest(&d.Padding)
	}
	if lnwire.Optional(c, 2, &d.Channel) {
		c.ShortID(d.Channel)
	}
	if lnwire.Optional(c, 4, &d.Next) {
		c.Fixed(d.Next[:])
	}
	if c.Record(6, len(d.PathID) > 0) {
		c.Rest(&d.PathID)
	}
	if lnwire.Optional(c, 8, &d.NextKey) {
		c.Fixed(d.NextKey[:])
		checkPathKey(c, *d.NextKey)
	}
	if lnwire.Optional(c, 10, &d.Relay) {
		base := uint32(d.Relay.BaseFee)
		c.U16(&d.Relay.ExpiryDelta)
		c.U32(&d.Relay.FeePPM)
		c.TU32(&base)
		if c.Reading() {
			d.Relay.BaseFee = ln.Msat(base)
		}
	}
	if lnwire.Optional(c, 12, &d.Constraints) {
		c.U32(&d.Constraints.MaxExpiry)
		c.TMsat("htlc_minimum_msat", &d.Constraints.MinHTLC)
	}
	if c.Record(14, len(d.Allowed) > 0) {
		c.Rest((*[]byte)(&d.Allowed))
	}
	_, err := c.Finish()
	return err
}

var errPathKey = errors.New("the path key is not a public key")

// checkPathKey follows the reading of a key that we may send on unused. Other implementations hang up on a message whose path
// key is not a point, and an update_add_htlc would be sent again on every connection.
func checkPathKey(c *lnwire.Coder, key curve.Point) {
	if c.Reading() && !curve.Valid(key) {
		c.Fail(errPathKey)
	}
}

// Blind makes a path through some nodes, each with its encoded HopData as the Payload. session must be secret, and used for
// no other path. Blind waits on b.
func Blind(b *curve.Batch, session curve.Scalar, hops []Hop) (ln.BlindedPath, error) {
	if len(hops) == 0 || len(hops) > 255 {
		return ln.BlindedPath{}, fmt.Errorf("a blinded path has 1 to 255 hops, not %d", len(hops))
	}
	key, secrets, err := shareSecrets(b, session, hops) // Path keys follow one another as a packet's keys do.
	if err != nil {
		return ln.BlindedPath{}, err
	}
	path := ln.BlindedPath{Introduction: ln.Waypoint{Node: hops[0].Node}, Key: key, Hops: make([]ln.BlindedHop, len(hops))}
	for i, hop := range hops {
		b.Mul(hop.Node, secrets[i].idTweak(), &path.Hops[i].Node)
		path.Hops[i].Data = secrets[i].sealer().Seal(nil, zeroNonce[:], hop.Payload, nil)
	}
	b.Wait()
	return path, nil
}

// zeroNonce is safe because each key encrypts once.
var zeroNonce [chacha20poly1305.NonceSize]byte

func (s Secret) idTweak() curve.Scalar { return s.key("blinded_node_id") }

func (s Secret) sealer() cipher.AEAD {
	key := s.key("rho")
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // the length is fixed
	}
	return aead
}

// Unblinder is what a node of a blinded path derives from its path key.
type Unblinder struct {
	// Key is the secret of the node's blinded id. It peels a packet that came with the path key.
	Key     curve.Scalar
	pathKey curve.Point
	secret  Secret
}

// Unblind takes the node's own key, and waits on b.
func Unblind(b *curve.Batch, key curve.Scalar, pathKey curve.Point) (*Unblinder, error) {
	u := &Unblinder{pathKey: pathKey}
	b.ECDH(pathKey, key, (*[32]byte)(&u.secret))
	b.Wait()
	if u.secret == (Secret{}) {
		return nil, errPathKey
	}
	u.Key = curve.MulScalars(key, u.secret.idTweak())
	return u, nil
}

// Open decrypts the node's instructions. It refuses those that allow a feature, as BOLT 4 asks of any that is unknown.
func (u *Unblinder) Open(encrypted []byte) (*HopData, error) {
	plain, err := u.secret.sealer().Open(nil, zeroNonce[:], encrypted, nil)
	if err != nil {
		return nil, errors.New("the recipient's data is not for this node and path key")
	}
	data, err := DecodeHopData(plain)
	if err == nil && !data.Allowed.Equal(nil) {
		return nil, errors.New("the recipient's data allows an unknown feature")
	}
	return data, err
}

// NextKey returns the path key of the next node, and waits on b.
func (u *Unblinder) NextKey(b *curve.Batch, data *HopData) curve.Point {
	if data.NextKey != nil {
		return *data.NextKey
	}
	var next curve.Point
	b.Mul(u.pathKey, u.secret.blinding(u.pathKey), &next)
	b.Wait()
	return next
}

// BlindedPayload is what a payer tells one hop of a blinded path.
type BlindedPayload struct {
	// Amount, Expiry and Total are for the last hop. The others have a zero Total.
	Amount, Total ln.Msat
	Expiry        uint32
	Data          []byte
	// PathKey is for the introduction node. The others get theirs with the HTLC.
	PathKey *curve.Point
}

// Encode returns the payload as a TLV stream.
func (p *BlindedPayload) Encode() []byte {
	c := lnwire.NewWriter(nil)
	if p.Total != 0 {
		layoutTerms(c, &p.Amount, &p.Expiry)
	}
	c.Record(10, true)
	c.Rest(&p.Data)
	if lnwire.Optional(c, 12, &p.PathKey) {
		c.Fixed(p.PathKey[:])
	}
	if c.Record(totalRecord, p.Total != 0) {
		c.TMsat("total_amount_msat", &p.Total)
	}
	_, _ = c.Finish() // only reading fails
	return c.Bytes()
}

const totalRecord = 18

// PaymentHops returns the end of a route that brings a path's recipient an amount, as part of a total. The path must name its
// introduction node by id.
func PaymentHops(path *ln.BlindedPath, amount, total ln.Msat, expiry uint32) []Hop {
	hops := make([]Hop, len(path.Hops))
	for i, hop := range path.Hops {
		node, payload := hop.Node, BlindedPayload{Data: hop.Data}
		if i == 0 {
			node, payload.PathKey = path.Introduction.Node, &path.Key
		}
		if i == len(hops)-1 {
			payload.Amount, payload.Total, payload.Expiry = amount, total, expiry
		}
		hops[i] = Hop{Node: node, Payload: payload.Encode()}
	}
	return hops
}
