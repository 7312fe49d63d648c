package lanes

import (
	"slices"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// normalize divides each point's x and y by its z, with one inversion for all. It leaves z as one, or
// zero at infinity.
func (m *Machine) normalize(all []*point) {
	if len(all) == 0 {
		return
	}
	n := (len(all) + m.width - 1) / m.width
	zs := slices.Grow(m.zs[:0], n)[:n]
	before := slices.Grow(m.products[:0], n)[:n]
	m.zs, m.products = zs, before
	zs[n-1].fill(one)
	for i, p := range all {
		// A zero would spoil every other point's inverse, so it is made a one.
		z := p.z.least()
		zero := z.Zero()
		p.z = toElement(z)
		p.z[0] |= zero
		zs[i/m.width].set(i%m.width, &p.z)
		p.z = element{1 - zero}
	}

	running, inverse := &m.next.z, &m.total.z
	running.fill(one)
	for v := range zs {
		before[v] = *running
		m.mul(running, running, &zs[v])
	}
	var lanes, scratch [maxWidth]modular.Int
	used := min(len(all), m.width)
	for l := range used {
		lanes[l] = running.lane(l).least()
	}
	modular.P.InvertAll(lanes[:used], scratch[:])
	for l := range used {
		e := toElement(lanes[l])
		running.set(l, &e)
	}

	for v := n - 1; v >= 0; v-- {
		m.mul(inverse, running, &before[v])
		m.mul(running, running, &zs[v])
		chunk := all[v*m.width : min(len(all), (v+1)*m.width)]
		for l, p := range chunk {
			m.total.x.set(l, &p.x)
			m.total.y.set(l, &p.y)
		}
		m.mul(&m.total.x, &m.total.x, inverse)
		m.mul(&m.total.y, &m.total.y, inverse)
		for l, p := range chunk {
			p.x, p.y = m.total.x.lane(l), m.total.y.lane(l)
		}
	}
	// How a point was scaled tells of the scalar that made it.
	clear(zs)
	clear(before)
}

// compare sets OK for a vector's worth of sums that ask for that. The x of (x, y, z) is w just if x = w·z.
func (m *Machine) compare(sums []*Sum) {
	wanted, z := &m.next.x, &m.next.z
	for l, s := range sums {
		w := toElement(s.WantX)
		wanted.set(l, &w)
		z.set(l, &s.total().z)
	}
	m.mul(wanted, wanted, z)
	for l, s := range sums {
		p := s.total()
		s.OK = p.z.least().Zero() == 0 && wanted.lane(l).least() == p.x.least()
	}
}

// encode compresses a normalized point, and reports whether it is finite.
func (p *point) encode() (out [33]byte, finite bool) {
	out[0] = 2 | byte(p.y.least().Odd())
	*(*[32]byte)(out[1:]) = p.x.least().Bytes()
	return out, p.z[0] == 1
}
