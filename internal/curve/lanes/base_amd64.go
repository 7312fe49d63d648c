package lanes

import "harborlane.example/spliced/internal/curve/modular"

const baseMultiples = 1 << (baseWindow - 1)

// baseRow holds the odd multiples of one window's power of G, by limb.
type baseRow struct{ x, y [5][baseMultiples]uint64 }

type baseTable [baseWindows]baseRow

var generator = point{
	x: toElement(modular.FromWords(0x59f2815b16f81798, 0x029bfcdb2dce28d9, 0x55a06295ce870b07, 0x79be667ef9dcbbac)),
	y: toElement(modular.FromWords(0x9c47d08ffb10d4b8, 0xfd17b448a6855419, 0x5da4fbfc0e1108a8, 0x483ada7726a3c465)),
	z: one,
}

func (m *Machine) makeBaseTable() *baseTable {
	rows := aligned[baseTable]()
	table := make([]points, baseMultiples)
	values := make([]point, m.width*baseMultiples)
	var all []*point
	for i := range values {
		all = append(all, &values[i])
	}
	var power points
	power.set(0, &generator)
	for first := 0; first < baseWindows; first += m.width {
		for l := range m.width {
			p := power.lane(0)
			table[0].set(l, &p)
			for range baseWindow {
				m.double(&power, &power)
			}
		}
		m.extend(table, &m.next)
		for i := range values {
			values[i] = table[i%baseMultiples].lane(i / baseMultiples)
		}
		m.normalize(all)
		for i, p := range values[:min(m.width, baseWindows-first)*baseMultiples] {
			row := &rows[first+i/baseMultiples]
			for limb := range p.x {
				row.x[limb][i%baseMultiples], row.y[limb][i%baseMultiples] = p.x[limb], p.y[limb]
			}
		}
	}
	return rows
}

// addBase adds Base·G to a vector's worth of sums. One table serves both halves of a scalar, since
// the second half's total can be multiplied by λ afterwards.
func (m *Machine) addBase(sums []*Sum) {
	apart := len(sums) <= m.half()
	for l, s := range sums {
		m.total.set(l, s.total())
		if apart {
			m.total.set(m.half()+l, &infinity)
		}
		m.setDigits(l, baseLadder, s.Base, apart)
	}
	m.addRows(&m.digits[0])
	if apart {
		m.joinHalves()
	} else {
		// λ³ is one, so what is there already comes through unchanged.
		m.timesLambda(&m.total)
		m.timesLambda(&m.total)
		m.addRows(&m.digits[1])
		m.timesLambda(&m.total)
	}
	for l, s := range sums {
		*s.total() = m.total.lane(l)
	}
}

func (m *Machine) addRows(d *digits) {
	for w := range m.base {
		word, shift := d.at(baseLadder, w)
		m.pickBase(&m.next, &m.base[w], word, shift)
		m.addNext(m.addAffine)
	}
}
