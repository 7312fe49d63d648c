package lanes

// oddMultiples holds P, 3P, 5P and so on.
type oddMultiples [1 << (pointWindow - 1)]points

var betas = func() *elements {
	all := aligned[elements]()
	all.fill(toElement(beta))
	return all
}()

// scale multiplies a vector's worth of terms by their factors. With lanes to spare, each half of a
// factor takes its own, which saves half the additions.
func (m *Machine) scale(terms []*Term) {
	apart := len(terms) <= m.half()
	first, second := &m.digits[0], &m.digits[1]
	for l, t := range terms {
		m.table[0].set(l, &t.value)
		if apart {
			m.table[0].set(m.half()+l, &t.value)
		}
		m.setDigits(&m.digits, l, pointLadder, t.Factor, apart)
	}
	m.double(&m.next, &m.table[0])
	for i := 1; i < len(m.table); i++ {
		m.add(&m.table[i], &m.table[i-1], &m.next)
	}
	for w := pointLadder.windows - 1; w >= 0; w-- {
		word, shift := first.at(pointLadder, w)
		if w == pointLadder.windows-1 {
			m.pickPoint(&m.total, &m.table, word, shift)
		} else {
			m.pickPoint(&m.next, &m.table, word, shift)
			for range pointWindow {
				m.double(&m.total, &m.total)
			}
			m.addNext(m.add)
		}
		if !apart {
			word, _ = second.at(pointLadder, w)
			m.pickPoint(&m.next, &m.table, word, shift)
			m.timesLambda(&m.next)
			m.addNext(m.add)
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

func (m *Machine) timesLambda(p *points) { m.mul(&p.x, &p.x, betas) }

// joinHalves adds λ times each upper lane to its lower one.
func (m *Machine) joinHalves() {
	for l := range m.half() {
		upper := m.total.lane(m.half() + l)
		m.next.set(l, &upper)
	}
	m.timesLambda(&m.next)
	m.addNext(m.add)
}
