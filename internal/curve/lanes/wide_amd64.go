package lanes

import (
	"unsafe"

	"harborlane.example/spliced/internal/curve/modular"
)

// A wideTable holds the odd multiples of each window's power of a point, window after window. It is too large
// to read whole, and an address gives its digit away, so it serves only public scalars. G's has wider
// windows than the baseTable, so that it takes 24 additions and not 38.
type wideTable []wideEntry

type wideEntry struct{ x, y modular.Int }

// packed holds an entry of a table in each lane, as the words of x and then of y.
type packed [8]vector

// fetchAhead is how many windows early an entry is asked for. A processor drops hints beyond about twenty.
const fetchAhead = 2

func (t *Target) makeWideTable(of *point, l ladder) wideTable {
	table := make(wideTable, l.windows*l.multiples())
	t.multiplesOf(of, l, func(window, i int, p *point) {
		table[window*l.multiples()+i] = wideEntry{p.x.least(), p.y.least()}
	})
	return table
}

// addWideRows adds an entry for each window, from each lane's own table.
func (m *Machine) addWideRows(of ladder, d *digits) {
	m.locate(of, d)
	tables := m.tables[:m.width]
	for w := -fetchAhead; w < of.windows; w++ {
		if next := w + fetchAhead; next < of.windows {
			for l, table := range tables {
				prefetch(unsafe.Pointer(&table[uint32(m.fetched[next][l])]))
			}
		}
		if w < 0 {
			continue
		}
		m.fetch(&m.next, &m.fetched[w])
		m.addNext(m.addAffine)
	}
}

// fetch gives each lane an entry of its table, negated unless the index has its top bit set. It does not write z.
func (m *Machine) fetch(out *points, at *vector) {
	to := &m.entries
	for l, table := range m.tables[:m.width] {
		entry := &table[uint32(at[l])]
		to[0][l], to[1][l], to[2][l], to[3][l] = entry.x.Words()
		to[4][l], to[5][l], to[6][l], to[7][l] = entry.y.Words()
	}
	m.unpack(out, to, at, &shifts[64-wideWindow])
}

// locate turns each digit into the index of its entry, with its sign in the top bit.
func (m *Machine) locate(of ladder, d *digits) {
	multiples, top := uint64(of.multiples()), uint(of.window-1)%64
	for w := range of.windows {
		word, shift := d.at(of, w)
		first, down, to := uint64(w)*multiples, shift[0]%64, &m.fetched[w]
		for l, bits := range word {
			bits >>= down
			positive := bits >> top & 1
			to[l] = positive<<63 | first | (bits^(positive-1))&(multiples-1) // a negative digit counts down
		}
	}
}
