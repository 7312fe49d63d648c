// Package bolt3 builds, signs and checks the transactions of BOLT 3, for channels with
// option_anchors.
//
// The owner of a commitment is the side that can publish it. While a splice is open, one commitment
// exists once for each funding output, and the copies differ only in that output and the two
// balances. So a [Template] holds all that they share, and is applied to each [Funding].
package bolt3

import (
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// Basepoints are the public keys from which one side's per-commitment keys derive.
type Basepoints struct {
	Revocation curve.Point `cbor:"1,keyasint"`
	Payment    curve.Point `cbor:"2,keyasint"`
	Delayed    curve.Point `cbor:"3,keyasint"`
	HTLC       curve.Point `cbor:"4,keyasint"`
	// Tower, if set, is the result of TowerKey, which is kept to save its curve operation.
	Tower curve.Point `cbor:"5,keyasint,omitzero"`
}

// Secrets are the private keys behind Basepoints, and the seed of the per-commitment secrets.
type Secrets struct {
	Revocation, Payment, Delayed, HTLC curve.Scalar
	Seed                               [32]byte
}

// Basepoints derives the public keys. It waits on b.
func (s *Secrets) Basepoints(b *curve.Batch) Basepoints {
	var p Basepoints
	b.Public(s.Revocation, &p.Revocation)
	b.Public(s.Payment, &p.Payment)
	b.Public(s.Delayed, &p.Delayed)
	b.Public(s.HTLC, &p.HTLC)
	b.Wait()
	return p
}

// Keys are the public keys in one commitment's scripts.
type Keys struct {
	Revocation curve.Point `cbor:"1,keyasint"`
	Delayed    curve.Point `cbor:"2,keyasint"`
	OwnerHTLC  curve.Point `cbor:"3,keyasint"`
	OtherHTLC  curve.Point `cbor:"4,keyasint"`
	Scheme     Scheme      `cbor:"5,keyasint,omitzero"`
	// RevocationHash is the hash of the per-commitment secret, if the Scheme is Fixed. The owner may give any, even zero.
	RevocationHash [20]byte `cbor:"6,keyasint,omitzero"`
	// Tower is the key of the other side's watchtower, with TowerKeys.
	Tower curve.Point `cbor:"7,keyasint,omitzero"`
}

// DeriveKeys returns all the keys of the commitment with the given per-commitment point. It waits on b.
func DeriveKeys(b *curve.Batch, owner, other *Basepoints, point curve.Point) Keys {
	if SchemeOf(point).Fixed() {
		return fixedKeys(b, owner, other, point)
	}
	var k Keys
	queueRevocationKey(b, other.Revocation, point, nil, nil, &k.Revocation)
	queueKey(b, owner.Delayed, point, &k.Delayed)
	queueKey(b, owner.HTLC, point, &k.OwnerHTLC)
	queueKey(b, other.HTLC, point, &k.OtherHTLC)
	b.Wait()
	return k
}

func tweak(first, second curve.Point) curve.Scalar {
	var both [2 * len(first)]byte
	copy(both[:], first[:])
	copy(both[len(first):], second[:])
	return hashes.SHA256(both[:])
}

// queueKey returns what the key's secret adds to its basepoint's.
func queueKey(b *curve.Batch, base, point curve.Point, out *curve.Point) curve.Scalar {
	by := tweak(point, base)
	b.TweakAdd(base, by, out)
	return by
}

// queueRevocationKey uses the secret of either term, if given, to make that term a multiple of G.
func queueRevocationKey(b *curve.Batch, base, point curve.Point, baseSecret, pointSecret *curve.Scalar, out *curve.Point) {
	ofBase, ofPoint := tweak(base, point), tweak(point, base)
	switch {
	case baseSecret != nil:
		b.MulAdd(point, ofPoint, curve.MulScalars(*baseSecret, ofBase), out)
	case pointSecret != nil:
		b.MulAddRecurring(base, ofBase, curve.MulScalars(*pointSecret, ofPoint), out)
	default:
		b.Combine(base, ofBase, point, ofPoint, out)
	}
}

// DeriveSecret returns the private key of a delayed or HTLC key, from its basepoint's secret.
func DeriveSecret(baseSecret curve.Scalar, base, point curve.Point) curve.Scalar {
	if SchemeOf(point).Fixed() {
		return baseSecret
	}
	return curve.AddScalars(baseSecret, tweak(point, base))
}

// RevocationSecret returns the private key that punishes a commitment whose secret was revealed.
func RevocationSecret(baseSecret curve.Scalar, base curve.Point, pointSecret curve.Scalar, point curve.Point) curve.Scalar {
	if SchemeOf(point).Fixed() {
		return baseSecret
	}
	return curve.AddScalars(
		curve.MulScalars(baseSecret, tweak(base, point)),
		curve.MulScalars(pointSecret, tweak(point, base)))
}
