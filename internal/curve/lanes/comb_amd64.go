package lanes

import (
	"unsafe"

	"harborlane.example/spliced/internal/curve/modular"
)

// A key that recurs is multiplied by Lim and Lee's comb method, with signed digits. Half a factor is written in
// combTeeth rows, and one table entry adds a whole column. That takes 21 doublings where the ladder takes 126.
// Making the table costs less than one run of the ladder, so a key gets it at its first use. See journal/combs.md.
const (
	combTeeth   = 6
	combColumns = (halfBits + combTeeth - 1) / combTeeth
	combEntries = 1 << (combTeeth - 1)
)

var combLadder = ladder{combTeeth, combColumns}

// A comb is never changed once it is made. An address in it gives a digit away, so it serves only public factors.
type comb struct {
	// Tooth t is the key times 2^(t·combColumns). Entry i adds the last tooth and those whose bits are set in i,
	// and subtracts the others.
	entries [combEntries]wideEntry
	key     [33]byte
}

// combWork is the memory in which a vector of combs is made.
type combWork struct {
	twiceTeeth [combTeeth - 1]points
	entries    [combEntries]points
	values     [maxWidth * combEntries]point
	all        [maxWidth * combEntries]*point
}

// makeCombs gives a comb to each of a vector's worth of valid terms.
func (m *Machine) makeCombs(terms []*Term) {
	if m.combWork == nil {
		m.combWork = new(combWork)
	}
	w, tooth := m.combWork, &m.total
	for l, t := range terms {
		tooth.set(l, &t.value)
	}
	first := &w.entries[0]
	*first = *tooth
	for t := range w.twiceTeeth {
		if t > 0 {
			m.add(first, first, tooth)
		}
		m.double(tooth, tooth)
		w.twiceTeeth[t] = *tooth
		for range combColumns - 1 {
			m.double(tooth, tooth)
		}
	}
	for l := range terms {
		y := toElement(modular.P.Sub(modular.Int{}, first.y.lane(l).least()))
		first.y.set(l, &y)
	}
	m.add(first, first, tooth)
	for t := range w.twiceTeeth {
		for i := range 1 << t {
			m.add(&w.entries[1<<t+i], &w.entries[i], &w.twiceTeeth[t])
		}
	}

	all := w.all[:len(terms)*combEntries]
	for i := range all {
		w.values[i] = w.entries[i%combEntries].lane(i / combEntries)
		all[i] = &w.values[i]
	}
	m.normalize(all) // No entry is at infinity: each is the key times an odd number far below the group's order.
	for l, t := range terms {
		t.comb = &comb{key: t.Point}
		for i, p := range all[l*combEntries:][:combEntries] {
			t.comb.entries[i] = wideEntry{p.x.least(), p.y.least()}
		}
	}
}

// combDigits holds, for each column and lane, the index of an entry with its sign in the top bit.
type combDigits [combColumns]vector

func (d *combDigits) set(lane int, v modular.Int) {
	var rows [combTeeth]uint64
	for t := range rows {
		rows[t], v = v.Shift(combColumns)
	}
	for first := 0; first < combColumns; first += 8 {
		var columns uint64 // one in each byte
		for t, row := range rows {
			columns |= bitsToBytes[byte(row>>first)] << t
		}
		for c := first; c < min(first+8, combColumns); c++ {
			positive := columns >> (combTeeth - 1) & 1
			d[c][lane] = positive<<63 | (columns^(positive-1))&(combEntries-1)
			columns >>= 8
		}
	}
}

// bitsToBytes moves each bit of its index to the bottom of a byte of its own.
var bitsToBytes = func() (table [256]uint64) {
	for i := 1; i < len(table); i++ {
		table[i] = table[i/2]<<8 | uint64(i&1)
	}
	return table
}()

// scaleByCombs is scale for terms that have combs. Meanwhile it loads the combs of the terms that come next.
func (m *Machine) scaleByCombs(terms, next []*Term) {
	apart := len(terms) <= m.half()
	first, second := &m.columns[0], &m.columns[1]
	for l := range m.width {
		m.tables[l] = terms[0].comb.entries[:]
	}
	for l, t := range terms {
		v1, v2 := combLadder.split(t.Factor)
		m.tables[l] = t.comb.entries[:]
		first.set(l, v1)
		if apart {
			m.tables[m.half()+l] = m.tables[l]
			first.set(m.half()+l, v2)
		} else {
			second.set(l, v2)
		}
	}
	for c := combColumns - 1; c >= 0; c-- {
		if c < combEntries/2 {
			prefetchEntries(next, 2*c, 2*c+2) // A few at a time, or the processor would drop the hints.
		}
		if c == combColumns-1 {
			m.fetch(&m.total, &first[c])
			m.total.z.fill(one)
		} else {
			m.fetch(&m.next, &first[c])
			m.double(&m.total, &m.total)
			m.addNext(m.addAffine)
		}
		if !apart {
			m.fetch(&m.next, &second[c])
			m.timesLambda(&m.next)
			m.addNext(m.addAffine)
		}
	}
	if apart {
		m.joinHalves()
	}
	for l, t := range terms {
		t.value = m.total.lane(l)
	}
}

func prefetchEntries(terms []*Term, from, to int) {
	for _, t := range terms {
		for i := from; i < to; i++ {
			prefetch(unsafe.Pointer(&t.comb.entries[i]))
		}
	}
}
