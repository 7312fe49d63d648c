package curve

import (
	"errors"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// A recovery id says which point a signature's r came from.
const (
	oddY = 1 << iota
	// wrapped says that the point's x is r plus the group order.
	wrapped
	ids
)

// recoveries never waits for company, which would slow a caller that makes one invoice after another.
var recoveries Cohorts

// SignRecoverable returns a low-S signature, and the id from which Recover finds the public key. Its nonce is
// RFC 6979's if entropy is zero. It is zero if it fails its check, or secret is not a key.
func SignRecoverable(secret Scalar, hash [32]byte, entropy Scalar) (sig Signature, id byte) {
	j := job{kind: kindSign, x: secret, y: hash, nonce: hedgedNonce(secret, hash, entropy)}
	recoveries.Compute(0, func(b *Batch) { b.add(j, &sig) })
	if sig == (Signature{}) {
		return sig, 0
	}
	// The signature is valid just if the nonce that it implies leads back to its r.
	n, r := modular.N, sig.r().number()
	nonce := n.Mul(n.Invert(sig.s().number()), n.Add((*Scalar)(&hash).reduced(), n.Mul(r, secret.number())))
	var point Point
	recoveries.Compute(0, func(b *Batch) { b.Public(nonce.Bytes(), &point) })
	x := (*Scalar)(point[1:])
	if x.reduced() != r {
		return Signature{}, 0
	}
	if x.number() != r {
		id = wrapped
	}
	return sig, id | point[0]&oddY
}

var errNoKey = errors.New("no public key matches the signature")

// Recover returns the public key for which sig signs hash. Unlike Verify, it accepts a high S.
func Recover(hash [32]byte, sig Signature, id byte) (key Point, err error) {
	n, r, s := modular.N, sig.r().number(), sig.s().number()
	x, carry := r, uint64(0)
	if id&wrapped != 0 {
		x, carry = r.Add(n.Prime())
	}
	if id >= ids || carry != 0 || !usable(r) || !usable(s) {
		return Point{}, errNoKey
	}
	point := Point{2 | id&oddY}
	*(*[32]byte)(point[1:]) = x.Bytes()

	// The key is (s·point - hash·G) / r.
	inverse := n.Invert(r)
	factor, base := n.Mul(s, inverse), n.Mul(n.Sub(modular.Int{}, (*Scalar)(&hash).reduced()), inverse)
	recoveries.Compute(0, func(b *Batch) {
		if base.Zero() == 1 {
			b.Mul(point, factor.Bytes(), &key)
		} else {
			b.MulAdd(point, factor.Bytes(), base.Bytes(), &key)
		}
	})
	if key == (Point{}) {
		return Point{}, errNoKey
	}
	return key, nil
}
