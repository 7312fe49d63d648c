// Package slab allocates short-lived values many at a time.
package slab

// Of hands out values of one type. None is ever reused, so they may be kept for any time, but one that
// is kept holds its neighbours in memory. The zero value is ready. It is not safe for concurrent use.
type Of[T any] struct {
	free []T
	made int
}

// A slab grows by one for each growth values, so that a quiet node holds no spare ones.
const most, growth = 32, 256

// New returns a pointer to a copy of v.
func (s *Of[T]) New(v T) *T {
	p := &s.Make(1)[0]
	*p = v
	return p
}

// Make returns n zero values, with no spare capacity.
func (s *Of[T]) Make(n int) []T {
	if n > most/4 {
		return make([]T, n)
	}
	if len(s.free) < n {
		s.free = make([]T, max(n, min(1+s.made/growth, most)))
		s.made += len(s.free)
	}
	taken := s.free[:n:n]
	s.free = s.free[n:]
	return taken
}
