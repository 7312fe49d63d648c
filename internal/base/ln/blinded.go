package ln

import "harborlane.example/spliced/internal/crypto/curve"

// Waypoint names a node by its id, or else as one end of a public channel. BOLT 1 calls it a sciddir_or_pubkey.
type Waypoint struct {
	// Node is zero if Channel names it, until that has been looked up.
	Node    NodeID  `cbor:"1,keyasint,omitzero"`
	Channel ShortID `cbor:"2,keyasint,omitzero"`
	// Side is 0 for the end with the lesser id, and 1 for the other.
	Side uint8 `cbor:"3,keyasint,omitzero"`
}

// BlindedPath leads from an introduction node to a recipient whom the sender does not learn.
type BlindedPath struct {
	Introduction Waypoint `cbor:"1,keyasint,omitzero"`
	// Key is the introduction node's path key.
	Key curve.Point `cbor:"2,keyasint,omitzero"`
	// Hops begins with the introduction node and ends with the recipient.
	Hops []BlindedHop `cbor:"3,keyasint,omitempty"`
}

// BlindedHop is a node's blinded id, and the instructions that the recipient has encrypted for it.
type BlindedHop struct {
	Node NodeID `cbor:"1,keyasint,omitzero"`
	Data []byte `cbor:"2,keyasint,omitempty"`
}

// PaymentPath is a blinded path with the terms of all its hops together. The payee wrote them, and nobody can check them.
type PaymentPath struct {
	Path BlindedPath `cbor:"1,keyasint,omitzero"`
	// Policy's ExpiryDelta includes the blocks that the payee wants left.
	Policy  Policy `cbor:"2,keyasint,omitzero"`
	MinHTLC Msat   `cbor:"3,keyasint,omitzero"`
	MaxHTLC Msat   `cbor:"4,keyasint,omitzero"`
}

// MaxPaymentPaths is the most of an invoice's paths that a payment uses.
const MaxPaymentPaths = 16
