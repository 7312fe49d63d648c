package lanes

import (
	"slices"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// Term is a point in compressed form and, if Scaled, a factor below the group order.
type Term struct {
	Point  [33]byte
	Scaled bool
	Factor modular.Int
	// Recurs has a table kept for the point of a Scaled term. The time taken then depends on Factor, which must be public.
	Recurs bool

	value point
	valid bool
	comb  *comb
	// entries are those of the comb, or of its large one.
	entries wideTable
	twin    *Term // an earlier one with the same point
}

// Sum is the first Count of its Terms plus, if HasBase, Base·G.
type Sum struct {
	Terms   [2]Term
	Count   int
	HasBase bool
	Base    modular.Int // below the group order
	// PublicBase lets the time taken depend on Base.
	PublicBase bool
	// Compare asks only whether the sum is finite and has the x in WantX, which needs no inversion. OK then says so.
	Compare bool
	WantX   modular.Int // below the field's order

	// OK is false if a term is not on the curve or the sum is at infinity. If not, Result is the
	// sum in compressed form.
	OK     bool
	Result [33]byte
}

// total is where a sum is accumulated.
func (s *Sum) total() *point { return &s.Terms[0].value }

// Machine holds working memory. It is not safe for concurrent use.
type Machine struct {
	*Target
	*registers
	*publicTable
	terms, scaled, combed        []*Term
	unknown, repeated            []*Term
	paired, based, public, moved []*Sum
	compared                     []*Sum
	totals                       []*point
	zs, products                 []elements
	tables                       [maxWidth]wideTable // each lane's
	combWork                     *combWork
	watch                        func() // lets tests see which points each addition meets
}

// registers is the working memory that does not grow with the number of sums.
type registers struct {
	total, next points
	// running and picked have one for each half of a scalar.
	running [2]running
	picked  [2]points
	digits  [2]digits
	// publicDigits are kept apart, or an idle lane would index the wide table by what was left in it.
	publicDigits [2]digits
	fetched      [2][wideWindows]vector // indexes of the wide table
	columns      [2]combDigits
	entries      packed
	table        oddMultiples
	roots        roots
}

// NewMachine must be called only if the target is Supported.
func (t *Target) NewMachine() *Machine {
	t.built.Do(func() {
		t.base, t.hints, t.combs = t.makeBaseTable(), new(hints), new(combCache)
		t.widest.Store(t.makePublicTable(wideLadder))
	})
	return t.newMachine()
}

func (t *Target) newMachine() *Machine {
	return &Machine{Target: t, registers: aligned[registers](), publicTable: t.widest.Load()}
}

// Run computes the sums. Each stage fills its lanes from all the sums that need it.
func (m *Machine) Run(sums []Sum) {
	m.terms, m.scaled, m.combed, m.public = m.terms[:0], m.scaled[:0], m.combed[:0], m.public[:0]
	m.compared = m.compared[:0]
	m.publicTable = m.widest.Load()
	m.paired, m.based, m.moved, m.totals = m.paired[:0], m.based[:0], m.moved[:0], m.totals[:0]
	for i := range sums {
		for t := range sums[i].Count {
			m.terms = append(m.terms, &sums[i].Terms[t])
		}
	}
	m.decode(m.findCombs(m.terms))
	for i := range sums {
		m.plan(&sums[i])
	}
	for terms := range slices.Chunk(m.scaled, m.width) {
		m.scale(terms)
	}
	m.supplyCombs(m.combed)
	small, large := m.sortCombed(m.combed)
	for terms := range slices.Chunk(small, m.width) {
		m.scaleByCombs(combLadder, terms)
	}
	for terms := range slices.Chunk(large, m.width) {
		m.scaleByCombs(largeLadder, terms)
	}
	for sums := range slices.Chunk(m.paired, m.width) {
		m.addPairs(sums)
	}
	m.based = append(m.based, m.public...) // the first few fill the last vector of secrets
	for sums := range slices.Chunk(m.based, m.width) {
		m.addBase(sums)
	}
	for sums := range slices.Chunk(m.compared, m.width) {
		m.compare(sums)
	}
	m.normalize(m.totals)
	for _, s := range m.moved {
		s.Result, s.OK = s.total().encode()
	}
	// These hold secrets.
	m.total, m.next, m.digits, m.running, m.picked = points{}, points{}, [2]digits{}, [2]running{}, [2]points{}
}

// plan lists a sum for the stages that it needs. An invalid one goes no further.
func (m *Machine) plan(s *Sum) {
	terms := s.Terms[:s.Count]
	for t := range terms {
		s.OK = terms[t].valid
		if !s.OK {
			return
		}
	}
	for t := range terms {
		term := &terms[t]
		if term.Recurs {
			m.combed = append(m.combed, term)
		} else if term.Scaled {
			m.scaled = append(m.scaled, term)
		}
	}
	switch {
	case s.Count == 0:
		*s.total() = infinity
	case s.Count == 2:
		m.paired = append(m.paired, s)
	case !s.HasBase && !terms[0].Scaled && !s.Compare:
		s.Result = terms[0].Point
		return
	}
	if s.HasBase && s.PublicBase {
		m.public = append(m.public, s)
	} else if s.HasBase {
		m.based = append(m.based, s)
	}
	if s.Compare {
		m.compared = append(m.compared, s)
	} else {
		m.moved, m.totals = append(m.moved, s), append(m.totals, s.total())
	}
}

func (m *Machine) addPairs(sums []*Sum) {
	for l, s := range sums {
		m.total.set(l, &s.Terms[0].value)
		m.next.set(l, &s.Terms[1].value)
	}
	m.addNext(m.add)
	for l, s := range sums {
		*s.total() = m.total.lane(l)
	}
}
