package modular

// Modulus is a prime just below 2^256. Its methods take and return numbers below it, unless they
// say otherwise.
type Modulus struct {
	m       Int
	inverse uint64 // 1/m modulo 2^64
	rr      Int    // 2^512 modulo m
	limbs   signed
}

var (
	// N is the order of the group.
	N = newModulus(Int{0xbfd25e8cd0364141, 0xbaaedce6af48a03b, 0xfffffffffffffffe, 0xffffffffffffffff})
	// P is the order of the field.
	P = newModulus(Int{0xfffffffefffffc2f, 0xffffffffffffffff, 0xffffffffffffffff, 0xffffffffffffffff})
)

func newModulus(prime Int) *Modulus {
	m := &Modulus{m: prime, inverse: 1, rr: Small(1), limbs: toSigned(prime)}
	for range 6 { // Newton's method doubles the correct bits
		m.inverse *= 2 - prime.w0*m.inverse
	}
	for range 512 {
		m.rr = m.Add(m.rr, m.rr)
	}
	return m
}

// Prime returns the modulus itself.
func (m *Modulus) Prime() Int { return m.m }

// Holds reports whether a, which may be any number, is below the modulus.
func (m *Modulus) Holds(a Int) bool {
	_, borrow := a.Sub(m.m)
	return borrow == 1
}

// Reduce returns carry·2^256 + a, which must be below twice the modulus.
func (m *Modulus) Reduce(a Int, carry uint64) Int {
	less, borrow := a.Sub(m.m)
	return Choose(borrow&^carry, less, a)
}

// Add returns a+b.
func (m *Modulus) Add(a, b Int) Int { return m.Reduce(a.Add(b)) }

// Sub returns a-b.
func (m *Modulus) Sub(a, b Int) Int {
	difference, borrow := a.Sub(b)
	difference, _ = difference.Add(Choose(borrow, Int{}, m.m))
	return difference
}

// Half returns a/2.
func (m *Modulus) Half(a Int) Int {
	a, carry := a.Add(Choose(a.Odd(), Int{}, m.m))
	_, a = a.Shift(1)
	a.w3 |= carry << 63
	return a
}

// Smaller returns the smaller of a and -a.
func (m *Modulus) Smaller(a Int) Int {
	negated, _ := m.m.Sub(a)
	_, borrow := negated.Sub(a)
	return Choose(borrow, a, negated)
}

// Mul returns a·b.
func (m *Modulus) Mul(a, b Int) Int { return m.montgomery(m.montgomery(a, b), m.rr) }

// montgomery returns a·b/2^256.
func (m *Modulus) montgomery(a, b Int) Int {
	t, low := a.Mul(b)
	// Adding multiples of m clears the low half word by word, and leaves what it adds to the high half.
	for range 4 {
		_, low = addRow(low, m.m, -low.w0*m.inverse)
	}
	return m.Reduce(t.Add(low))
}

// InvertAll inverts each number for the price of one inversion. None may be zero, and scratch must be
// as long as all.
func (m *Modulus) InvertAll(all, scratch []Int) {
	if len(all) == 0 {
		return
	}
	// The factors of 2^256 that montgomery leaves on the way up cancel on the way down.
	running := all[0]
	for i := 1; i < len(all); i++ {
		scratch[i], running = running, m.montgomery(running, all[i])
	}
	running = m.Invert(running)
	for i := len(all) - 1; i > 0; i-- {
		all[i], running = m.montgomery(running, scratch[i]), m.montgomery(running, all[i])
	}
	all[0] = running
}
