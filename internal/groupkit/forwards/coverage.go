package forwards

import (
	"slices"
	"sort"

	"harborlane.example/spliced/internal/contract/group"
)

// Span is the time after one Stamp, up to and including another.
type Span struct {
	After   Stamp `cbor:"1,keyasint,omitzero"`
	Through Stamp `cbor:"2,keyasint,omitzero"`
}

// Spans are in order, and neither overlap nor touch.
type Spans []Span

// With returns the union. It may change s, as append does.
func (s Spans) With(n Span) Spans {
	from := sort.Search(len(s), func(i int) bool { return s[i].Through >= n.After })
	to := from
	for ; to < len(s) && s[to].After <= n.Through; to++ {
		n = Span{min(n.After, s[to].After), max(n.Through, s[to].Through)}
	}
	return slices.Replace(s, from, to, n)
}

// Missing returns the parts of want that s lacks.
func (s Spans) Missing(want Span) (gaps Spans) {
	for _, have := range s {
		if end := min(have.After, want.Through); want.After < end {
			gaps = append(gaps, Span{want.After, end})
		}
		want.After = max(want.After, have.Through)
	}
	if want.After < want.Through {
		gaps = append(gaps, want)
	}
	return gaps
}

// Overlap reports whether any of them shares some time with n.
func (s Spans) Overlap(n Span) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].Through > n.After })
	return i < len(s) && s[i].After < n.Through
}

// Coverage says which of each shard's batches are at hand.
type Coverage map[group.Index]Spans

// Merge adds another's spans.
func (c Coverage) Merge(other Coverage) {
	for shard, spans := range other {
		for _, span := range spans {
			c[shard] = c[shard].With(span)
		}
	}
}

// Overlaps reports whether the two share some time of any shard's.
func (c Coverage) Overlaps(other Coverage) bool {
	for shard, spans := range other {
		if slices.ContainsFunc(spans, c[shard].Overlap) {
			return true
		}
	}
	return false
}

// MissingUpTo returns what it lacks of some shards' batches, up to their heads.
func (c Coverage) MissingUpTo(heads map[group.Index]Stamp) Coverage {
	missing := Coverage{}
	for shard, head := range heads {
		if gaps := c[shard].Missing(Span{Through: head}); len(gaps) > 0 {
			missing[shard] = gaps
		}
	}
	return missing
}
