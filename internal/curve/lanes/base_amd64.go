package lanes

import (
	"slices"

	"harborlane.example/spliced/internal/curve/modular"
)

const baseMultiples = 1 << (baseWindow - 1)

// baseRow holds the odd multiples of one window's power of G, by limb.
type baseRow struct{ x, y [5][baseMultiples]uint64 }

type baseTable [baseWindows]baseRow

var generator = point{
	x: toElement(modular.FromWords(0x59f2815b16f81798, 0x029bfcdb2dce28d9, 0x55a06295ce870b07, 0x79be667ef9dcbbac)),
	y: toElement(modular.FromWords(0x9c47d08ffb10d4b8, 0xfd17b448a6855419, 0x5da4fbfc0e1108a8, 0x483ada7726a3c465)),
	z: one,
}

// multiplesOf gives each odd multiple of each window's power of a point, normalized, a few at a time.
func (t *Target) multiplesOf(p *point, of ladder, give func(window, i int, p *point)) {
	m, strip := t.newMachine(), min(64, of.multiples())
	values := make([]point, m.width*strip)
	var all []*point
	for i := range values {
		all = append(all, &values[i])
	}
	power, multiple, twice := &m.table[0], &m.table[1], &m.table[2]
	power.set(0, p)
	for first := 0; first < of.windows; first += m.width {
		for l := range m.width {
			p := power.lane(0)
			multiple.set(l, &p)
			for range of.window {
				m.double(power, power)
			}
		}
		m.double(twice, multiple)
		used := all[:min(m.width, of.windows-first)*strip]
		for start := 0; start < of.multiples(); start += strip {
			for i := range strip {
				for l := range m.width {
					values[l*strip+i] = multiple.lane(l)
				}
				m.add(multiple, multiple, twice)
			}
			m.normalize(used)
			for i, p := range used {
				give(first+i/strip, start+i%strip, p)
			}
		}
	}
}

func (t *Target) makeBaseTable() *baseTable {
	rows := aligned[baseTable]()
	t.multiplesOf(&generator, baseLadder, func(window, i int, p *point) {
		for limb := range p.x {
			rows[window].x[limb][i], rows[window].y[limb][i] = p.x[limb], p.y[limb]
		}
	})
	return rows
}

// addBase adds Base·G to a vector's worth of sums.
func (m *Machine) addBase(sums []*Sum) {
	ladder, digits, addRows := wideLadder, &m.publicDigits, m.addWideRows
	if slices.ContainsFunc(sums, func(s *Sum) bool { return !s.PublicBase }) {
		ladder, digits, addRows = baseLadder, &m.digits, m.addRows
	}
	for l := range m.width {
		m.tables[l] = m.wide
	}
	apart := len(sums) <= m.half()
	for l, s := range sums {
		m.total.set(l, s.total())
		if apart {
			m.total.set(m.half()+l, &infinity)
		}
		m.setDigits(digits, l, ladder, s.Base, apart)
	}
	m.addHalves(addRows, ladder, digits, apart)
	for l, s := range sums {
		*s.total() = m.total.lane(l)
	}
}

// addHalves uses one table for both halves of a scalar, since the second half's total can be multiplied by λ afterwards.
func (m *Machine) addHalves(addRows func(ladder, *digits), of ladder, halves *[2]digits, apart bool) {
	addRows(of, &halves[0])
	if apart {
		m.joinHalves()
		return
	}
	// λ³ is one, so what is there already comes through unchanged.
	m.timesLambda(&m.total)
	m.timesLambda(&m.total)
	addRows(of, &halves[1])
	m.timesLambda(&m.total)
}

func (m *Machine) addRows(of ladder, d *digits) {
	for w := range m.base {
		word, shift := d.at(of, w)
		m.pickBase(&m.next, &m.base[w], word, shift)
		m.addNext(m.addAffine)
	}
}
