package lanes

// half is the distance between the two lanes that take the halves of one scalar.
const half = Width / 2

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

// scale multiplies up to Width terms by their factors. With lanes to spare, each half of a factor
// takes its own, which saves half the additions.
func (m *Machine) scale(terms []*Term) {
	apart := len(terms) <= half
	first, second := &m.digits[0], &m.digits[1]
	for l, t := range terms {
		m.table[0].set(l, &t.value)
		if apart {
			m.table[0].set(half+l, &t.value)
		}
		m.setDigits(l, pointLadder, t.Factor, apart)
	}
	extend(m.table[:], &m.next)
	for w := pointLadder.windows - 1; w >= 0; w-- {
		word, shift := first.at(pointLadder, w)
		if w == pointLadder.windows-1 {
			pickPoint(&m.total, &m.table, word, &shift)
		} else {
			pickPoint(&m.next, &m.table, word, &shift)
			for range pointWindow {
				double(&m.total, &m.total)
			}
			m.addNext(add)
		}
		if !apart {
			word, _ = second.at(pointLadder, w)
			pickPoint(&m.next, &m.table, word, &shift)
			timesLambda(&m.next)
			m.addNext(add)
		}
	}
	if apart {
		m.joinHalves()
	}
	for l, t := range terms {
		t.value = m.total.lane(l)
	}
}

func (m *Machine) addNext(kernel func(out, p, q *points)) {
	if m.watch != nil {
		m.watch()
	}
	kernel(&m.total, &m.total, &m.next)
}

func timesLambda(p *points) { mul(&p.x, &p.x, betas) }

// joinHalves adds λ times each upper lane to its lower one.
func (m *Machine) joinHalves() {
	for l := range half {
		upper := m.total.lane(half + l)
		m.next.set(l, &upper)
	}
	timesLambda(&m.next)
	m.addNext(add)
}
