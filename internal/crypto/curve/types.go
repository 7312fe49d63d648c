package curve

import "encoding/hex"

// Scalar is a big-endian number below the group order: a secret key or a tweak.
type Scalar [32]byte

// Point is a public key in compressed form.
type Point [33]byte

// Signature is an ECDSA signature as r then s, both big-endian.
type Signature [64]byte

func (p Point) String() string { return hex.EncodeToString(p[:]) }
