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

func TestKeysShareTheirBeginnings(t *testing.T) {
	long := strings.Repeat("k", 2*maxShared)
	pairs := []string{"channel-1a", "1", "channel-1b", "2", "channel", "", "", "3", long + "a", "4", long + "b", "5"}
	var w writer
	for pair := range slices.Chunk(pairs, 2) {
		w.write([]byte(pair[0]), []byte(pair[1]), false)
	}
	var read []string
	require.NoError(t, EachWrite(w.record, func(key, value []byte) { read = append(read, string(key), string(value)) }))
	require.Equal(t, pairs, read)
	require.Less(t, len(w.record), len(record(pairs...))-maxShared)

	require.Error(t, EachWrite([]byte{runStart, 2, 1, 0}, func(_, _ []byte) {}), "it shares with nothing")
	require.Error(t, EachWrite(w.record[:len(w.record)-1], func(_, _ []byte) {}))
}

// Keys come and go in thousands, so that slots collide, move up and are used again. A Snapshot that is
// taken on the way must see none of that.
func TestABusyTableReadsAsAMap(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		g, _ := open(t, vfs.NewMem()).Group(1)
		draft, model := NewDraft(g), map[string]string{}
		var snapshot *Snapshot
		var then map[string]string
		for step := range 40_000 {
			switch key := fmt.Sprint("k", random.IntN(3000)); {
			case step%97 == 0:
				require.Equal(t, model[key], string(draft.Get([]byte(key))))
			case step%23 == 0:
				var want []string
				for _, k := range slices.Sorted(maps.Keys(model)) {
					if strings.HasPrefix(k, key[:min(3, len(key))]) && k >= key {
						want = append(want, k, model[k])
					}
				}
				require.Equal(t, want, scan(draft, key[:min(3, len(key))], key))
			case model[key] == "":
				model[key] = fmt.Sprint(step)
				draft.Create([]byte(key), []byte(model[key]))
			case random.IntN(3) == 0:
				model[key] = fmt.Sprint(step)
				draft.Put([]byte(key), []byte(model[key]))
			default:
				delete(model, key)
				draft.Delete([]byte(key))
			}
			if step%50 == 49 {
				_, err := g.ApplyAndFind(draft.Seal(), 0, int(seed%2)*queueBlock)
				require.NoError(t, err)
				draft.Retire()
			}
			switch step + 1 {
			case 15_000:
				checkpoint(t, g, "mark")
			case 25_000:
				snapshot, then = g.Snapshot(), maps.Clone(model)
			}
		}
		require.NotEmpty(t, g.dirty.order.slots, "the scans have had the keys sorted")
		for i := range 3000 {
			key := fmt.Sprint("k", i)
			require.Equal(t, model[key], string(g.Get([]byte(key))))
		}
		require.Len(t, scan(draft, "", ""), 2*len(model))

		copied := map[string]string{}
		for _, piece := range pieces(t, snapshot.Read, 1000) {
			require.NoError(t, EachWrite(piece, func(key, value []byte) { copied[string(key)] = string(value) }))
		}
		require.Equal(t, then, copied)
	}
}

func TestKeysSortByAllTheirBytes(t *testing.T) {
	random, draft, g := rand.New(rand.NewPCG(1, 1)), NewDraft(new(Group)), new(Group)
	keys := map[string]bool{}
	for range 3000 {
		// Mostly zeros, which an abbreviation cannot tell from the end of a key.
		key := make([]byte, 1+random.IntN(20))
		key[random.IntN(len(key))] = byte(random.IntN(3) * 127)
		keys[string(key)] = true
		draft.Put(key, key)
	}
	require.NoError(t, g.Apply(draft.Seal()))
	want := slices.Sorted(maps.Keys(keys))
	for _, first := range []int{0, len(want) / 2} {
		var got []string
		for _, c := range g.dirty.sorted(nil, []byte(want[first])) {
			require.Equal(t, c.key, c.value)
			got = append(got, string(c.key))
		}
		require.Equal(t, want[first:], got)
	}
}

func TestAGroupCanBeReadWhileItsCheckpointIsSaved(t *testing.T) {
	g, _ := open(t, vfs.NewMem()).Group(1)
	for i := range 5000 {
		require.NoError(t, g.Apply(record(fmt.Sprint(i), "value")))
	}
	c, saved := g.Freeze(nil), make(chan error)
	go func() { saved <- c.Save() }()
	require.Len(t, scan(NewDraft(g), "", ""), 10_000)
	require.NoError(t, <-saved)
}

func TestWhatGetReturnsOutlivesItsRecord(t *testing.T) {
	draft := NewDraft(new(Group))
	draft.Put([]byte("key"), []byte("first"))
	kept := draft.Get([]byte("key"))
	draft.Seal()
	draft.Retire()
	draft.Put([]byte("key"), []byte("later"))
	require.Equal(t, "first", string(kept))
}

// BenchmarkFollow is a follower's work for one checkpoint's worth of a shard, without pebble's.
func BenchmarkFollow(b *testing.B) {
	const channels, writesEach = 1000, 8
	random, draft, value := rand.New(rand.NewPCG(1, 1)), NewDraft(new(Group)), make([]byte, 300)
	var records [][]byte
	keys := make([][]byte, 8000)
	for i := range keys {
		prefix := fmt.Sprintf("c%08d", random.IntN(channels))
		keys[i] = fmt.Appendf(nil, "%si%08d", prefix, i)
		draft.Create(keys[i], value)
		for kind := range writesEach - 2 {
			draft.Put(fmt.Append(nil, prefix, kind), value[:50])
		}
		draft.Delete(keys[max(0, i-200)])
		if i%4 == 3 {
			records = append(records, slices.Clone(draft.Seal()))
			draft.Retire()
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		g := new(Group)
		for _, r := range records {
			require.NoError(b, g.Apply(r))
		}
		g.Get(keys[0])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(keys)*writesEach), "ns/write")
}

// BenchmarkCheckpoint saves what one shard of a busy hub has changed.
func BenchmarkCheckpoint(b *testing.B) {
	const channels, rowsEach = 1000, 10
	g, _ := open(b, vfs.NewMem()).Group(1)
	random, draft, value := rand.New(rand.NewPCG(1, 1)), NewDraft(g), make([]byte, 120)
	for _, row := range random.Perm(channels * rowsEach) {
		draft.Put(fmt.Appendf(nil, "c%08dv%d", row/rowsEach, row%rowsEach), value)
	}
	require.NoError(b, g.Apply(draft.Seal()))
	c := g.Freeze(nil)
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, c.Save())
	}
}

func TestAGroupHoldsOnlyTheLastWrites(t *testing.T) {
	for _, size := range []int{1000, 2 * longValue} {
		g, value := new(Group), strings.Repeat("v", size)
		var before []byte
		for i := range 1000 {
			require.NoError(t, g.Apply(record(fmt.Sprint(i%10), fmt.Sprint(value, i))))
			if i == 993 {
				before = g.Get([]byte("4"))
			}
		}
		require.Less(t, g.Unsaved(), 16*size)
		require.Equal(t, value+"984", string(before))
		require.Equal(t, value+"994", string(g.Get([]byte("4"))))

		for i := range 1000 {
			require.NoError(t, g.Apply(record(fmt.Sprint("once", i), value)))
		}
		require.Greater(t, g.Unsaved(), 1000*size)
	}
}

func TestAGroupKeepsNothingOfARecord(t *testing.T) {
	g, applied, later := new(Group), record("a", "1"), record("b", "2")
	require.NoError(t, g.Apply(applied))
	pinned := g.Pin(later)
	clear(applied)
	clear(later)
	require.Equal(t, "1", string(g.Get([]byte("a"))))
	require.Equal(t, "2", string(pinned.Get([]byte("b"))))
}

func TestARecordIsCheckedAndSearchedBeforeItIsQueued(t *testing.T) {
	g, _ := open(t, vfs.NewMem()).Group(1)
	apply := func(record []byte) (string, error) {
		found, err := g.ApplyAndFind(record, 'f', queueBlock)
		return string(found), err
	}
	found, err := apply(record("f", "first", "f", "last", "ff", "other"))
	require.NoError(t, err)
	require.Equal(t, "last", found)
	require.Zero(t, g.dirty.used)
	_, err = apply(record("bad", "value")[:6])
	require.ErrorIs(t, err, errBadRecord)

	for range 1000 {
		_, err = apply(record("busy", strings.Repeat("v", 1000)))
		require.NoError(t, err)
		require.LessOrEqual(t, g.queue.bytes, queueBlock)
	}
	_, err = apply(record("busy", "newest"))
	require.NoError(t, err)
	checkpoint(t, g, "mark")
	require.Zero(t, g.Unsaved())
	require.Equal(t, []string{"busy", "newest", "f", "last", "ff", "other"}, scan(NewDraft(g), "", ""))
}

func TestAGroupReusesWhatAClosedReaderHeld(t *testing.T) {
	g := new(Group)
	overwrite := func(value string) {
		for i := range 1000 {
			require.NoError(t, g.Apply(record(fmt.Sprint(i), strings.Repeat(value, 1000))))
		}
	}
	overwrite("a")
	one, pinned, snapshot := g.Unsaved(), g.Pin(), g.Snapshot()
	snapshot.Close()
	snapshot.Close()
	overwrite("b")
	kept := pinned.Get([]byte("7"))
	require.False(t, pinned.sorted, "one row is not worth a sort")
	pinned.Close()
	for range 10 {
		overwrite("c")
		pinned = g.Pin()
		overwrite("d")
		pinned.Close()
	}
	require.Less(t, g.Unsaved(), 5*one/2)
	require.Equal(t, strings.Repeat("a", 1000), string(kept))
}

func TestEachClassOfValueHasOneSizeOfRoom(t *testing.T) {
	rooms := map[int]int{}
	for length := 1; length <= longValue; length++ {
		class, room := classOf(uint32(length))
		require.True(t, length <= room && room < length+max(16, length/7), length)
		require.Contains(t, []int{0, room}, rooms[class], length)
		rooms[class] = room
	}
}

// Keys and values of every size come and go, under pins and snapshots that are read at the end.
func TestReadersSeeNothingOfReusedMemory(t *testing.T) {
	random, g, model := rand.New(rand.NewPCG(1, 1)), new(Group), map[string]string{}
	type reader struct {
		read func(int) ([]byte, error)
		then map[string]string
	}
	var readers []reader
	for step := range 6000 {
		n := random.IntN(150)
		key := fmt.Sprint(n, strings.Repeat("k", []int{0, 0, 0, 7, 900, 0, 0, 0, 3, pageBytes}[n%10]))
		value := strings.Repeat(fmt.Sprint(step, " "), random.IntN(1<<random.IntN(13)))
		_, err := g.ApplyAndFind(appendWrite(nil, []byte(key), []byte(value), model[key] == "" && value != ""), 0, 2*queueBlock)
		require.NoError(t, err)
		if model[key] = value; value == "" {
			delete(model, key)
		}
		switch step % 1000 {
		case 300:
			readers = append(readers, reader{g.Pin().Read, maps.Clone(model)})
		case 999:
			readers = append(readers, reader{g.Snapshot().Read, maps.Clone(model)})
		}
	}
	for i, r := range readers {
		read := map[string]string{}
		for _, piece := range pieces(t, r.read, 1000) {
			require.NoError(t, EachWrite(piece, func(key, value []byte) { read[string(key)] = string(value) }))
		}
		require.True(t, maps.Equal(r.then, read), i)
	}
}

func TestAPinKeepsItsRowsThroughLaterWrites(t *testing.T) {
	g, value := new(Group), strings.Repeat("v", 1000)
	draft := NewDraft(g)
	apply := func(write func()) {
		write()
		require.NoError(t, g.Apply(slices.Clone(draft.Seal())))
		draft.Retire()
	}
	apply(func() { draft.Create([]byte("brief"), []byte("1")) })
	for range 10 {
		apply(func() { draft.Put([]byte("busy"), []byte(value)) })
	}
	pinned := g.Pin()
	apply(func() { draft.Delete([]byte("brief")) })
	apply(func() { draft.Create([]byte("other"), []byte("2")) })
	apply(func() { draft.Put([]byte("busy"), []byte(strings.ToUpper(value))) })

	require.Equal(t, "1", string(pinned.Get([]byte("brief"))))
	require.Equal(t, value, string(pinned.Get([]byte("busy"))))
	require.Nil(t, pinned.Get([]byte("other")))
	require.Nil(t, g.Pin().Get([]byte("brief")))
	require.Nil(t, g.Pin(record("busy", "")).Get([]byte("busy")))
}
