package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const salvagedKeys, salvagedValue = 200, 400

// Each round's table has fewer keys, so that its blocks span more of the others'. The last round stays in memory.
func TestASalvageLosesOnlyTheRowsInABadBlock(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	db, err := Open(files, "/d", 1<<20)
	require.NoError(t, err)
	g, _ := db.Group(1)
	latest, ever := map[string]string{}, map[string]bool{}
	var unsaved []byte
	for round, every := range []int{1, 5, 20, 20} {
		var pairs []string
		for n := random.IntN(every); n < salvagedKeys; n += every {
			key, value := fmt.Sprintf("k%03d", n), fmt.Sprint(round, n, strings.Repeat("v", salvagedValue))
			if round > 0 && random.IntN(4) == 0 {
				value = ""
			}
			pairs, latest[key], ever[key+value] = append(pairs, key, value), value, true
		}
		if unsaved = record(pairs...); round < 3 {
			require.NoError(t, g.Apply(unsaved))
			checkpoint(t, g, "mark")
			require.NoError(t, db.Sync())
		}
	}
	require.NoError(t, db.Close())

	damaged, contents := 0, contentsUnder(t, files, "/d")
	for _, path := range slices.Sorted(maps.Keys(contents)) {
		// The last part has the index, without which the whole table is lost.
		for at := 100; strings.HasSuffix(path, tableSuffix) && at < strings.LastIndex(contents[path], "vvv"); at += 3000 {
			harmed, content := cloneWhole(files), []byte(contents[path])
			content[at] ^= 1
			require.NoError(t, replaceFile(harmed, path, content))
			db, err := OpenReadOnly(harmed, "/d", 1<<20)
			require.NoError(t, err)
			markDamage := db.SalvageMarks()
			require.Equal(t, []uint64{1}, db.Groups(), "an older table has a mark too")
			g, _ := db.Group(1)
			rows := g.Pin(unsaved)
			rows.Salvage()
			found, last := map[string]string{}, ""
			rows.Scan([]byte("k"), nil, func(key, value []byte) bool {
				require.Greater(t, string(key), last)
				require.True(t, ever[string(key)+string(value)])
				found[string(key)], last = string(value), string(key)
				return true
			})
			wrong := 0
			for key, value := range latest {
				if require.Equal(t, found[key], string(rows.Get([]byte(key)))); found[key] != value {
					wrong++
				}
			}
			require.LessOrEqual(t, wrong, 2*4096/salvagedValue, "byte %d of %s", at, path)
			require.True(t, wrong == 0 || rows.Damage() != nil)
			if rows.Damage() != nil || markDamage != nil {
				damaged++
			}
			rows.Close()
			require.NoError(t, db.Close())
		}
	}
	require.Greater(t, damaged, 25)
}
