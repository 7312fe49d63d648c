package lanes

import (
	"unsafe"

	"harborlane.example/spliced/internal/curve/modular"
)

// A wideTable is a baseTable with wider windows, so that it takes 24 additions and not 38. It is too large
// to read whole, and an address gives its digit away, so it serves only public scalars.
type wideTable [wideWindows][1 << (wideWindow - 1)]wideEntry

type wideEntry struct{ x, y modular.Int }

// packed holds an entry of the table in each lane, as the words of x and then of y.
type packed [8]vector

func (t *Target) makeWideTable() *wideTable {
	rows := aligned[wideTable]()
	t.multiplesOfG(wideLadder, func(window, i int, p *point) {
		rows[window][i].x, rows[window][i].y = p.x.least(), p.y.least()
	})
	return rows
}

// addWideRows asks for all its entries first, so that their cache misses pass during the additions.
func (m *Machine) addWideRows(d *digits) {
	const indexMask = 1<<(wideWindow-1) - 1
	for w := range m.wide {
		word, shift := d.at(wideLadder, w)
		for l, bits := range word[:m.width] {
			bits >>= shift[0] % 64
			m.fetched[w][l] = (bits ^ (bits>>(wideWindow-1)&1 - 1)) & indexMask // a negative digit counts down
			prefetch(unsafe.Pointer(&m.wide[w][m.fetched[w][l]]))
		}
	}
	for w := range m.fetched {
		to := &m.entries
		for l, i := range m.fetched[w][:m.width] {
			to[0][l], to[1][l], to[2][l], to[3][l] = m.wide[w][i].x.Words()
			to[4][l], to[5][l], to[6][l], to[7][l] = m.wide[w][i].y.Words()
		}
		word, shift := d.at(wideLadder, w)
		m.unpack(&m.next, to, word, shift)
		m.addNext(m.addAffine)
	}
}
