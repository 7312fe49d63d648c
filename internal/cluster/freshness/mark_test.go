package freshness_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// process is a single machine's log and mark.
type process struct {
	t    *testing.T
	path string
	lazy bool
	dir  *store.Directory
	log  *wal.Log
	mark *freshness.Mark
}

func start(t *testing.T, data, state vfs.FS, adjust ...func(*freshness.Config)) *process {
	return startAt(t, data, "/data", state, adjust...)
}

// startAt has a directory serve at once, unless it is lazy.
func startAt(t *testing.T, data vfs.FS, path string, state vfs.FS, adjust ...func(*freshness.Config)) *process {
	p := openAt(t, data, path, state, adjust...)
	if !p.lazy {
		p.mark.Serve()
	}
	return p
}

func openAt(t *testing.T, data vfs.FS, path string, state vfs.FS, adjust ...func(*freshness.Config)) *process {
	p := tryAt(t, data, path, state, adjust...)
	require.NotNil(t, p, "the start is refused")
	return p
}

// tryAt returns nil if the start is refused.
func tryAt(t *testing.T, data vfs.FS, path string, state vfs.FS, adjust ...func(*freshness.Config)) *process {
	cfg := freshness.Config{Files: state, Path: "/state/mark", Random: rand.Uint64, Log: slog.New(slog.DiscardHandler)}
	for _, f := range adjust {
		f(&cfg)
	}
	dir, err := store.Claim(data, path, store.Label{Machines: 1})
	require.NoError(t, err)
	p := &process{t: t, path: path, lazy: cfg.Lazy, dir: dir}
	p.log, err = wal.OpenAfter(data, dir.Log, 200, func([]byte) error { return nil }, func(end wal.Position) (err error) {
		p.mark, err = freshness.Open(cfg, dir, end)
		return err
	})
	if errors.Is(err, freshness.ErrUndecided) || errors.Is(err, freshness.ErrRunning) {
		require.NoError(t, dir.Close())
		return nil
	}
	require.NoError(t, err)
	p.log.GiveReceipts()
	p.log.Witness(p.mark.Advance)
	return p
}

func (p *process) flush() {
	p.log.Append([][]byte{make([]byte, 50)}, func() {})
	require.NoError(p.t, p.log.Flush())
}

// finish stores enough records to fill a segment, stops, and returns what the start had found.
func (p *process) finish() freshness.Findings {
	for range 4 {
		p.flush()
	}
	require.NoError(p.t, errors.Join(p.log.Close(), p.mark.Close(), p.dir.Close()))
	return p.mark.Found
}

func durable(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// host has the data directory and the state directory on different disks.
type host struct{ data, state *vfs.MemFS }

func newHost() host { return host{vfs.NewCrashableMem(), vfs.NewCrashableMem()} }

func (h host) run(t *testing.T) freshness.Findings { return start(t, h.data, h.state).finish() }

// cuts runs once, and returns what power cuts before each operation would have left. Each disk keeps none, some or all of what was not synced.
func (h host) cuts(t *testing.T) (left []host) {
	random := rand.New(rand.NewPCG(1, 2))
	cut := errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, kept := range [][2]int{{0, 0}, {0, 100}, {100, 0}, {100, 100}, {0, 50}} {
			left = append(left, host{
				h.data.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept[0], RNG: random}),
				h.state.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept[1], RNG: random}),
			})
		}
		return nil
	})
	start(t, errorfs.Wrap(h.data, cut), errorfs.Wrap(h.state, cut)).finish()
	require.Greater(t, len(left), 200)
	return left
}

func TestNoPowerCutAccusesASoundDisk(t *testing.T) {
	h := newHost()
	for i, left := range slices.Concat(h.cuts(t), h.cuts(t)) {
		require.Zero(t, left.run(t), "cut %d", i)
		require.Zero(t, left.run(t), "cut %d", i)
	}
}

func TestNoPowerCutLosesAFinding(t *testing.T) {
	h := newHost()
	h.run(t)
	backup := durable(h.data)
	h.run(t)
	for i, left := range (host{durable(backup), h.state}).cuts(t) {
		found := left.run(t)
		require.NotZero(t, found.Stale, "cut %d", i)
		require.Equal(t, found, left.run(t), "cut %d", i)
	}
	for i, left := range (host{backup, vfs.NewCrashableMem()}).cuts(t) {
		found := left.run(t)
		require.NotZero(t, found.Missing, "cut %d", i)
		require.Zero(t, found.Stale, "cut %d", i)
	}
}

func TestEveryBackupThatLacksAConfirmedRecordIsStale(t *testing.T) {
	h := newHost()
	backups := []*vfs.MemFS{durable(h.data)}
	for range 2 {
		p := start(t, h.data, h.state)
		for range 6 {
			backups = append(backups, durable(h.data))
			var state *vfs.MemFS
			p.log.Append(nil, func() { state = durable(h.state) })
			p.flush()
			for i, backup := range backups {
				require.NotZero(t, host{durable(backup), durable(state)}.run(t).Stale, "backup %d of %d", i, len(backups))
			}
		}
		p.finish()
	}
}

func TestEachRestoreIsANewFinding(t *testing.T) {
	h := newHost()
	h.run(t)
	monday := durable(h.data)
	for range 5 {
		h.run(t)
	}
	tuesday := durable(h.data)
	h.run(t)
	seen := []uint64{0}
	// Tuesday's log is longer than what the run on Monday's made of that.
	for _, backup := range []*vfs.MemFS{monday, monday, tuesday} {
		found := host{durable(backup), h.state}.run(t)
		require.NotContains(t, seen, found.Stale)
		seen = append(seen, found.Stale)
	}
}

func TestADirectoryThatMovesBetweenHostsIsNotStale(t *testing.T) {
	h, other := newHost(), vfs.NewCrashableMem()
	seen := []freshness.Findings{h.run(t)}
	leftBehind := durable(h.data)
	for _, state := range []*vfs.MemFS{other, h.state, other, h.state} {
		found := host{h.data, state}.run(t)
		require.Zero(t, found.Stale)
		require.NotContains(t, seen, found, "each move is a sign of a restore")
		require.Equal(t, found, host{h.data, state}.run(t))
		seen = append(seen, found)
	}
	require.NotZero(t, host{leftBehind, h.state}.run(t).Stale)
}

func TestAnOldMarkAccusesNothing(t *testing.T) {
	h := newHost()
	h.run(t)
	old := durable(h.state)
	h.run(t)
	require.Zero(t, host{h.data, old}.run(t))
}

func TestNoFailureOfTheStateDirectoryStopsANodeOrMakesItStale(t *testing.T) {
	for _, lasts := range []int{1, 1000} {
		for first := range 40 {
			h, ops := newHost(), 0
			broken := errorfs.Wrap(h.state, errorfs.InjectorFunc(func(errorfs.Op) error {
				ops++
				if ops > first && ops <= first+lasts {
					return errorfs.ErrInjected
				}
				return nil
			}))
			for range 2 {
				ops = 0
				require.Zero(t, start(t, h.data, broken).finish().Stale)
				require.Zero(t, h.run(t).Stale)
			}
		}
	}
}

func TestAHostWithNoStateDirectoryGivesOneSignAtMost(t *testing.T) {
	h := newHost()
	homeless := func(data *vfs.MemFS) freshness.Findings {
		return start(t, data, nil, func(cfg *freshness.Config) { cfg.Path = "" }).finish()
	}
	require.Zero(t, homeless(h.data))
	require.Zero(t, homeless(h.data))
	require.Zero(t, h.run(t), "a directory that has never had a mark misses none")
	backup := durable(h.data)
	h.run(t)

	found := homeless(backup)
	require.NotZero(t, found.Missing)
	for range 3 {
		require.Equal(t, found, homeless(backup))
	}
	require.NotZero(t, host{backup, h.state}.run(t).Stale, "its log has grown past the mark, and is still stale")
}

func TestACopyThatIsStartedBesideTheNodeLeavesItsMarkAlone(t *testing.T) {
	h := newHost()
	h.run(t)
	backup := durable(h.data)
	running := start(t, h.data, h.state)
	require.NotZero(t, host{backup, h.state}.run(t).Stale)
	require.Zero(t, host{durable(h.data), durable(h.state)}.run(t))
	running.finish()
}

func TestANodeThatIsMadeAgainFromItsSeedIsNotStale(t *testing.T) {
	h, again := newHost(), vfs.NewCrashableMem()
	h.run(t)
	fromSeed := func(data *vfs.MemFS) freshness.Findings {
		return start(t, data, h.state, func(cfg *freshness.Config) { cfg.KnownEmpty = true }).finish()
	}
	require.Zero(t, fromSeed(again))
	backup := durable(again)
	require.Zero(t, fromSeed(again))
	require.NotZero(t, fromSeed(backup).Stale)
}

func TestTheCurrentDirectoryCanBePutBackUntilAStaleOneIsAccepted(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		h := newHost()
		h.run(t)
		backup := durable(h.data)
		h.run(t)
		require.NotZero(t, host{durable(backup), h.state}.run(t).Stale)
		mistake := start(t, backup, h.state)
		if accepted {
			require.NoError(t, mistake.mark.Accept())
		}
		mistake.finish()

		before := durable(h.data)
		found := h.run(t)
		require.NotZero(t, found)
		require.Equal(t, accepted, found.Stale != 0)
		require.NotZero(t, host{before, h.state}.run(t).Stale, "it can be put back only once")
	}
}

func TestRunsThatCannotWriteTheMarkHideNoStaleCopy(t *testing.T) {
	h := newHost()
	h.run(t)
	twin := durable(h.data)
	lock, err := h.state.Lock("/state/mark.lock")
	require.NoError(t, err)
	for range 3 {
		require.Zero(t, host{twin, h.state}.run(t))
	}
	require.NoError(t, lock.Close())
	h.run(t)
	require.NotZero(t, host{twin, h.state}.run(t).Stale)
}
