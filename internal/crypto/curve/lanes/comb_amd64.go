package lanes

import (
	"sync/atomic"
	"unsafe"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// A key that recurs is multiplied by Lim and Lee's comb method, with signed digits. Half a factor is written in
// combTeeth rows, and one table entry adds a whole column. That takes 21 doublings where the ladder takes 126.
// Making the table costs less than one run of the ladder, so a key gets it at its first use. See journal/combs.md.
const (
	combTeeth   = 6
	combColumns = (halfBits + combTeeth - 1) / combTeeth
	combEntries = 1 << (combTeeth - 1)
)

// A comb's ladder has its teeth as the window, and a window for each column.
var combLadder = ladder{combTeeth, combColumns}

// A comb's entries never change. An address in them gives a digit away, so it serves only public factors.
type comb struct {
	// Tooth t is the key times 2^(t·combColumns). Entry i adds the last tooth and those whose bits are set in i,
	// and subtracts the others. They lie apart, since the allocator would put a header before them and each across two cache lines.
	entries *[combEntries]wideEntry
	key     [33]byte
	// uses counts them, and lapStart is the cache's clock at the last multiple of busyLap.
	uses, lapStart atomic.Uint32
	large          atomic.Pointer[largeComb]
	value          wideEntry // of the key
}

// combWork is the memory in which a vector of combs is made.
type combWork struct {
	twiceTeeth [largeTeeth - 1]points
	entries    [combEntries]points
	values     [maxWidth * combEntries]point
	all        [maxWidth * combEntries]*point
}

// makeCombs gives a comb to each of a vector's worth of valid terms.
func (m *Machine) makeCombs(terms []*Term) {
	for l, t := range terms {
		m.total.set(l, &t.value)
		t.comb = &comb{entries: new([combEntries]wideEntry), key: t.Point, value: t.value.entry()}
		t.comb.lapStart.Store(m.combs.clock.Load())
		m.tables[l] = t.comb.entries[:]
	}
	m.makeTeeth(combLadder)
	m.fillEntries(m.tables[:len(terms)])
}

// makeTeeth takes the keys in m.total, and leaves their teeth and the first of their entries in the combWork.
func (m *Machine) makeTeeth(of ladder) {
	if m.combWork == nil {
		m.combWork = new(combWork)
	}
	w, tooth := m.combWork, &m.total
	first := &w.entries[0]
	*first = *tooth
	for t := range of.window - 1 {
		if t > 0 {
			m.add(first, first, tooth)
		}
		m.double(tooth, tooth)
		w.twiceTeeth[t] = *tooth
		for range of.windows - 1 {
			m.double(tooth, tooth)
		}
	}
	for l := range m.width {
		y := toElement(modular.P.Sub(modular.Int{}, first.y.lane(l).least()))
		first.y.set(l, &y)
	}
	m.add(first, first, tooth)
}

// fillEntries writes combEntries to each lane's table: the first of the combWork, with each choice of the lowest teeth.
func (m *Machine) fillEntries(tables []wideTable) {
	w := m.combWork
	for t := range combTeeth - 1 {
		for i := range 1 << t {
			m.add(&w.entries[1<<t+i], &w.entries[i], &w.twiceTeeth[t])
		}
	}
	all := w.all[:len(tables)*combEntries]
	for i := range all {
		w.values[i] = w.entries[i%combEntries].lane(i / combEntries)
		all[i] = &w.values[i]
	}
	m.normalize(all) // No entry is at infinity: each is the key times an odd number far below the group's order.
	for i, p := range all {
		tables[i/combEntries][i%combEntries] = p.entry()
	}
}

// combDigits holds, for each column and lane, the index of an entry with its sign in the top bit.
type combDigits [combColumns]vector

func (d *combDigits) set(lane int, of ladder, v modular.Int) {
	var rows [largeTeeth]uint64
	for t := range of.window {
		rows[t], v = v.Shift(uint(of.windows))
	}
	top, entries := uint(of.window-1)%64, uint64(of.multiples())
	for first := 0; first < of.windows; first += 8 {
		var low, high uint64 // each has eight teeth of a column in each byte
		for t := range min(of.window, 8) {
			low |= bitsToBytes[byte(rows[t]>>(first%64))] << (t % 8)
		}
		for t := 8; t < min(of.window, largeTeeth); t++ {
			high |= bitsToBytes[byte(rows[t]>>(first%64))] << (t % 8)
		}
		for c := first; c < min(first+8, of.windows); c++ {
			bits := low&0xff | high&0xff<<8
			positive := bits >> top & 1
			d[c][lane] = positive<<63 | (bits^(positive-1))&(entries-1)
			low, high = low>>8, high>>8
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

// scaleByCombs is scale for terms whose entries are those of a comb.
func (m *Machine) scaleByCombs(of ladder, terms []*Term) {
	apart := len(terms) <= m.half()
	first, second := &m.columns[0], &m.columns[1]
	if len(terms) < m.width {
		m.columns = [2]combDigits{} // an idle lane may have served a larger comb
	}
	for l := range m.width {
		m.tables[l] = terms[0].entries
	}
	for l, t := range terms {
		v1, v2 := of.split(t.Factor)
		m.tables[l] = t.entries
		first.set(l, of, v1)
		if apart {
			m.tables[m.half()+l] = t.entries
			first.set(m.half()+l, of, v2)
		} else {
			second.set(l, of, v2)
		}
	}
	prefetchColumn := func(c int) {
		for l, table := range m.tables[:m.width] {
			prefetch(unsafe.Pointer(&table[uint32(first[c][l])]))
			if !apart {
				prefetch(unsafe.Pointer(&table[uint32(second[c][l])]))
			}
		}
	}
	last := of.windows - 1
	prefetchColumn(last)
	for c := last; c >= 0; c-- {
		if c > 0 {
			prefetchColumn(c - 1)
		}
		if c == last {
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
