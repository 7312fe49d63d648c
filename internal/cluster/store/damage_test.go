package store_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// rotting is a DB of a few groups of uneven sizes, so that blocks straddle them.
type rotting struct {
	*testing.T
	dir    string
	db     *store.DB
	groups []*store.Group
}

var rottingSizes = []int{40, 1, 120, 2, 0, 60}

func (r *rotting) open() {
	var err error
	r.db, err = store.OpenTolerant(vfs.Default, r.dir, 1<<20)
	require.NoError(r, err)
	require.NoError(r, r.db.TolerateDamage())
	r.groups = nil
	for id := range rottingSizes {
		g, _ := r.db.Group(uint64(id))
		r.groups = append(r.groups, g)
	}
}

func rottingRow(id, n int) (key, value []byte) {
	key = binary.BigEndian.AppendUint16(nil, uint16(n))
	return key, append(slices.Repeat(key, 100), byte(id))
}

func (r *rotting) fill(id int) {
	g := r.groups[id]
	d := store.NewDraft(g)
	for n := range rottingSizes[id] {
		d.Put(rottingRow(id, n))
	}
	require.NoError(r, g.Apply(slices.Clone(d.Seal())))
	c := g.Freeze([]byte{'m', byte(id)})
	require.NoError(r, c.Save())
	c.Release()
}

func (r *rotting) whole(id int) bool {
	for n := range rottingSizes[id] {
		if key, value := rottingRow(id, n); !slices.Equal(value, r.groups[id].Get(key)) {
			return false
		}
	}
	return true
}

func (r *rotting) scrub() (found bool) {
	s := store.Scrubber{DB: r.db, Pace: func(int) {}}
	require.NoError(r, s.BeginPass())
	for !s.Idle() {
		path, err := s.Next()
		require.NoError(r, err)
		found = found || path != ""
	}
	return found
}

func (r *rotting) emptyDamaged() []uint64 {
	damaged, _ := r.db.Damage()
	for _, id := range damaged {
		nothing := r.groups[id].Replace()
		require.NoError(r, nothing.Write())
		require.NoError(r, r.groups[id].Adopt(nothing, []byte{'e'})())
	}
	return damaged
}

// cutOut tries again if a compaction has met the damage meanwhile.
func (r *rotting) cutOut() (damaged []uint64) {
	for range 100 {
		damaged = r.emptyDamaged()
		r.scrub()
		done, err := r.db.Excise(damaged)
		require.NoError(r, err)
		if done {
			return damaged
		}
	}
	r.Fatal("the damage is still there")
	return nil
}

func TestAFlippedBitAnywhereInATableIsFoundAndCutOut(t *testing.T) {
	var narrow, found int
	for seed := range uint64(45) {
		r, random := &rotting{T: t, dir: t.TempDir()}, rand.New(rand.NewPCG(seed, 0))
		r.open()
		for id := range r.groups {
			r.fill(id)
		}
		require.NoError(t, r.db.Sync())
		require.NoError(t, r.db.Close())
		r.open()
		require.False(t, r.scrub())

		tables, err := filepath.Glob(filepath.Join(r.dir, "*.sst"))
		require.NoError(t, err)
		content, err := os.ReadFile(tables[0])
		require.NoError(t, err)
		at := random.IntN(len(content))
		if seed%3 == 0 { // The marks, the index and the filter are at the end.
			at = len(content) - 1 - random.IntN(3000)
		}
		f, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = f.WriteAt([]byte{content[at] ^ 1<<random.IntN(8)}, int64(at))
		require.NoError(t, errors.Join(err, f.Close()))

		for id, g := range r.groups {
			require.True(t, seed%2 == 0 || r.whole(id) || g.Damaged(), "seed %d: a read has failed unnoticed", seed)
		}
		if r.scrub() {
			found++
			damaged := r.cutOut()
			if len(damaged) < len(r.groups) {
				narrow++
			}
			for _, id := range damaged {
				r.fill(int(id))
			}
			require.NoError(t, r.db.Sync())
		}
		require.NoError(t, r.db.Close(), "seed %d", seed)
		r.open()
		require.False(t, r.scrub(), "seed %d", seed)
		for id := range r.groups {
			_, mark := r.db.Group(uint64(id))
			require.Equal(t, []byte{'m', byte(id)}, mark, "seed %d", seed)
			require.True(t, r.whole(id), "seed %d, group %d", seed, id)
		}
		require.NoError(t, r.db.Close())
	}
	t.Logf("%d found, %d in only some groups", found, narrow)
	require.Greater(t, narrow, found/2)
}

func TestADBWithADamagedFooterOpensAndIsRepaired(t *testing.T) {
	dir, err := store.Claim(vfs.Default, t.TempDir(), store.Label{Machines: 1})
	require.NoError(t, err)
	defer dir.Close()
	log, err := wal.Open(vfs.Default, dir.Log, 1<<20, nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Close(), dir.Begin()))
	r := &rotting{T: t, dir: dir.State}
	db, err := store.Open(vfs.Default, r.dir, 64<<20)
	require.NoError(t, err)
	large, _ := db.Group(0)
	d := store.NewDraft(large)
	for n := range 25_000 { // The first table then has no marks.
		d.Put(rottingRow(0, n))
	}
	require.NoError(t, large.Apply(slices.Clone(d.Seal())))
	c := large.Freeze([]byte{'m'})
	require.NoError(t, c.Save())
	c.Release()
	require.NoError(t, errors.Join(db.Sync(), db.Close()))
	rotFirstFooter(t, r.dir)

	require.NoError(t, dir.Verify())
	r.db, err = store.OpenTolerant(vfs.Default, r.dir, 1<<20)
	require.NoError(t, err)
	for !(&store.Scrubber{DB: r.db}).Urgent() && r.db.Err() == nil { // until pebble has read the footer
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, r.db.TolerateDamage())
	large, _ = r.db.Group(0)
	r.groups = []*store.Group{large}
	require.True(t, r.scrub())
	require.Equal(t, []uint64{0}, r.cutOut())
	r.fill(0)
	require.True(t, r.whole(0))
	require.NoError(t, r.db.Close())
}

func TestADamagedFooterBesideTheMarksIsReportedAsDamage(t *testing.T) {
	r := &rotting{T: t, dir: t.TempDir()}
	r.open()
	r.fill(0)
	require.NoError(t, errors.Join(r.db.Sync(), r.db.Close()))
	rotFirstFooter(t, r.dir)
	db, err := store.OpenTolerant(vfs.Default, r.dir, 1<<20)
	require.NoError(t, err)
	err = db.TolerateDamage()
	_ = db.Close() // It repeats that error.
	require.True(t, store.IsDamage(err), err)
}

func rotFirstFooter(t *testing.T, dir string) {
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[len(content)-20] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
}

// tabled returns a DB whose rows are all in one table.
func tabled(t *testing.T) (r *rotting, table string) {
	r = &rotting{T: t, dir: t.TempDir()}
	r.open()
	for id := range r.groups {
		r.fill(id)
	}
	require.NoError(t, r.db.Sync())
	require.NoError(t, r.db.Close())
	r.open()
	t.Cleanup(func() { require.NoError(t, r.db.Close()) })
	tables, err := filepath.Glob(filepath.Join(r.dir, "*.sst"))
	require.NoError(t, err)
	return r, tables[0]
}

func TestReadsOfDamageThatHasBeenLocatedDoNotHoldUpItsRepair(t *testing.T) {
	r, table := tabled(t)
	f, err := os.OpenFile(table, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteString("rot")
	require.NoError(t, errors.Join(err, f.Close()))
	require.True(t, r.scrub())
	require.False(t, r.whole(0))
	done, err := r.db.Excise(r.emptyDamaged())
	require.NoError(t, err)
	require.True(t, done)
}

func TestATableThatHasBeenDeletedIsFoundAndCutOut(t *testing.T) {
	r, table := tabled(t)
	require.NoError(t, os.Remove(table))
	require.True(t, r.scrub())
	for _, id := range r.cutOut() {
		r.fill(int(id))
	}
	require.False(t, r.scrub())
	for id := range r.groups {
		require.True(t, r.whole(id))
	}
}

func TestDamageInLevelZeroStallsNoWriteHoweverLongItsRepairWaits(t *testing.T) {
	r, table := tabled(t)
	f, err := os.OpenFile(table, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte("rot"), 20_000)
	require.NoError(t, errors.Join(err, f.Close()))
	require.True(t, r.scrub())
	for range 80 {
		r.fill(0)
		require.NoError(t, r.db.Sync())
	}
	for _, id := range r.cutOut() {
		r.fill(int(id))
	}
	require.NoError(t, r.db.Sync())
	for id := range r.groups {
		require.True(t, r.whole(id))
	}
}

func TestAManifestThatIsBeingAppendedToIsNotDamaged(t *testing.T) {
	r := &rotting{T: t, dir: t.TempDir()}
	r.open()
	defer r.db.Close()
	r.fill(0)
	require.NoError(t, r.db.Sync())
	described, err := pebble.Peek(r.dir, vfs.Default)
	require.NoError(t, err)
	path := described.ManifestFilename
	whole, err := os.ReadFile(path)
	require.NoError(t, err)

	s := store.Scrubber{DB: r.db}
	for i, check := range []struct {
		missing int
		damaged string
	}{{0, ""}, {0, ""}, {1, ""}, {0, ""}, {1, ""}, {1, path}, {1, ""}} {
		require.NoError(t, os.WriteFile(path, whole[:len(whole)-check.missing], 0o600))
		damaged, err := s.CheckManifest()
		require.NoError(t, err)
		require.Equal(t, check.damaged, damaged, "check %d", i)
	}
}
