package lanes

// oddMultiples holds P, 3P, 5P and so on.
type oddMultiples [1 << (pointWindow - 1)]points

var betas = func() *elements {
	all := aligned[elements]()
	all.fill(toElement(beta))
	return all
}()

// extend fills the table from its first entry, and leaves 2P in twice.
func extend(table []points, twice *points) {
	double(twice, &table[0])
	for i := 1; i < len(table); i++ {
		add(&table[i], &table[i-1], twice)
	}
}

// scale multiplies up to Width terms by their factors.
func (m *Machine) scale(terms []*Term) {
	for l, t := range terms {
		m.table[0].set(l, &t.value)
		v1, v2 := recodePoint(t.Factor)
		m.digits[0].set(l, v1)
		m.digits[1].set(l, v2)
	}
	m.climb()
	for l, t := range terms {
		t.value = m.total.lane(l)
	}
}

// climb sets total to the multiple of the table's first entry that the digits spell.
func (m *Machine) climb() {
	extend(m.table[:], &m.next)
	for w := pointWindows - 1; w >= 0; w-- {
		word, shift := m.digits[0].at(w * pointWindow)
		if w == pointWindows-1 {
			pickPoint(&m.total, &m.table, word, &shift)
		} else {
			for range pointWindow {
				double(&m.total, &m.total)
			}
			pickPoint(&m.next, &m.table, word, &shift)
			add(&m.total, &m.total, &m.next)
		}
		word, _ = m.digits[1].at(w * pointWindow)
		pickPoint(&m.next, &m.table, word, &shift)
		mul(&m.next.x, &m.next.x, betas)
		add(&m.total, &m.total, &m.next)
	}
}
