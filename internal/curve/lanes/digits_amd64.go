package lanes

import "harborlane.example/spliced/internal/curve/modular"

// A ladder reads a number v of L bits in windows, and takes the w bits b of each for the odd digit
// 2b + 1 - 2^w. So it multiplies by 2v + 1 - 2^L, and never meets a zero digit.
const (
	pointWindow  = 5
	pointWindows = 26
	baseWindow   = 6
	baseWindows  = 43
	wordBits     = 60 // both widths divide it, so no window straddles two words
)

// digits holds each lane's v.
type digits [5]vector

func (d *digits) set(l int, v modular.Int) {
	for i := range d {
		d[i][l] = v.Bits(uint(i)*wordBits, wordBits)
	}
}

// at locates a bit.
func (d *digits) at(bit int) (word *vector, shift uint64) {
	return &d[bit/wordBits], uint64(bit % wordBits)
}

// baseOffset is 2^L - 1.
var baseOffset = func() modular.Int {
	power := modular.Int{1}
	for range baseWindow * baseWindows {
		power = modular.N.Add(power, power)
	}
	return modular.N.Sub(power, modular.Int{1})
}()

// recodeBase returns the v for which the fixed-base ladder multiplies by k.
func recodeBase(k modular.Int) modular.Int { return modular.N.Half(modular.N.Add(k, baseOffset)) }

// The curve has λ·(x, y) = (β·x, y). The vectors (a1, -b1) and (a2, a1) are a short basis of the
// pairs with k1 + k2·λ = 0, and g1 and g2 are 2^384/n times a1 and b1.
var (
	lambda = modular.Int{0xdf02967c1b23bd72, 0x122e22ea20816678, 0xa5261c028812645a, 0x5363ad4cc05c30e0}
	beta   = modular.Int{0xc1396c28719501ee, 0x9cf0497512f58995, 0x6e64479eac3434e9, 0x7ae96a2b657c0710}
	a1     = modular.Int{0xe86c90e49284eb15, 0x3086d221a7d46bcd}
	b1     = modular.Int{0x6f547fa90abfe4c3, 0xe4437ed6010e8828}
	a2     = modular.Int{0x57c1108d9d44cfd8, 0x14ca50f7a8e2f3f6, 1}
	g1     = modular.Int{0xe893209a45dbb031, 0x3daa8a1471e8ca7f, 0xe86c90e49284eb15, 0x3086d221a7d46bcd}
	g2     = modular.Int{0x1571b4ae8ac47f71, 0x221208ac9df506c6, 0x6f547fa90abfe4c4, 0xe4437ed6010e8828}

	onePlusLambda = modular.N.Add(lambda, modular.Int{1})
)

// recodePoint returns the two v whose multiples of P and λP add up to k·P.
func recodePoint(k modular.Int) (v1, v2 modular.Int) {
	// With s = k1 + k2·λ, k is (2·k1 + 1) + (2·k2 + 1)·λ.
	s := modular.N.Half(modular.N.Sub(k, onePlusLambda))
	c1, _ := s.Mul(g1)
	c2, _ := s.Mul(g2)
	c1, c2 = modular.Int{c1[2], c1[3]}, modular.Int{c2[2], c2[3]}
	low := func(a, b modular.Int) modular.Int { _, low := a.Mul(b); return low }
	// Rounding c1 and c2 down leaves |k1| and |k2| under 1.3·2^128, so adding this makes them fit L bits.
	offset := modular.Int{2: 1 << (pointWindow*pointWindows - 1 - 128)}
	v1, _ = offset.Add(s)
	v1, _ = v1.Sub(low(c1, a1))
	v1, _ = v1.Sub(low(c2, a2))
	v2, _ = offset.Add(low(c1, b1))
	v2, _ = v2.Sub(low(c2, a1))
	return v1, v2
}
