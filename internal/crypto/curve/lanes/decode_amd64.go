package lanes

import (
	"slices"
	"unsafe"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// A square root is one long chain, so two run side by side to keep the multipliers busy.
type pair = [2]elements

type roots struct {
	x, yy, y                pair
	x2, x3, x22, x44, spare pair // xN is yy to the power of N ones in binary
}

// decode sets each term's value and says whether it is valid.
func (m *Machine) decode(terms []*Term) {
	m.unknown, m.repeated = m.unknown[:0], m.repeated[:0]
	for _, t := range terms {
		t.value = point{x: toElement(t.x()), z: one}
		prefetch(unsafe.Pointer(m.hints.of(&t.value.x)))
	}
	for _, t := range terms {
		t.value.y = toElement(m.hints.recall(&t.value.x))
	}
	for terms := range slices.Chunk(terms, 2*m.width) {
		m.checkRoots(terms, false)
	}
	for _, t := range terms {
		// The signatures of a commitment's HTLCs come one after another, with one key.
		switch last := len(m.unknown) - 1; {
		case t.valid:
		case last >= 0 && m.unknown[last].Point == t.Point:
			t.twin, m.repeated = m.unknown[last], append(m.repeated, t)
		default:
			m.unknown = append(m.unknown, t)
		}
	}
	for terms := range slices.Chunk(m.unknown, 2*m.width) {
		m.checkRoots(terms, true)
	}
	for _, t := range m.unknown {
		m.hints.remember(&t.value.x, t.value.y.least())
	}
	for _, t := range m.repeated {
		t.value, t.valid = t.twin.value, t.twin.valid
	}
}

func (t *Term) x() modular.Int { return modular.FromBytes((*[32]byte)(t.Point[1:])) }

// checkRoots says whether each term is valid with the y that it has, or with a new one, and gives y its sign.
func (m *Machine) checkRoots(terms []*Term, anew bool) {
	r, n := &m.roots, (len(terms)+m.width-1)/m.width
	for i, t := range terms {
		r.x[i/m.width].set(i%m.width, &t.value.x)
		r.y[i/m.width].set(i%m.width, &t.value.y)
	}
	for v := range n {
		m.ySquared(&r.yy[v], &r.x[v])
	}
	if anew {
		m.findRoots(n)
	}
	for v := range n {
		m.squareOne(&r.spare[v], &r.y[v], 1)
	}
	for i, t := range terms {
		v, l := i/m.width, i%m.width
		t.valid = t.Point[0]|1 == 3 && modular.P.Holds(t.x()) && r.spare[v].lane(l).least() == r.yy[v].lane(l).least()
		y := r.y[v].lane(l).least()
		t.value.y = toElement(modular.Choose(y.Odd()^uint64(t.Point[0]&1), y, modular.P.Sub(modular.Int{}, y)))
	}
}

// findRoots raises yy to (p+1)/4 in n vectors, which gives its root y if it has one.
func (m *Machine) findRoots(n int) {
	r := &m.roots
	// step sets out to a, squared so many times, times b.
	step := func(out, a *pair, squarings int, b *pair) {
		if n == 2 {
			m.squareTwo(out, a, squarings)
		} else {
			m.squareOne(&out[0], &a[0], squarings)
		}
		for v := 0; v < n && b != nil; v++ {
			m.mul(&out[v], &out[v], &b[v])
		}
	}
	y, spare := &r.y, &r.spare
	step(&r.x2, &r.yy, 1, &r.yy)
	step(&r.x3, &r.x2, 1, &r.yy)
	step(y, &r.x3, 3, &r.x3)
	step(y, y, 3, &r.x3)
	step(y, y, 2, &r.x2)
	step(&r.x22, y, 11, y)
	step(&r.x44, &r.x22, 22, &r.x22)
	step(spare, &r.x44, 44, &r.x44)
	step(y, spare, 88, spare)
	step(y, y, 44, &r.x44)
	step(y, y, 3, &r.x3) // 223 ones
	step(y, y, 23, &r.x22)
	step(y, y, 6, &r.x2)
	step(y, y, 2, nil)
}
