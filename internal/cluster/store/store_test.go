package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func open(t testing.TB, fs vfs.FS) *DB {
	db, err := Open(fs, "/", 8<<20)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// appendWrite writes as format 4 did.
func appendWrite(record, key, value []byte, created bool) []byte {
	head := 2 * uint64(len(key))
	if created {
		head++
	}
	record = append(binary.AppendUvarint(record, head), key...)
	return append(binary.AppendUvarint(record, uint64(len(value))), value...)
}

func record(pairs ...string) (r []byte) {
	for pair := range slices.Chunk(pairs, 2) {
		r = appendWrite(r, []byte(pair[0]), []byte(pair[1]), false)
	}
	return r
}

func checkpoint(t testing.TB, g *Group, mark string) {
	c := g.Freeze([]byte(mark))
	require.NoError(t, c.Save())
	require.NoError(t, g.db.Sync())
	c.Release()
}

func scan(d *Draft, prefix, from string) (pairs []string) {
	d.Scan([]byte(prefix), []byte(from), func(key, value []byte) bool {
		pairs = append(pairs, string(key), string(value))
		return true
	})
	return pairs
}

func TestLayersReadAsOneMap(t *testing.T) {
	db := open(t, vfs.NewMem())
	for id := range uint64(10) {
		random := rand.New(rand.NewPCG(id, 0))
		word := func() (w string) {
			for range random.IntN(4) {
				w += []string{"\x00", "a", "b", "\xff"}[random.IntN(4)]
			}
			return w
		}
		g, _ := db.Group(id)
		draft, model := NewDraft(g), map[string]string{}
		var sealed [][]byte
		var frozen *Checkpoint
		for step := range 3000 {
			switch key := word(); random.IntN(12) {
			case 0, 1, 2:
				write := draft.Put
				if model[key] == "" && random.IntN(3) > 0 {
					write = draft.Create
				}
				model[key] = fmt.Sprint(step)
				write([]byte(key), []byte(model[key]))
			case 3, 4:
				delete(model, key)
				draft.Delete([]byte(key))
			case 5:
				sealed = append(sealed, slices.Clone(draft.Seal()))
			case 6, 7:
				if len(sealed) > 0 {
					require.NoError(t, g.Apply(sealed[0]))
					sealed = sealed[1:]
					draft.Retire()
				}
			case 8:
				if random.IntN(8) > 0 {
					continue
				}
				if frozen != nil {
					require.NoError(t, frozen.Save())
					frozen.Release()
				}
				frozen = g.Freeze(nil)
			case 9:
				require.Equal(t, model[key], string(draft.Get([]byte(key))))
			default:
				var want []string
				from := word()
				for _, k := range slices.Sorted(maps.Keys(model)) {
					if strings.HasPrefix(k, key) && k >= from {
						want = append(want, k, model[k])
					}
				}
				require.Equal(t, want, scan(draft, key, from))
			}
		}
		for range append(sealed, draft.Seal()) {
			draft.Retire()
		}
		require.Zero(t, draft.ahead.used)
	}
}

func TestShortLivedKeysNeverReachPebble(t *testing.T) {
	db := open(t, vfs.NewMem())
	g, _ := db.Group(1)
	for i := range 1000 {
		require.NoError(t, g.Apply(appendWrite(nil, fmt.Append(nil, i), []byte("value"), true)))
		require.NoError(t, g.Apply(record(fmt.Sprint(i), "")))
	}
	checkpoint(t, g, "mark")
	levels, err := db.pebble.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	require.Len(t, levels[0], 1)
	require.EqualValues(t, 1, levels[0][0].Properties.NumEntries, "only the mark")
}

func TestReplacementIsAllOrNothing(t *testing.T) {
	source, _ := open(t, vfs.NewMem()).Group(1)
	require.NoError(t, source.Apply(record("a", "1", "b", "2", "c", "3")))
	checkpoint(t, source, "")
	require.NoError(t, source.Apply(record("b", "", "d", "4")))
	snapshot := source.Snapshot()
	require.NoError(t, source.Apply(record("a", "later", "d", "later", "e", "later")))
	checkpoint(t, source, "")

	disk := vfs.NewCrashableMem()
	afterCrash := func() []string {
		g, mark := open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Group(1)
		return append(scan(NewDraft(g), "", ""), string(mark))
	}
	g, _ := open(t, disk).Group(1)
	require.NoError(t, g.Apply(record("old", "0")))
	checkpoint(t, g, "old mark")
	require.NoError(t, g.Replace().Write(record("broken", "off")))
	r := g.Replace()
	for _, piece := range pieces(t, snapshot.Read, 1) {
		require.NoError(t, r.Write(piece))
	}
	require.NoError(t, g.db.Sync())
	require.Equal(t, []string{"old", "0", "old mark"}, afterCrash())

	require.NoError(t, g.Adopt(r, []byte("new mark"))())
	require.Equal(t, []string{"a", "1", "c", "3", "d", "4", "new mark"}, afterCrash())
}

func TestDirectoryIsChecked(t *testing.T) {
	fs, label := vfs.NewMem(), Label{Machine: 1, Machines: 3, Founder: true}
	d, err := Claim(fs, "/d", label)
	require.NoError(t, err)
	require.True(t, d.Fresh)
	require.NoError(t, d.Close())

	_, err = Claim(fs, "/d", Label{Machine: 2, Machines: 3})
	require.ErrorContains(t, err, "belongs to machine 1 of 3")
	d, err = Claim(fs, "/d", Label{Machine: 1, Machines: 3})
	require.NoError(t, err)
	require.True(t, d.Founder && !d.Fresh)

	d.Version = 1
	require.NoError(t, d.Save(labelName, d.Label))
	require.NoError(t, d.Close())
	_, err = Claim(fs, "/d", label)
	require.ErrorContains(t, err, "format version 1")
}

func FuzzRecord(f *testing.F) {
	f.Add(record("key", "value", "deleted", ""))
	var w writer
	w.write([]byte("key"), []byte("value"), true)
	w.write([]byte("keys"), nil, false)
	f.Add(w.record)
	f.Fuzz(func(t *testing.T, data []byte) {
		g, copied := new(Group), new(Group)
		if g.Apply(data) == nil {
			require.NoError(t, copied.Apply(slices.Concat(pieces(t, g.Snapshot().Read, math.MaxInt)...)))
			require.Equal(t, scan(NewDraft(g), "", ""), scan(NewDraft(copied), "", ""))
		}
	})
}
