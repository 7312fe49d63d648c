package curve

import "harborlane.example/spliced/internal/crypto/curve/modular"

func (s *Scalar) number() modular.Int { return modular.FromBytes((*[32]byte)(s)) }

// reduced reads any 32 bytes, such as a hash, modulo the group order.
func (s *Scalar) reduced() modular.Int { return modular.N.Reduce(s.number(), 0) }

// usable reports whether k is in range and not zero. Only that answer shows in its timing.
func usable(k modular.Int) bool { return modular.N.Holds(k) && k.Zero() == 0 }

// AddScalars returns a+b modulo the group order, or zero if a is zero or either is out of range.
func AddScalars(a, b Scalar) Scalar {
	x, y := a.number(), b.number()
	if !usable(x) || !modular.N.Holds(y) {
		return Scalar{}
	}
	return modular.N.Add(x, y).Bytes()
}

// MulScalars returns a·b modulo the group order, or zero if either is out of range.
func MulScalars(a, b Scalar) Scalar {
	x, y := a.number(), b.number()
	if !modular.N.Holds(x) || !modular.N.Holds(y) {
		return Scalar{}
	}
	return modular.N.Mul(x, y).Bytes()
}

func (s *Signature) r() *Scalar { return (*Scalar)(s[:32]) }
func (s *Signature) s() *Scalar { return (*Scalar)(s[32:]) }
