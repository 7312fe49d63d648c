package bolt3

import (
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/hashes"
)

// Scheme is how a commitment gets its keys, and how it is revoked. See docs/protocol.md.
type Scheme uint8

// The schemes. Their numbers are stored.
const (
	// DerivedKeys is BOLT 3's: each commitment's keys derive from its per-commitment point.
	DerivedKeys Scheme = iota
	// FixedKeys uses the basepoints as they are, which takes no curve operation. A penalty needs the revocation
	// basepoint's signature and the per-commitment secret. That secret's HASH160 travels in place of the point.
	FixedKeys
)

// Schemes lists them all, for a reader of the chain that has lost its records.
var Schemes = [...]Scheme{DerivedKeys, FixedKeys}

// revocationHashTag begins a revocation hash in a point's field, and zeros fill the rest. No point begins with it.
const revocationHashTag = 1

// SchemeOf returns the scheme of the commitment that has this per-commitment point, or this hash in its place.
func SchemeOf(point curve.Point) Scheme {
	if point[0] == revocationHashTag {
		return FixedKeys
	}
	return DerivedKeys
}

// HashAsPoint encodes a revocation hash for a per-commitment point's field.
func HashAsPoint(hash [20]byte) curve.Point {
	point := curve.Point{revocationHashTag}
	copy(point[1:], hash[:])
	return point
}

func revocationHashIn(point curve.Point) [20]byte { return [20]byte(point[1:]) }

// ValidPoint reports whether a per-commitment point is on the curve, or is a well-formed revocation hash.
func ValidPoint(point curve.Point) bool {
	if SchemeOf(point) == FixedKeys {
		return point == HashAsPoint(revocationHashIn(point))
	}
	return curve.Valid(point)
}

// Point returns what stands for a per-commitment secret until it is revealed.
func (s Scheme) Point(secret curve.Scalar) curve.Point {
	if s == FixedKeys {
		return HashAsPoint(hashes.Hash160(secret[:]))
	}
	return curve.Public(secret)
}

// QueuePoint is Point in a batch. Only DerivedKeys needs the wait.
func (s Scheme) QueuePoint(b *curve.Batch, secret curve.Scalar, out *curve.Point) {
	if s == FixedKeys {
		*out = s.Point(secret)
	} else {
		b.Public(secret, out)
	}
}

// QueueValidPoint is ValidPoint in a batch. Only DerivedKeys needs the wait.
func QueueValidPoint(b *curve.Batch, point curve.Point, valid *bool) {
	if SchemeOf(point) == FixedKeys {
		*valid = ValidPoint(point)
	} else {
		b.Valid(point, valid)
	}
}

func fixedKeys(owner, other *Basepoints, point curve.Point) Keys {
	return Keys{
		Revocation: other.Revocation, Delayed: owner.Delayed, OwnerHTLC: owner.HTLC, OtherHTLC: other.HTLC,
		Scheme: FixedKeys, RevocationHash: revocationHashIn(point),
	}
}

// Cutover says from which number one side's commitments have FixedKeys. The zero value says that none has.
type Cutover uint64

// CutoverAt returns the Cutover whose first commitment with FixedKeys has that number.
func CutoverAt(number uint64) Cutover { return Cutover(number + 1) }

// Scheme returns that of the commitment with a number.
func (c Cutover) Scheme(number uint64) Scheme {
	if c != 0 && CutoverAt(number) >= c {
		return FixedKeys
	}
	return DerivedKeys
}

// Begin sets the Cutover to a number, unless it has been set already.
func (c *Cutover) Begin(number uint64) {
	if *c == 0 {
		*c = CutoverAt(number)
	}
}
