package slot

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groups/group"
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
