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
	mask := uint64(of.multiples() - 1)
	ask := func(w int) {
		word, shift := d.at(of, w)
		for l, bits := range word[:m.width] {
			bits >>= shift[0] % 64
			m.fetched[w][l] = uint64(w*of.multiples()) + (bits^(bits>>(of.window-1)&1-1))&mask // a negative digit counts down
			m.signs[w][l] = bits << (wideWindow - of.window)
			prefetch(unsafe.Pointer(&m.tables[l][m.fetched[w][l]]))
		}
	}
	for w := range fetchAhead {
		ask(w)
	}
	for w := range of.windows {
		to := &m.entries
		for l, i := range m.fetched[w][:m.width] {
			entry := &m.tables[l][i]
			to[0][l], to[1][l], to[2][l], to[3][l] = entry.x.Words()
			to[4][l], to[5][l], to[6][l], to[7][l] = entry.y.Words()
		}
		if w+fetchAhead < of.windows {
			ask(w + fetchAhead)
		}
		m.unpack(&m.next, to, &m.signs[w], &shifts[0])
		m.addNext(m.addAffine)
	}
}
