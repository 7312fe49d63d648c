package stray

import (
	"maps"
	"slices"
)

// lookup finds commitments by a key. Nearly every key has one, but a stranger can give thousands the same.
type lookup[K comparable] map[K]sharers

// sharers has either one or many.
type sharers struct {
	one  *Commitment
	many map[*Commitment]bool
}

func (l lookup[K]) add(k K, c *Commitment) {
	switch s := l[k]; {
	case s.many != nil:
		s.many[c] = true
	case s.one == nil:
		l[k] = sharers{one: c}
	case s.one != c:
		l[k] = sharers{many: map[*Commitment]bool{s.one: true, c: true}}
	}
}

func (l lookup[K]) remove(k K, c *Commitment) {
	s := l[k]
	delete(s.many, c)
	if s.one == c || s.one == nil && len(s.many) == 0 {
		delete(l, k)
	}
}

// list returns a new slice, in no order.
func (l lookup[K]) list(k K) []*Commitment {
	if s := l[k]; s.one != nil {
		return []*Commitment{s.one}
	}
	return slices.Collect(maps.Keys(l[k].many))
}
