package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func readAll(read func(size int) ([]byte, error), size int) (all [][]byte, _ error) {
	for {
		piece, err := read(size)
		if piece == nil {
			return all, err
		}
		all = append(all, piece)
	}
}

func pieces(t *testing.T, read func(size int) ([]byte, error), size int) [][]byte {
	all, err := readAll(read, size)
	require.NoError(t, err)
	return all
}

func keysIn(records [][]byte) (keys []string) {
	for _, r := range records {
		_ = EachWrite(r, func(key, _ []byte) { keys = append(keys, string(key)) }) // A Snapshot made it.
	}
	return keys
}

// spread is a record with rows before the penalty history, in it and after it.
func spread(first, step, end int) []byte {
	var pairs []string
	for _, prefix := range []string{"A", keyspace.PenaltyHistory, "Z"} {
		for n := first; n < end; n += step {
			pairs = append(pairs, fmt.Sprintf("%s%03d", prefix, n), strings.Repeat("v", 500))
		}
	}
	return record(pairs...)
}

// readers has every way to read a group's rows. Each returns the keys that it was given.
var readers = map[string]func(*Group) ([]string, error){
	"a copy": func(g *Group) ([]string, error) {
		all, err := readAll(g.Snapshot().Read, 2000)
		return keysIn(all), err
	},
	"a copy without the history": func(g *Group) ([]string, error) {
		all, err := readAll(g.SnapshotWithoutHistory().Read, 2000)
		return keysIn(all), err
	},
	"a backfill": func(g *Group) (keys []string, err error) {
		for from := historyStart; from != nil; {
			var rows []byte
			rows, from, err = g.ReadHistory(from, 2000)
			keys = append(keys, keysIn([][]byte{rows})...)
		}
		return keys, err
	},
	"a backup": func(g *Group) (_ []string, err error) {
		p := g.Pin()
		defer p.Close()
		defer codec.CatchUnreadable(&err)
		p.Get([]byte("Z011"))
		all, err := readAll(p.Read, 2000)
		return keysIn(all), err
	},
	"pinned look-ups": func(g *Group) (keys []string, err error) {
		p := g.Pin()
		defer p.Close()
		defer codec.CatchUnreadable(&err)
		for n := range 40 {
			if key := fmt.Sprintf("A%03d", n); p.Get([]byte(key)) != nil {
				keys = append(keys, key)
			}
		}
		return keys, nil
	},
	"a pinned scan": func(g *Group) (keys []string, err error) {
		p := g.Pin()
		defer p.Close()
		defer codec.CatchUnreadable(&err)
		p.Scan(nil, nil, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		})
		return keys, nil
	},
	"a step's scan": func(g *Group) (keys []string, err error) {
		NewDraft(g).Scan(nil, nil, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		})
		if g.Damaged() {
			return keys, syscall.EIO
		}
		return keys, g.db.Err()
	},
}

// withBadRead opens a group that has rows in two tables and in memory. Reads of tables then fail from the nth on, or only that one.
func withBadRead(t *testing.T, mode openMode, n int64, lasts bool) (g *Group, failed func() bool) {
	disk := vfs.NewMem()
	db, err := Open(disk, "/d", 1<<20)
	require.NoError(t, err)
	g, _ = db.Group(1)
	for first := range 2 {
		require.NoError(t, g.Apply(spread(first, 2, 40)))
		checkpoint(t, g, "mark")
		require.NoError(t, db.Sync())
	}
	require.NoError(t, db.Close())

	var reads atomic.Int64
	var armed atomic.Bool
	db, err = openDB(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, tableSuffix) {
			if read := reads.Add(1) - 1; read == n || lasts && read > n {
				return syscall.EIO
			}
		}
		return nil
	})), "/d", 1<<20, readOnly) // Nothing then reads in the background.
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() }) // It may be broken.
	if mode == tolerant {
		require.NoError(t, db.TolerateDamage())
	}
	g, _ = db.Group(1)
	require.NoError(t, g.Apply(spread(5, 10, 60)))
	armed.Store(true)
	return g, func() bool { return reads.Load() > n }
}

func TestAReadThatFailsAnywhereEndsInAnErrorAndNeverInFewerRows(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(readers)) {
		t.Run(name, func(t *testing.T) {
			sound, _ := withBadRead(t, writable, -1, false)
			whole, err := readers[name](sound)
			require.NoError(t, err)
			for _, mode := range []openMode{writable, tolerant} {
				for _, lasts := range []bool{false, true} {
					for n := int64(0); ; n++ {
						g, failed := withBadRead(t, mode, n, lasts)
						got, err := readers[name](g)
						if !failed() {
							require.Greater(t, n, int64(3))
							break
						}
						require.ErrorIs(t, err, syscall.EIO, "read %d", n)
						require.True(t, slices.Equal(got, whole[:len(got)]), "read %d has left a hole: %v", n, got)
						require.Equal(t, mode == tolerant, g.Damaged(), "read %d", n)
						require.Equal(t, mode == tolerant, g.db.Err() == nil, "read %d", n)
					}
				}
			}
		})
	}
}

func TestAStartThatCannotReadItsMarksFails(t *testing.T) {
	files, _ := ran(t)
	db, err := Open(files, "/d/state", 1<<20)
	require.NoError(t, err)
	g, _ := db.Group(1)
	checkpoint(t, g, "mark")
	require.NoError(t, db.Sync())
	require.NoError(t, db.Close())
	for n := 0; ; n++ {
		faulty, failed := failing(files, n, errorfs.OpFileRead, errorfs.OpFileReadAt)
		db, err := OpenReadOnly(faulty, "/d/state", 1<<20)
		if err == nil {
			groups := db.Groups()
			_, mark := db.Group(1)
			if db.Close() == nil {
				require.Equal(t, []uint64{1}, groups, "read %d", n)
				require.Equal(t, "mark", string(mark), "read %d", n)
			}
		}
		if !failed() {
			require.NoError(t, err)
			return
		}
	}
}
