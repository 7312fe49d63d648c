package slot

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
)

func TestTheFoundingMapLeavesEveryKeyOnTheShardOfItsHash(t *testing.T) {
	for _, shards := range []int{1, 2, 3, 7, 48, 1000, 4096} {
		m := Founding(shards)
		for i := range uint64(5000) {
			key := binary.BigEndian.AppendUint64(nil, i)
			sum := sha256.Sum256(key)
			require.Equal(t, group.Shard(int(binary.BigEndian.Uint32(sum[:])%uint32(shards))), m.Owner(m.Layout.OfKey(key)))
		}
	}
}

// edges are few, so that ranges often touch and overlap.
var edges = []Slot{0, 1, 2, 3, 100, 101, 102, 21844, 21845, 21846, Count - 2, Count - 1}

func someSet(r *rand.Rand) (s Set) {
	for range r.IntN(4) {
		a, b := edges[r.IntN(len(edges))], edges[r.IntN(len(edges))]
		s = s.Union(Set{{min(a, b), max(a, b)}})
	}
	return s
}

func TestSetsFollowTheirAlgebra(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		a, b := someSet(r), someSet(r)
		for _, s := range edges {
			require.Equal(t, a.Has(s) || b.Has(s), a.Union(b).Has(s))
			require.Equal(t, a.Has(s) && b.Has(s), a.Intersect(b).Has(s))
			require.Equal(t, a.Has(s) && !b.Has(s), a.Without(b).Has(s))
		}
		require.Equal(t, a, a.Without(b).Union(a.Intersect(b)), "a set has one form")
		require.Equal(t, a.Len()+b.Len(), a.Union(b).Len()+a.Intersect(b).Len())
		require.Equal(t, a.Intersect(b).Len() == b.Len(), a.Covers(b))
	}
}

func TestAMoveChangesTheOwnerOfItsSlotsAlone(t *testing.T) {
	r, m := rand.New(rand.NewPCG(2, 2)), Founding(3)
	for range 500 {
		slots, to := someSet(r), group.Shard(r.IntN(5))
		next := m.Move(slots, to)
		require.Equal(t, m.Version+1, next.Version)
		for _, s := range edges {
			want := m.Owner(s)
			if slots.Has(s) {
				want = to
			}
			require.Equal(t, want, next.Owner(s))
		}
		require.Equal(t, m.Slots(to).Union(slots), next.Slots(to))
		total := 0
		for _, owner := range next.Owners() {
			total += next.Slots(owner).Len()
		}
		require.Equal(t, Count, total)
		m = next
	}
}

func TestAnIDGivesItsSlot(t *testing.T) {
	listed, order, unlisted := ln.ShardAlias(1, 7), ln.ShardOrderID(1, 7), ln.ShardAlias(1, 8)
	d := NewDirectory(group.Control, Founding(3).Move(Only(30_000), group.Shard(3)))
	d.ReadOldIDs = func(int) OldIDs { return ListOldIDs(map[ln.ShortID]Slot{listed: 30_000, order: 30_001}) }
	for id, want := range map[ln.ShortID]Slot{
		Slot(0).Alias(0): 0, Slot(Count - 1).Alias(math.MaxUint64): Count - 1, Slot(Count - 1).OrderID(1): Count - 1,
		listed: 30_000, order: 30_001, unlisted: 40_919,
	} {
		got, ok := d.OfID(id)
		require.True(t, ok)
		require.Equal(t, want, got)
		owner, _ := d.OwnerOfID(id)
		require.Equal(t, d.Owner(want), owner)
	}
	for _, id := range []ln.ShortID{0, ln.NewShortID(900_000, 1, 1), ln.ShardAlias(3, 1), ln.ShardOrderID(3, 1), math.MaxUint64} {
		_, ok := d.OfID(id)
		require.False(t, ok, "%v", id)
	}
}
