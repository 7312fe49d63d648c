package lanes

import (
	"slices"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

const baseMultiples = 1 << (baseWindow - 1)

// baseRow holds the odd multiples of one window's power of G, by pieces of 32 bits: those of x, and then those of y.
type baseRow [16][baseMultiples]uint32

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
		for c, coordinate := range [2]element{p.x, p.y} {
			rest := coordinate.least()
			for piece := range 8 {
				var bits uint64
				bits, rest = rest.Shift(32)
				rows[window][8*c+piece][i] = uint32(bits)
			}
		}
	})
	return rows
}

// addBase adds Base·G to a vector's worth of sums. One table serves both halves of a scalar, since the second half's
// total can be multiplied by λ afterwards.
func (m *Machine) addBase(sums []*Sum) {
	apart, halves := len(sums) <= m.half(), 2
	if apart {
		halves = 1
	}
	if slices.ContainsFunc(sums, func(s *Sum) bool { return !s.PublicBase }) {
		for l, s := range sums {
			m.setDigits(&m.digits, l, baseLadder, s.Base, apart)
		}
		m.addRows(halves)
	} else {
		for l, s := range sums {
			m.setDigits(&m.publicDigits, l, m.wideSteps, s.Base, apart)
		}
		m.addWideRows(halves)
	}
	m.project(&m.total, &m.running[0])
	if apart {
		m.joinHalves()
	} else {
		m.project(&m.next, &m.running[1])
		m.timesLambda(&m.next)
		m.addNext(m.add)
	}
	if slices.ContainsFunc(sums, func(s *Sum) bool { return s.Count > 0 }) {
		for l, s := range sums {
			m.next.set(l, s.total())
		}
		m.addNext(m.add)
	}
	for l, s := range sums {
		*s.total() = m.total.lane(l)
	}
}

// addRows adds up the entries that secret digits name, and reads the whole table to do so.
func (m *Machine) addRows(halves int) {
	for w := range m.base {
		word, shift := m.digits[0].at(baseLadder, w)
		m.pickBase(&m.picked, &m.base[w], word, shift)
		m.addPicked(w, halves)
	}
}

// addPicked adds one window's entries to the running totals, or begins those with them.
//
// No digits can make addEntry fail. A total is G times an odd number, and an entry is G times an even one. Both
// numbers are far below the group's order, so the two points are never equal or opposite.
func (m *Machine) addPicked(window, halves int) {
	for h := range halves {
		total, entry := &m.running[h], &m.picked[h]
		if window > 0 {
			m.addEntry(total, total, entry)
			continue
		}
		total.x, total.y = entry.x, entry.y
		total.zz.fill(one)
		total.zzz = total.zz
	}
}
