package bolt3

import (
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// Scheme is how a commitment gets its keys, and how it is revoked. See docs/internals/protocol.md.
type Scheme uint8

// The schemes. Their numbers are stored.
const (
	// DerivedKeys is BOLT 3's: each commitment's keys derive from its per-commitment point.
	DerivedKeys Scheme = iota
	// FixedKeys uses the basepoints as they are, which takes no curve operation. A penalty needs the revocation
	// basepoint's signature and the per-commitment secret. That secret's HASH160 travels in place of the point.
	FixedKeys
	// TowerKeys is FixedKeys with a late penalty branch for the other side's watchtower. Its hash is RIPEMD-160 alone, so that
	// an HTLC's script shows the scheme, and with it the script of its second stage.
	TowerKeys
)

// Fixed reports whether the scheme uses the basepoints as they are.
func (s Scheme) Fixed() bool { return s != DerivedKeys }

// Schemes lists them all, for a reader of the chain that has lost its records.
var Schemes = [...]Scheme{DerivedKeys, FixedKeys, TowerKeys}

// A tag begins a revocation hash in a point's field, and zeros fill the rest. No point begins with one.
const (
	fixedKeysTag = 0x01
	towerKeysTag = 0x10
)

// SchemeOf returns the scheme of the commitment that has this per-commitment point, or this hash in its place.
func SchemeOf(point curve.Point) Scheme {
	switch point[0] {
	case fixedKeysTag:
		return FixedKeys
	case towerKeysTag:
		return TowerKeys
	}
	return DerivedKeys
}

// HashAsPoint encodes a revocation hash of FixedKeys for a per-commitment point's field.
func HashAsPoint(hash [20]byte) curve.Point { return tagged(fixedKeysTag, hash) }

func tagged(tag byte, hash [20]byte) curve.Point {
	point := curve.Point{tag}
	copy(point[1:], hash[:])
	return point
}

func revocationHashIn(point curve.Point) [20]byte { return [20]byte(point[1:]) }

// ValidPoint reports whether a per-commitment point is on the curve, or is a well-formed revocation hash.
func ValidPoint(point curve.Point) bool {
	if SchemeOf(point).Fixed() {
		return point == tagged(point[0], revocationHashIn(point))
	}
	return curve.Valid(point)
}

// Point returns what stands for a per-commitment secret until it is revealed.
func (s Scheme) Point(secret curve.Scalar) curve.Point {
	switch s {
	case FixedKeys:
		return HashAsPoint(hashes.Hash160(secret[:]))
	case TowerKeys:
		return tagged(towerKeysTag, hashes.RIPEMD160(secret))
	default:
		return curve.Public(secret)
	}
}

// QueuePoint is Point in a batch. Only DerivedKeys needs the wait.
func (s Scheme) QueuePoint(b *curve.Batch, secret curve.Scalar, out *curve.Point) {
	if s.Fixed() {
		*out = s.Point(secret)
	} else {
		b.Public(secret, out)
	}
}

// QueueValidPoint is ValidPoint in a batch. Only DerivedKeys needs the wait.
func QueueValidPoint(b *curve.Batch, point curve.Point, valid *bool) {
	if SchemeOf(point).Fixed() {
		*valid = ValidPoint(point)
	} else {
		b.Valid(point, valid)
	}
}

// fixedKeys waits on b only as TowerKey does.
func fixedKeys(b *curve.Batch, owner, other *Basepoints, point curve.Point) Keys {
	k := Keys{
		Revocation: other.Revocation, Delayed: owner.Delayed, OwnerHTLC: owner.HTLC, OtherHTLC: other.HTLC,
		Scheme: SchemeOf(point), RevocationHash: revocationHashIn(point),
	}
	if k.Scheme == TowerKeys {
		k.Tower = other.TowerKey(b)
	}
	return k
}

// Cutover says from which number one side's commitments have a scheme, or a later one. The zero value says that none has.
type Cutover uint64

// CutoverAt returns the Cutover whose first commitment has that number.
func CutoverAt(number uint64) Cutover { return Cutover(number + 1) }

// Covers reports whether the commitment with a number is the Cutover's first, or a later one.
func (c Cutover) Covers(number uint64) bool { return c != 0 && CutoverAt(number) >= c }

// SchemeAt returns that of the commitment with a number, from its side's Cutovers to FixedKeys and to TowerKeys.
func SchemeAt(number uint64, fixed, tower Cutover) Scheme {
	switch {
	case tower.Covers(number):
		return TowerKeys
	case fixed.Covers(number):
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
