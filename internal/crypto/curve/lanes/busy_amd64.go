package lanes

import "sync"

// A few merchants' keys make half of a hub's checks. Such a key earns a large comb, which takes 12 doublings and
// 25 additions where the usual one takes 21 and 43. It has 32 kB.
// See journal/cheaper-signatures.md.
const (
	largeTeeth = 10
	// mostLarge bounds their memory to 64 MiB.
	mostLarge = 2048
	// A key is busy if it has busyLap uses while all keys together have no more than mostLarge times as many.
	busyLap = 128
)

var largeLadder = ladder{largeTeeth, halfBits / largeTeeth}

// largeComb is laid out as the entries of a comb are.
type largeComb [1 << (largeTeeth - 1)]wideEntry

// busyKeys lists the combs that have a large one. A hand goes round them, as in the clock algorithm for pages.
type busyKeys struct {
	mu     sync.Mutex
	hand   int
	places [mostLarge]struct {
		comb *comb
		uses uint32 // when the hand last passed
	}
}

// admit gives a comb the place under the hand, unless its holder is still in use. So no crowd of keys can keep
// a node making large combs that it never uses.
func (b *busyKeys) admit(c *comb) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	place := &b.places[b.hand]
	b.hand = (b.hand + 1) % len(b.places)
	if old := place.comb; old != nil {
		if uses := old.uses.Load(); uses != place.uses {
			place.uses = uses
			return false
		}
		old.large.Store(nil)
	} else {
		cachedLarge.Add(1)
	}
	place.comb, place.uses = c, c.uses.Load()
	return true
}

// sortCombed gives each term its entries, and divides the terms by the size of those.
func (m *Machine) sortCombed(terms []*Term) (small, large []*Term) {
	if len(terms) == 0 {
		return nil, nil
	}
	now, smalls := m.combs.clock.Add(uint32(len(terms))), 0
	for i, t := range terms {
		if l := m.largeFor(t.comb, now); l != nil {
			t.entries = l[:]
			continue
		}
		terms[smalls], terms[i] = t, terms[smalls]
		smalls++
	}
	// The last vector of small combs takes as long whether it is full or not.
	smalls = min(len(terms), (smalls+m.half()-1)/m.half()*m.half())
	for _, t := range terms[:smalls] {
		t.entries = t.comb.entries[:]
	}
	return terms[:smalls], terms[smalls:]
}

// largeFor counts a use of a comb, and returns its large one if it has or has just earned that.
func (m *Machine) largeFor(c *comb, now uint32) *largeComb {
	large := c.large.Load()
	if c.uses.Add(1)%busyLap != 0 {
		return large
	}
	if lap := now - c.lapStart.Swap(now); large == nil && lap <= busyLap*mostLarge && m.combs.busy.admit(c) {
		large = m.makeLargeComb(&point{x: toElement(c.value.x), y: toElement(c.value.y), z: one})
		c.large.Store(large)
	}
	return large
}

// makeLargeComb fills its lanes with the parts of one comb. Each is a small comb's worth of entries.
func (m *Machine) makeLargeComb(key *point) *largeComb {
	for l := range m.width {
		m.total.set(l, key)
	}
	m.makeTeeth(largeLadder)
	large, w := new(largeComb), m.combWork
	first, highTeeth := w.entries[0], w.twiceTeeth[combTeeth-1:]
	for part := 0; part < len(large)/combEntries; part += m.width {
		w.entries[0] = first
		for t := range highTeeth {
			m.next = highTeeth[t]
			for l := range m.width {
				if (part+l)>>t&1 == 0 {
					m.next.set(l, &infinity)
				}
			}
			m.add(&w.entries[0], &w.entries[0], &m.next)
		}
		for l := range m.width {
			m.tables[l] = large[(part+l)*combEntries:]
		}
		m.fillEntries(m.tables[:m.width])
	}
	return large
}
