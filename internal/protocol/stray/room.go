package stray

import (
	"cmp"
	"maps"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// Room bounds an Index.
type Room struct {
	// Outputs is the most that it holds, unless more are Wanted.
	Outputs int
	// ByWorth has those with the least money in an output go first, and not the oldest. To push one out then ties up that much in every output of the room.
	ByWorth bool
	// Since is the height before which a commitment stays, and takes no room.
	Since int32
	// Wanted picks the commitments that stay in any case.
	Wanted func(*Commitment) bool
	// LeftOut hears the height of the newest one that has had to go.
	LeftOut func(height int32)
}

// Fit removes commitments from an index that has outgrown its room, and reports whether it has. It
// frees a quarter, so that it is seldom needed. A nil room has no bound.
func (x *Index) Fit(room *Room) bool {
	if room == nil || len(x.byOutput) <= room.Outputs {
		return false
	}
	spared := 0
	all := slices.DeleteFunc(x.all(), func(c *Commitment) bool {
		if c.Height < room.Since {
			spared += len(c.Outputs)
		}
		return c.Height < room.Since
	})
	if len(x.byOutput)-spared <= room.Outputs {
		return false
	}
	slices.SortStableFunc(all, func(a, b *Commitment) int { return cmp.Compare(a.Height, b.Height) })
	if room.ByWorth {
		slices.SortStableFunc(all, func(a, b *Commitment) int { return cmp.Compare(a.perOutput(), b.perOutput()) })
	}
	var newest int32
	for _, c := range all {
		if len(x.byOutput)-spared > room.Outputs*3/4 && !room.Wanted(c) {
			x.Remove(c)
			newest = max(newest, c.Height)
		}
	}
	if newest == 0 {
		return false
	}
	x.byOutput, x.byScript, x.byHint, x.news = shrunk(x.byOutput), shrunk(x.byScript), shrunk(x.byHint), shrunk(x.news)
	x.spent = slices.DeleteFunc(x.spent, func(c *Commitment) bool { return !x.Has(c) })
	room.LeftOut(newest)
	return true
}

// perOutput is its unspent money, over all the outputs that take room.
func (c *Commitment) perOutput() (sum ln.Sat) {
	for _, o := range c.Outputs {
		if o.SpentAt == 0 {
			sum += o.Amount
		}
	}
	return sum / ln.Sat(len(c.Outputs))
}

// shrunk returns a copy, since a map keeps the memory of all that it has held.
func shrunk[M ~map[K]V, K comparable, V any](m M) M {
	small := make(M, len(m))
	maps.Copy(small, m)
	return small
}
