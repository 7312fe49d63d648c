package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A copy without history follows its source's records, and is backfilled from the source and from a replica that stopped when the copy was made.
// Checkpoints and backfills are saved late, as in a machine's queue.
func TestABackfilledGroupEqualsItsSource(t *testing.T) {
	db := open(t, vfs.NewMem())
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, _ := db.Group(3 * seed)
		stale, _ := db.Group(3*seed + 1)
		g, _ := db.Group(3*seed + 2)
		change := func(followers ...*Group) {
			d, key := NewDraft(source), []byte{"GHHHI"[random.IntN(5)], byte(random.IntN(24))}
			switch value := []byte{byte(random.Uint32())}; {
			case d.Get(key) == nil:
				d.Create(key, value)
			case random.IntN(4) == 0:
				d.Put(key, value)
			default:
				d.Delete(key)
			}
			record := bytes.Clone(d.Seal())
			for _, each := range append(followers, source) {
				require.NoError(t, each.Apply(record))
			}
		}
		for i := range 100 {
			if change(stale); i == 70 {
				checkpoint(t, source, "")
			}
		}

		snapshot, state := source.SnapshotWithoutHistory(), g.Replace()
		require.NoError(t, state.Write(pieces(t, snapshot.Read, math.MaxInt)...))
		require.True(t, snapshot.Skipped())
		state.LacksHistory(1, 100)
		require.NoError(t, g.Adopt(state, nil)())
		require.Empty(t, scan(NewDraft(g), "H", ""))

		type job interface {
			Save() error
			Release()
		}
		var queue []job
		backfilling := false
		for g.Gap() != nil || len(queue) > 0 {
			switch n := random.IntN(20); {
			case n == 0 && g.frozen == nil && random.Uint64N(1+seed%2*10) == 0:
				queue = append(queue, g.Freeze(nil))
			case n == 1 && !backfilling && g.Gap() != nil:
				from := []*Group{source, stale}[random.IntN(2)]
				rows, next, err := from.ReadHistory(g.Gap().From, 10)
				require.NoError(t, err)
				queue, backfilling = append(queue, g.Backfill(rows, next)), true
			case n == 2 && len(queue) > 0:
				require.NoError(t, queue[0].Save())
				queue[0].Release()
				if _, is := queue[0].(*Backfill); is {
					backfilling = false
				}
				queue = queue[1:]
			case n == 3:
				g.Get([]byte("absent")) // Misses earn the group a filter.
			case n < 12:
				change(g)
			}
		}
		for range 2 {
			require.Equal(t, scan(NewDraft(source), "", ""), scan(NewDraft(g), "", ""), "seed %d", seed)
			NewDraft(source).Scan(nil, nil, func(key, value []byte) bool {
				require.Equal(t, value, g.Get(key), "seed %d", seed)
				return true
			})
			checkpoint(t, g, "")
			g, _ = db.Group(3*seed + 2)
			require.Nil(t, g.Gap())
		}
	}
}
