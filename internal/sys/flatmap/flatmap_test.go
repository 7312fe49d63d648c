package flatmap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMapAgreesWithGos(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for keys := 1; keys < 400; keys += 1 + keys/8 {
		var m Map[int, int]
		want := map[int]int{}
		for step := range 4000 {
			switch key, n := random.IntN(keys), random.IntN(1000); {
			case n == 0:
				m.Clear()
				clear(want)
			case n < 550:
				m.Set(key, step+1)
				want[key] = step + 1
			default:
				m.Prefetch(key)
				require.Equal(t, want[key], m.Take(key))
				delete(want, key)
			}
			if probe := random.IntN(keys); m.Get(probe) != want[probe] || m.Len() != len(want) {
				t.Fatalf("step %d with %d keys: it has %d keys, and %d for %d", step, keys, m.Len(), m.Get(probe), probe)
			}
		}
		require.Equal(t, slices.Sorted(maps.Values(want)), slices.Sorted(m.Values()))
	}
}
