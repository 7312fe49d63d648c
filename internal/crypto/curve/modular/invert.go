package modular

// Inversion is by Bernstein and Yang's division steps, in the variant that starts δ at one half, for
// which 590 steps are proven to be enough for 256 bits.
const (
	stepBits = 30
	stepMask = 1<<stepBits - 1
	rounds   = 20
)

// signed is a number in limbs of stepBits, of which the last holds the sign.
type signed [9]int64

func toSigned(a Int) (s signed) {
	for i := range s {
		var limb uint64
		limb, a = a.Shift(stepBits)
		s[i] = int64(limb)
	}
	return s
}

// matrix takes (f, g) to 2^stepBits times their values stepBits steps later.
type matrix struct{ u, v, q, r int64 }

// Invert returns 1/a, or zero for zero.
func (m *Modulus) Invert(a Int) Int {
	// Throughout, f = d·a and g = e·a. At the end g is zero and f is 1 or -1.
	f, g, d, e := m.limbs, toSigned(a), signed{}, signed{1}
	zeta := int64(-1) // -δ - 1/2
	for range rounds {
		var t matrix
		zeta, t = divisionSteps(zeta, f[0], g[0])
		t.apply(&f, &g, &m.limbs, 0, 0)
		// Adding these multiples of the modulus makes the division exact, and keeps d and e in (-2m, m).
		dSign, eSign := d[8]>>63, e[8]>>63
		md, me := t.u&dSign+t.v&eSign, t.q&dSign+t.r&eSign
		md -= (int64(m.inverse)*(t.u*d[0]+t.v*e[0]) + md) & stepMask
		me -= (int64(m.inverse)*(t.q*d[0]+t.r*e[0]) + me) & stepMask
		t.apply(&d, &e, &m.limbs, md, me)
	}
	inverse := m.fromSigned(&d)
	return Choose(uint64(f[8])>>63, inverse, m.Sub(Int{}, inverse))
}

// divisionSteps needs only the lowest limbs. It keeps each row of the matrix in one word.
func divisionSteps(zeta, f, g int64) (int64, matrix) {
	uv, qr := int64(1), int64(1)<<32
	for range stepBits {
		positive, odd := zeta>>63, -(g & 1)
		swap := positive & odd
		g2, qr2 := g+(f^positive-positive)&odd, qr+(uv^positive-positive)&odd
		f, uv = f^(f^g)&swap, (uv^(uv^qr)&swap)<<1
		g, qr = g2>>1, qr2
		zeta = zeta ^ swap - 1
	}
	u, q := int64(int32(uv)), int64(int32(qr))
	return zeta, matrix{u, (uv - u) >> 32, q, (qr - q) >> 32}
}

// apply sets (a, b) to (t·(a, b) + m·(ma, mb)) / 2^stepBits.
func (t matrix) apply(a, b, m *signed, ma, mb int64) {
	x := (t.u*a[0] + t.v*b[0] + m[0]*ma) >> stepBits
	y := (t.q*a[0] + t.r*b[0] + m[0]*mb) >> stepBits
	for i := 1; i < len(a); i++ {
		x += t.u*a[i] + t.v*b[i] + m[i]*ma
		y += t.q*a[i] + t.r*b[i] + m[i]*mb
		a[i-1], b[i-1] = x&stepMask, y&stepMask
		x, y = x>>stepBits, y>>stepBits
	}
	a[8], b[8] = x, y
}

// fromSigned takes a number in (-2m, m).
func (m *Modulus) fromSigned(s *signed) Int {
	for range 2 {
		negative := s[8] >> 63
		for i := range 8 {
			s[i] += m.limbs[i] & negative
			s[i+1] += s[i] >> stepBits
			s[i] &= stepMask
		}
		s[8] += m.limbs[8] & negative
	}
	var a [4]uint64
	for i, limb := range s {
		word, shift := i*stepBits/64, i*stepBits%64
		a[word] |= uint64(limb) << shift
		if word < 3 {
			a[word+1] |= uint64(limb) >> (64 - shift)
		}
	}
	return Int{a[0], a[1], a[2], a[3]}
}
