package lanes

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// The cache holds the combs of 65,536 keys, or 32,768 channels. At 2.2 kB each, that is 143 MB at the most.
// A peer that grinds keys to push another's out costs that one about what it would pay with no cache.
const combSets, combWays = 8192, 8

var cachedCombs, cachedLarge atomic.Int64

// CacheBytes returns the size of the combs that are cached.
func CacheBytes() int64 {
	return cachedCombs.Load()*int64(unsafe.Sizeof(comb{})+unsafe.Sizeof(*comb{}.entries)) + cachedLarge.Load()*int64(unsafe.Sizeof(largeComb{}))
}

// combCache is shared by all threads.
type combCache struct {
	sets [combSets]combSet
	// clock counts the uses of all combs.
	clock atomic.Uint32
	busy  busyKeys
}

// combSet keeps its most recently used comb first.
type combSet struct {
	mu sync.Mutex
	// tags are a few bits of each key, so that a search need not load the combs.
	tags  [combWays]uint32
	combs [combWays]*comb
}

func (c *combCache) setOf(key *[33]byte) *combSet {
	return &c.sets[binary.LittleEndian.Uint16(key[1:])%combSets]
}

func tagOf(key *[33]byte) uint32 { return binary.LittleEndian.Uint32(key[3:]) }

// find returns nil, or a comb that is probably the key's.
func (s *combSet) find(key *[33]byte) *comb {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.Index(s.tags[:], tagOf(key))
	if at < 0 {
		return nil
	}
	if at > 0 {
		s.replace(at, s.tags[at], s.combs[at])
	}
	return s.combs[0]
}

func (s *combSet) add(c *comb) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.combs[combWays-1] == nil {
		cachedCombs.Add(1)
	}
	s.replace(combWays-1, tagOf(&c.key), c)
}

// replace drops the comb at an index, and puts another first.
func (s *combSet) replace(at int, tag uint32, c *comb) {
	copy(s.tags[1:], s.tags[:at])
	copy(s.combs[1:], s.combs[:at])
	s.tags[0], s.combs[0] = tag, c
}

// findCombs gives each term the comb that its key already has, and returns the other terms. Only a valid key has one.
func (m *Machine) findCombs(terms []*Term) (others []*Term) {
	for _, t := range terms {
		if t.Recurs {
			set := m.combs.setOf(&t.Point)
			prefetch(unsafe.Pointer(set))
			prefetch(unsafe.Pointer(&set.combs[combWays/2]))
		}
	}
	for _, t := range terms {
		t.comb = nil
		if t.Recurs {
			t.comb = m.combs.setOf(&t.Point).find(&t.Point)
		}
		if t.comb != nil {
			prefetch(unsafe.Pointer(t.comb))
		}
	}
	others = terms[:0]
	for _, t := range terms {
		t.valid = t.comb != nil && t.comb.key == t.Point
		if !t.valid {
			t.comb, others = nil, append(others, t)
		}
	}
	return others
}

// supplyCombs makes and remembers the combs that some valid terms lack, once for each key.
func (m *Machine) supplyCombs(terms []*Term) {
	m.unknown, m.repeated = m.unknown[:0], m.repeated[:0]
	for _, t := range terms {
		if t.comb != nil {
			continue
		}
		if at := slices.IndexFunc(m.unknown, func(u *Term) bool { return u.Point == t.Point }); at >= 0 {
			t.twin, m.repeated = m.unknown[at], append(m.repeated, t)
		} else {
			m.unknown = append(m.unknown, t)
		}
	}
	for terms := range slices.Chunk(m.unknown, m.width) {
		m.makeCombs(terms)
	}
	for _, t := range m.unknown {
		m.combs.setOf(&t.Point).add(t.comb)
	}
	for _, t := range m.repeated {
		t.comb = t.twin.comb
	}
}
