package lanes

import (
	"slices"

	"harborlane.example/spliced/internal/curve/modular"
)

// A square root is one long chain, so two run side by side to keep the multipliers busy.
type pair = [2]elements

type roots struct {
	x, yy, y                pair
	x2, x3, x22, x44, spare pair // xN is yy to the power of N ones in binary
}

// decode sets each term's value and says whether it is valid.
func (m *Machine) decode(terms []*Term) {
	r := &m.roots
	for terms := range slices.Chunk(terms, 2*m.width) {
		for i, t := range terms {
			x := modular.FromBytes((*[32]byte)(t.Point[1:]))
			t.valid = t.Point[0]|1 == 3 && modular.P.Holds(x)
			t.value = point{x: toElement(x), z: one}
			r.x[i/m.width].set(i%m.width, &t.value.x)
		}
		m.findRoots((len(terms) + m.width - 1) / m.width)
		for i, t := range terms {
			v, l := i/m.width, i%m.width
			t.valid = t.valid && r.spare[v].lane(l).least() == r.yy[v].lane(l).least()
			y := r.y[v].lane(l).least()
			if byte(y.Odd()) != t.Point[0]&1 {
				y = modular.P.Sub(modular.Int{}, y)
			}
			t.value.y = toElement(y)
		}
	}
}

// findRoots raises x³ + 7 to (p+1)/4 in n vectors, which gives its root y if it has one. It leaves y² in spare.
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
	for v := range n {
		m.ySquared(&r.yy[v], &r.x[v])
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
	step(spare, y, 1, nil)
}
