package lanes

import (
	"unsafe"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// A wideTable holds the odd multiples of each window's power of a point, window after window. It is too large
// to read whole, and an address gives its digit away, so it serves only public scalars. G's has wider
// windows than the baseTable, so that it takes 24 additions and not 38.
type wideTable []wideEntry

type wideEntry struct{ x, y modular.Int }

// entry takes a normalized point.
func (p *point) entry() wideEntry { return wideEntry{p.x.least(), p.y.least()} }

// packed holds an entry of a table in each lane, as the words of x and then of y.
type packed [8]vector

// fetchAhead is how many windows early an entry is asked for. A processor drops hints beyond about twenty.
const fetchAhead = 1

// publicTable is G's wideTable, with the ladder that reads it.
type publicTable struct {
	wide      wideTable
	wideSteps ladder
}

// Widen makes a table of 9 MB, with which a public multiple of G takes 18 additions. It takes about a tenth of a second,
// in which machines may go on running.
func (t *Target) Widen() { t.widest.Store(t.makePublicTable(widerLadder)) }

func (t *Target) makePublicTable(l ladder) *publicTable {
	table := make(wideTable, l.windows*l.multiples())
	t.multiplesOf(&generator, l, func(window, i int, p *point) {
		table[window*l.multiples()+i] = p.entry()
	})
	return &publicTable{table, l}
}

// addWideRows is addRows for public digits.
func (m *Machine) addWideRows(halves int) {
	for l := range m.width {
		m.tables[l] = m.wide
	}
	for h := range halves {
		m.locate(&m.fetched[h], &m.publicDigits[h])
	}
	windows := m.wideSteps.windows
	for w := -fetchAhead; w < windows; w++ {
		for h := range halves {
			if next := w + fetchAhead; next < windows {
				for _, at := range m.fetched[h][next][:m.width] {
					prefetch(unsafe.Pointer(&m.wide[uint32(at)]))
				}
			}
			if w >= 0 {
				m.fetch(&m.picked[h], &m.fetched[h][w])
			}
		}
		if w >= 0 {
			m.addPicked(w, halves)
		}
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
func (m *Machine) locate(to *[wideWindows]vector, d *digits) {
	of := m.wideSteps
	multiples, top, word, down := uint64(of.multiples()), uint(of.window-1)%64, 0, uint(0)
	for w := range of.windows {
		if down+uint(of.window) > 64 {
			word, down = word+1, 0
		}
		first := uint64(w) * multiples
		for l, bits := range d[word][:m.width] {
			bits >>= down % 64
			positive := bits >> top & 1
			to[w][l] = positive<<63 | first | (bits^(positive-1))&(multiples-1) // a negative digit counts down
		}
		down += uint(of.window)
	}
}
