package replica_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

func watched(watch func(errorfs.Op) error) func(*replica.Config) {
	return func(cfg *replica.Config) {
		smallLog(cfg)
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(watch))
	}
}

func segments(t testing.TB, cfg replica.Config) []string {
	names, err := filepath.Glob(filepath.Join(cfg.Dir, "log", "*.log"))
	require.NoError(t, err)
	return names
}

func TestLogIsTrimmedAndStateSurvives(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, smallLog)
	c.fill(0, 0, 500)
	eventually(t, "old segments go", func() bool { return len(segments(t, c.configs[0])) == 1 })
	c.stop(0)
	c.start(0)
	c.check(0, 500)
}

func TestASegmentIsLongOnlyWhileItsRowsTakeLittleMemory(t *testing.T) {
	t.Parallel()
	const segment = 64 << 10
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.SegmentBytes, cfg.LongSegmentBytes = segment, 1024*segment })
	h, first, value := c.hosts[0], segments(t, c.configs[0])[0], make([]byte, segment/16)
	for h.Logged() < 4*segment {
		call(t, h, shard(0), &put{[]byte("busy"), value})
	}
	require.Contains(t, segments(t, c.configs[0]), first)
	n := 0
	eventually(t, "rows that stay bring a checkpoint", func() bool {
		n++
		call(t, h, shard(0), &put{number(n), value})
		return !slices.Contains(segments(t, c.configs[0]), first)
	})
	require.Less(t, h.Logged(), c.configs[0].LongSegmentBytes)
}

func TestAQuietMachineCheckpointsToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, func(cfg *replica.Config) { cfg.SegmentLife = time.Nanosecond })
	first := segments(t, c.configs[0])[0]
	c.fill(0, 0, 3)
	eventually(t, "the first segment goes", func() bool { return !slices.Contains(segments(t, c.configs[0]), first) })
	c.stop(0)
	c.start(0)
	c.check(0, 3)
}

func TestDirectoryHasOneOwner(t *testing.T) {
	c := newCluster(t, 1, 1, nil)
	_, err := replica.Open(c.configs[0])
	require.ErrorContains(t, err, "another process")
	c.stop(0)
	require.ErrorIs(t, replica.Format(c.configs[0]), replica.ErrFormatted)
}

func TestBadConfigIsNamed(t *testing.T) {
	dir := t.TempDir()
	for want, cfg := range map[string]replica.Config{
		"no data directory": {},
		"2 are listed":      {Dir: dir, Machines: []string{"a", "b"}, Secret: [32]byte{1}},
		"machine 1 is not":  {Dir: dir, Self: 1},
		"needs a secret":    {Dir: dir, Machines: []string{"a", "b", "c"}},
	} {
		_, err := replica.Open(cfg)
		require.ErrorContains(t, err, want)
	}
}

func TestDamagedDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(dir, segment string) error{
		"record": func(_, segment string) error {
			data, _ := os.ReadFile(segment)
			data[len(data)/2]++
			return os.WriteFile(segment, data, 0o600)
		},
		"state": func(dir, _ string) error { return os.RemoveAll(filepath.Join(dir, "state")) },
	} {
		c := newCluster(t, 1, 1, nil)
		c.fill(0, 0, 10)
		c.stop(0)
		c.start(0)
		eventually(t, "a checkpoint", func() bool { return len(segments(t, c.configs[0])) == 1 })
		c.fill(0, 10, 20)
		c.stop(0)
		require.NoError(t, damage(c.configs[0].Dir, segments(t, c.configs[0])[0]))
		_, err := replica.Open(c.configs[0])
		require.ErrorIs(t, err, wal.ErrCorrupt, name)
	}
}

func TestFullDiskStopsTheHostAndLosesNothing(t *testing.T) {
	for _, file := range []string{".log", ".sst", "MANIFEST"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			var full atomic.Bool
			c := newCluster(t, 1, 1, watched(func(op errorfs.Op) error {
				if full.Load() && strings.Contains(op.Path, file) && op.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			}))
			h, confirmed := c.hosts[0], 200
			c.fill(0, 0, confirmed)
			full.Store(true)
			for ; ; confirmed++ {
				if _, err := h.Call(t.Context(), shard(0), &put{number(confirmed), payload(0, confirmed)}); err != nil {
					require.ErrorAs(t, err, new(*op.Error))
					break
				}
			}
			<-h.Done()
			require.ErrorContains(t, h.Err(), "no space left")
			require.ErrorContains(t, h.Close(), c.configs[0].Dir)

			// A failed DB keeps its lock until the process ends.
			full.Store(false)
			moved := t.TempDir()
			require.NoError(t, os.CopyFS(moved, os.DirFS(c.configs[0].Dir)))
			c.configs[0].Dir = moved
			c.start(0)
			c.check(0, confirmed)
		})
	}
}

// script is an App whose events are functions.
type script struct {
	env  group.Env
	wake time.Time
	idle func()
}

func (s *script) Stop() {}

func (s *script) Step(events []any) time.Time {
	for _, event := range events {
		event.(func(*script))(s)
	}
	if !s.wake.IsZero() && !s.env.Now().Before(s.wake) {
		s.wake = time.Time{}
		s.idle()
	}
	return s.wake
}

func startScript(env group.Env) group.App { return &script{env: env} }

type droppable chan struct{}

func (d droppable) Dropped() { close(d) }

func TestEffectsWaitForTheFlushAndBacklogIsBounded(t *testing.T) {
	var disk sync.Mutex
	c := newCluster(t, 1, 0, watched(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			disk.Lock()
			defer disk.Unlock()
		}
		return nil
	}))
	h := c.hosts[0]
	h.Add(shard(0), startScript)
	h.Add(shard(1), startScript)
	disk.Lock()
	const total = 3000
	var steps atomic.Int32
	released := make(chan int, total)
	var next func(*script)
	next = func(s *script) {
		n := int(steps.Add(1))
		if n%2 == 1 {
			s.env.Put([]byte("key"), number(n))
		}
		s.env.After(func() { released <- n })
		if n < total {
			s.env.Post(next)
		}
	}
	h.Submit(shard(0), next)
	eventually(t, "it runs ahead", func() bool { return steps.Load() >= 1024 })
	unrelated := make(chan struct{})
	h.Submit(shard(1), func(s *script) { s.env.After(func() { close(unrelated) }) })
	<-unrelated
	h.Status()
	require.Empty(t, released)
	require.EqualValues(t, 1024, steps.Load())

	disk.Unlock()
	for n := range total {
		require.Equal(t, n+1, <-released)
	}
}

func TestWakeDropAndRemove(t *testing.T) {
	c := newCluster(t, 1, 0, nil)
	h, id := c.hosts[0], shard(0)
	early := make(droppable)
	h.Submit(id, early)
	<-early
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := h.Call(ctx, id, &get{})
	require.ErrorIs(t, err, context.Canceled)

	h.Add(id, startScript)
	woken := make(chan group.Env, 1)
	h.Submit(id, func(s *script) {
		s.env.Put([]byte("key"), []byte("kept"))
		s.wake, s.idle = s.env.Now().Add(10*time.Millisecond), func() { woken <- s.env }
	})
	env := <-woken
	_, leads := h.Leader(id)
	require.True(t, leads)

	h.Remove(id)
	_, leads = h.Leader(id)
	require.False(t, leads)
	h.Add(id, startDictionary)
	stale := make(droppable)
	env.Post(stale)
	<-stale
	require.Equal(t, "kept", string(call(t, h, id, &get{[]byte("key")})))

	c.stop(0)
	late := make(droppable)
	h.Submit(id, late)
	<-late
}

func heapBytes() int {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestTenThousandGroups(t *testing.T) {
	const groups = 10000
	c := newCluster(t, 1, 0, nil)
	each := func(do func(replica.GroupID)) {
		var callers sync.WaitGroup
		for first := range 200 {
			callers.Go(func() {
				for n := first; n < groups; n += 200 {
					id := replica.GroupID{Node: uint32(n)}
					c.hosts[0].Add(id, startDictionary)
					do(id)
				}
			})
		}
		callers.Wait()
	}
	before := heapBytes()
	each(func(id replica.GroupID) { call(t, c.hosts[0], id, &put{[]byte("self"), number(int(id.Node))}) })
	size := (heapBytes() - before) / groups
	t.Log(size, "bytes for each group")
	require.Less(t, size, 4096)

	c.stop(0)
	c.start(0)
	var right atomic.Int32
	each(func(id replica.GroupID) {
		if string(call(t, c.hosts[0], id, &get{[]byte("self")})) == string(number(int(id.Node))) {
			right.Add(1)
		}
	})
	require.EqualValues(t, groups, right.Load())
}
