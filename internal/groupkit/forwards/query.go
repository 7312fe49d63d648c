package forwards

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
)

// Position names one forward in the history. It is the same on every machine.
type Position struct {
	At    Stamp
	Shard group.Index
	// Ahead is its Batch's, and Index its place there.
	Ahead Stamp
	Index int
}

// Walk implements codec.Flat.
func (p *Position) Walk(w *codec.Walker) {
	codec.Number(w, &p.At)
	codec.Number(w, &p.Shard)
	codec.Number(w, &p.Ahead)
	codec.Number(w, &p.Index)
}

// Compare puts the earlier first.
func (p *Position) Compare(q *Position) int {
	return cmp.Or(cmp.Compare(p.At, q.At), cmp.Compare(p.Shard, q.Shard), cmp.Compare(p.Ahead, q.Ahead), cmp.Compare(p.Index, q.Index))
}

// Entry is a Forward with its Position.
type Entry struct {
	Position
	Forward
}

// Query asks for the newest Limit forwards that match. Its other fields match all if they are zero.
type Query struct {
	Hash ln.Hash
	// Channels matches a forward that came or went by any of them.
	Channels                []ln.ShortID
	OnlySettled, OnlyFailed bool
	// From is included, and Until is not.
	From, Until Stamp
	// Before is the last of the previous page.
	Before *Position
	Limit  int
}

// Window is the time in which a match can lie, if none is later than end.
func (q *Query) Window(end Stamp) Span {
	if q.Until != 0 {
		end = min(end, q.Until-1)
	}
	if q.Before != nil {
		end = min(end, q.Before.At)
	}
	return Span{max(q.From-1, 0), end}
}

// Matches applies all but the Limit.
func (q *Query) Matches(e *Entry) bool {
	switch {
	case e.At < q.From, q.Until != 0 && e.At >= q.Until, q.Before != nil && e.Compare(q.Before) >= 0:
		return false
	case q.OnlySettled && e.Failed(), q.OnlyFailed && !e.Failed(), q.Hash != ln.Hash{} && e.Hash != q.Hash:
		return false
	}
	return len(q.Channels) == 0 || slices.Contains(q.Channels, e.In) || slices.Contains(q.Channels, e.Out)
}

// Newest sorts entries with the newest first, drops the copies, and keeps at most limit.
func Newest(entries []Entry, limit int) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return b.Compare(&a.Position) })
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return a.Position == b.Position })
	return entries[:min(len(entries), limit)]
}

// Found is what one or more archives have for a Query.
type Found struct {
	Entries []Entry
	// Coverage has the batches that were searched.
	Coverage Coverage
	// Unwanted has what one archive would not copy from another.
	Unwanted Coverage
	// Cramped says that its disk has no room for more copies.
	Cramped bool
	// Off is the answer of a machine that keeps no history.
	Off bool
}

// Merge adds another archive's answer to the same Query.
func (f *Found) Merge(other *Found, limit int) {
	f.Entries = Newest(append(f.Entries, other.Entries...), limit)
	f.Coverage.Merge(other.Coverage)
}

// Gaps returns the times in which a match may have been missed, given the heads of all shards.
func (f *Found) Gaps(q *Query, heads map[group.Index]Stamp) (gaps Spans) {
	for shard, head := range heads {
		for _, gap := range f.Coverage[shard].Missing(q.Window(head)) {
			gaps = gaps.With(gap)
		}
	}
	return gaps
}
