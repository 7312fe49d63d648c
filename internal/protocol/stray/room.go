package stray

import (
	"cmp"
	"maps"
	"slices"
)

// Room bounds an Index.
type Room struct {
	// Outputs is the most that it holds, unless more are Wanted.
	Outputs int
	// Wanted picks the commitments that stay in any case.
	Wanted func(*Commitment) bool
	// LeftOut hears the height of the newest one that has had to go.
	LeftOut func(height int32)
}

// Fit removes the oldest commitments of an index that has outgrown its room, and reports whether it has. It
// frees a quarter, so that it is seldom needed. A nil room has no bound.
func (x *Index) Fit(room *Room) bool {
	if room == nil || len(x.byOutput) <= room.Outputs {
		return false
	}
	all := x.all()
	slices.SortStableFunc(all, func(a, b *Commitment) int { return cmp.Compare(a.Height, b.Height) })
	var last *Commitment
	for _, c := range all {
		if len(x.byOutput) > room.Outputs*3/4 && !room.Wanted(c) {
			x.Remove(c)
			last = c
		}
	}
	if last == nil {
		return false
	}
	x.byOutput, x.byScript, x.byHint, x.news = shrunk(x.byOutput), shrunk(x.byScript), shrunk(x.byHint), shrunk(x.news)
	x.spent = slices.DeleteFunc(x.spent, func(c *Commitment) bool { return !x.Has(c) })
	room.LeftOut(last.Height)
	return true
}

// shrunk returns a copy, since a map keeps the memory of all that it has held.
func shrunk[M ~map[K]V, K comparable, V any](m M) M {
	small := make(M, len(m))
	maps.Copy(small, m)
	return small
}
