package archive

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// fixture is an Archive on a manual clock, with all that it has been given.
type fixture struct {
	// fast is how far the clock is ahead of the chain.
	fast atomic.Int64
	*Archive
	t        testing.TB
	settings Config
	now      atomic.Int64
	diskLow  atomic.Bool
	random   *rand.Rand
	all      []forwards.Entry
	heads    map[group.Index]forwards.Stamp
}

func newFixture(t testing.TB, maxBytes int64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 1)), heads: map[group.Index]forwards.Stamp{}}
	f.now.Store(18e17)
	f.settings = Config{
		FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "forwards"), KeepFor: 48 * time.Hour, MaxBytes: maxBytes, DiskLow: f.diskLow.Load,
		Now: func() time.Time { return time.Unix(0, f.now.Load()) }, DateUnknown: func() bool { return false }, Log: slog.New(slog.DiscardHandler),
		TipDate: func() time.Time { return time.Unix(0, f.now.Load()-f.fast.Load()) },
	}
	f.start()
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) start() {
	f.Archive = New()
	f.Start(f.settings)
}

func (f *fixture) restart(meanwhile func()) {
	f.Close()
	meanwhile()
	f.start()
}

func someAlias(n int) ln.ShortID { return 16_100_000<<40 + ln.ShortID(n) }

// batch makes a shard's next, and does not append it.
func (f *fixture) batch() (group.Index, []byte) {
	shard := group.Index(1 + f.random.IntN(4))
	b := &forwards.Batch{Span: forwards.Span{After: f.heads[shard], Through: forwards.Stamp(f.now.Add(1e6))}}
	f.heads[shard] = b.Through
	for i := range 1 + f.random.IntN(5) {
		one := forwards.Forward{
			Hash: sha256.Sum256(fmt.Append(nil, len(f.all))), In: someAlias(f.random.IntN(50)), Out: someAlias(f.random.IntN(50)), Amount: 5_000_000, Fee: 1500,
		}
		if f.random.IntN(500) == 0 {
			one.Cause, one.Detail = op.PeerOffline, "it is asleep"
		}
		b.Forwards = append(b.Forwards, one)
		f.all = append(f.all, forwards.Entry{Position: forwards.Position{At: b.Through, Shard: shard, Index: i}, Forward: one})
	}
	return shard, codec.Marshal(b)
}

// atOnce keeps the writer waiting meanwhile. Otherwise its real timer would decide where frames and segments end.
func (f *fixture) atOnce(appends func()) {
	assert.NoError(f.t, f.withWriter(f.t.Context(), func(*writer) error {
		appends()
		return nil
	}))
}

func (f *fixture) add(batches int) {
	f.atOnce(func() {
		for range batches {
			f.Append(f.batch())
		}
	})
	f.find(forwards.Query{Limit: 1})
}

func (f *fixture) find(q forwards.Query) ([]forwards.Entry, forwards.Spans) {
	found, err := f.Search(f.t.Context(), &q)
	require.NoError(f.t, err)
	return found.Entries, found.Gaps(&q, f.heads)
}

// lost counts the forwards that are not found, and fails unless each of them lies in a reported gap.
func (f *fixture) lost() (count int) {
	entries, gaps := f.find(forwards.Query{Limit: len(f.all)})
	kept := map[forwards.Entry]bool{}
	for _, e := range entries {
		kept[e] = true
	}
	for _, e := range f.all {
		if !kept[e] {
			count++
			require.Empty(f.t, gaps.Missing(forwards.Span{After: e.At - 1, Through: e.At}))
		}
	}
	require.Len(f.t, entries, len(f.all)-count)
	require.Equal(f.t, count > 0, len(gaps) > 0)
	return count
}

func (f *fixture) files(suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(f.settings.Dir, "*"+suffix))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) bytes() (sum int64) {
	for _, path := range f.files("") {
		info, err := os.Stat(path)
		require.NoError(f.t, err)
		sum += info.Size()
	}
	return sum
}

func TestPagesAgreeWithAPlainList(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.add(1200)
	shard, replayed := f.batch()
	f.Append(shard, replayed)
	f.restart(func() {})
	f.Append(shard, replayed)
	f.add(300)
	require.Greater(t, len(f.files(indexSuffix)), 1)

	early, late := f.all[1000], f.all[len(f.all)-100]
	for _, c := range []struct {
		query forwards.Query
		match func(forwards.Entry) bool
	}{
		{forwards.Query{}, func(forwards.Entry) bool { return true }},
		{forwards.Query{Hash: early.Hash}, func(e forwards.Entry) bool { return e == early }},
		{forwards.Query{Hash: late.Hash}, func(e forwards.Entry) bool { return e == late }},
		{forwards.Query{OnlyFailed: true}, func(e forwards.Entry) bool { return e.Failed() }},
		{forwards.Query{Channels: []ln.ShortID{someAlias(0), someAlias(1)}}, func(e forwards.Entry) bool { return min(e.In, e.Out) <= someAlias(1) }},
		{forwards.Query{From: early.At, Until: late.At, OnlySettled: true}, func(e forwards.Entry) bool { return e.At >= early.At && e.At < late.At && !e.Failed() }},
	} {
		want := slices.DeleteFunc(slices.Clone(f.all), func(e forwards.Entry) bool { return !c.match(e) })
		slices.Reverse(want)
		require.NotEmpty(t, want)
		q := c.query
		q.Limit = 101
		for wanted := range slices.Chunk(want, q.Limit) {
			page, gaps := f.find(q)
			require.Equal(t, wanted, page)
			require.Empty(t, gaps)
			q.Before = &page[len(page)-1].Position
		}
		rest, _ := f.find(q)
		require.Empty(t, rest)
	}
}

func TestAMissedBatchIsAGapUntilAnotherMachineFillsIt(t *testing.T) {
	f, other := newFixture(t, 1<<20), newFixture(t, 1<<20)
	f.add(20)
	other.Append(f.batch())
	f.add(20)
	require.Positive(t, f.lost())

	q := &forwards.Query{Limit: len(f.all)}
	near, far := net.Pipe()
	go other.Serve(t.Context(), far)
	theirs, err := Ask(t.Context(), near, q)
	require.NoError(t, err)
	found, err := f.Search(t.Context(), q)
	require.NoError(t, err)
	found.Merge(theirs, q.Limit)
	require.ElementsMatch(t, f.all, found.Entries)
	require.Empty(t, found.Gaps(q, f.heads))
}

func TestTheOldestGoAtEachLimit(t *testing.T) {
	const maxBytes = 512 << 10
	f := newFixture(t, maxBytes)
	for range 20 {
		f.add(200)
		require.LessOrEqual(t, f.bytes(), int64(maxBytes))
	}
	require.Greater(t, f.bytes(), int64(maxBytes/2))
	lost := f.lost()
	require.Positive(t, lost)
	recent, gaps := f.find(forwards.Query{From: f.all[lost].At, Limit: len(f.all)})
	require.Len(t, recent, len(f.all)-lost)
	require.Empty(t, gaps)

	f.fast.Store(int64(49 * time.Hour))
	f.now.Add(int64(49 * time.Hour))
	require.Equal(t, lost, f.lost(), "the chain does not bear the clock out")
	f.fast.Store(0)
	require.Len(t, f.all, f.lost())
	require.Empty(t, f.files(""))
}

func TestALowDiskStopsTheGrowthAndFreesNothing(t *testing.T) {
	const maxBytes, segmentBytes = 800_000, 800_000 / minSegments
	f := newFixture(t, maxBytes)
	for f.bytes() < 3*segmentBytes {
		f.add(50)
	}
	before := f.bytes()
	f.diskLow.Store(true)
	for f.bytes() < before+segmentBytes { // the payments in flight, which fill the open segment
		f.add(20)
		require.Zero(t, f.lost())
	}
	for range 20 {
		f.add(200)
		require.Greater(t, f.bytes(), before-segmentBytes)
		require.Less(t, f.bytes(), before+4*segmentBytes)
	}
	lost := f.lost()
	require.Positive(t, lost)

	f.diskLow.Store(false)
	for full := f.bytes() + segmentBytes; f.bytes() < full; {
		f.add(20)
		require.Equal(t, lost, f.lost())
	}
}

func TestDamageIsAGapAndNeverAWrongAnswer(t *testing.T) {
	flip := func(data []byte) []byte {
		data[len(data)/2]++
		return data
	}
	halve := func(data []byte) []byte { return data[:len(data)/2] }
	zero := func(data []byte) []byte { return make([]byte, len(data)) }
	for name, c := range map[string]struct {
		suffix  string
		segment int
		damage  func([]byte) []byte
		loses   bool
	}{
		"a flipped bit":   {dataSuffix, 0, flip, true},
		"a torn tail":     {dataSuffix, 1, halve, true},
		"unwritten pages": {dataSuffix, 1, zero, true},
		"a lost index":    {indexSuffix, 0, zero, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1<<20)
			f.add(1000)
			f.restart(func() {
				path := f.files(c.suffix)[c.segment]
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, c.damage(data), 0o600))
			})
			f.add(10)
			require.Equal(t, c.loses, f.lost() > 0)
		})
	}
}

func TestWhileTheDiskFailsMemoryIsBounded(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.restart(func() {
		require.NoError(t, os.Remove(f.settings.Dir))
		require.NoError(t, os.WriteFile(f.settings.Dir, nil, 0o600))
	})
	f.Append(f.batch())
	_, err := f.Search(t.Context(), &forwards.Query{Limit: 1})
	require.Error(t, err)
	f.Append(1, make([]byte, maxQueued))

	require.NoError(t, os.Remove(f.settings.Dir))
	f.now.Add(int64(retryAfter))
	require.Zero(t, f.lost(), "what fitted has been kept, and what did not was never queued")
}

func FuzzBatches(f *testing.F) {
	f.Add(appendBatch(nil, 1, codec.Marshal(&forwards.Batch{Forwards: []forwards.Forward{{}, {Cause: op.Busy}}})))
	f.Fuzz(func(t *testing.T, body []byte) {
		count := 0
		_ = eachBatch(body, func(_ group.Index, b *forwards.Batch) { count += len(b.Forwards) })
		require.LessOrEqual(t, count*len(ln.Hash{}), len(body))
	})
}

// BenchmarkArchive times one machine's work for each forward, and then searches of two million.
func BenchmarkArchive(b *testing.B) {
	f := newFixture(b, 1<<40)
	var spent time.Duration
	for len(f.all) < 2_000_000 {
		var shards [1000]group.Index
		var batches [1000][]byte
		for i := range batches {
			shards[i], batches[i] = f.batch()
		}
		began := time.Now()
		for i := range batches {
			f.Append(shards[i], batches[i])
		}
		_, _, err := f.snapshot(b.Context())
		require.NoError(b, err)
		spent += time.Since(began)
	}
	for name, q := range map[string]forwards.Query{
		"hash":    {Hash: f.all[0].Hash, Limit: 50},
		"channel": {Channels: []ln.ShortID{someAlias(0)}, Limit: 50},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f.find(q)
			}
			b.ReportMetric(float64(spent)/float64(len(f.all)), "ns/append")
			b.ReportMetric(float64(f.bytes())/float64(len(f.all)), "B/forward")
		})
	}
}

func TestWhatIsSyncedOutlastsAPowerCut(t *testing.T) {
	f, disk := newFixture(t, 1<<30), vfs.NewCrashableMem()
	f.restart(func() { f.settings.FS = disk })
	for range 20 {
		f.Append(f.batch())
	}
	require.NoError(t, f.withWriter(t.Context(), (*writer).sync))
	left := disk.CrashClone(vfs.CrashCloneCfg{})
	f.restart(func() { f.settings.FS = left })
	require.Zero(t, f.lost())
}
