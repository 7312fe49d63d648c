package freshness_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// realState keeps a mark where files have dates.
func realState(t *testing.T) func(*freshness.Config) {
	path := t.TempDir() + "/mark"
	return func(cfg *freshness.Config) { cfg.Files, cfg.Path = vfs.Default, path }
}

// tick outlasts the coarse clock that dates files.
func tick() { time.Sleep(30 * time.Millisecond) }

func TestAnUnknownMarkAccusesOnlyADirectoryThatHasNotServedSince(t *testing.T) {
	play(t, func(s stage, hub string) {
		backup := s.copyOf(hub)
		s.serve(s.copyOf(backup), 1) // a rehearsal
		s.serve(hub, 0)
		s.vouchFor(hub, 1)
		require.NotZero(s.t, s.open(s.copyOf(backup), 1).finish().Stale, "a backup from before the move")

		tried := s.copyOf(backup)
		s.serve(tried, 2)
		require.Nil(s.t, s.try(tried, 1), "nor does a trial of that backup excuse it")
		require.NotZero(s.t, s.open(tried, 0).finish().Stale, "no date outweighs a mark that is ahead in a lineage that it has met")
	})
}

func TestALaterBackupDoesNotPassWhereARestoreWasRehearsed(t *testing.T) {
	play(t, func(s stage, hub string) {
		s.rehearse(hub, 1)
		s.serve(hub, 0)
		backup := s.copyOf(hub)
		s.serve(hub, 0)
		require.Nil(s.t, s.try(backup, 1))
	})
}

func TestTheDateOfAFastClockExcusesNoBackup(t *testing.T) {
	for ahead, stale := range map[time.Duration]bool{0: false, 24 * time.Hour: true} {
		data, state := vfs.NewCrashableMem(), realState(t)
		start(t, vfs.NewCrashableMem(), nil, state).finish()
		tick()
		dir, err := store.Claim(data, "/data", store.Label{Machines: 1})
		require.NoError(t, err)
		require.NoError(t, freshness.Succeed(dir, time.Now().Add(ahead)))
		require.NoError(t, dir.Close())
		require.Equal(t, stale, start(t, data, nil, state).finish().Stale != 0)
	}
}

func TestADirectoryWithoutItsHistoryIsRefused(t *testing.T) {
	h := newHost()
	h.run(t)
	require.NoError(t, h.data.Rename("/data/HISTORY", "/aside"))
	dir, err := store.LockDirectory(h.data, "/data")
	require.NoError(t, err)
	require.ErrorIs(t, freshness.Verify(dir), wal.ErrCorrupt)
	require.NoError(t, dir.Close())
	require.NoError(t, h.data.Rename("/aside", "/data/HISTORY"))
	require.Zero(t, h.run(t))
}

func TestASingleMachinesCopyDoesNotStartWhereItsClusterRan(t *testing.T) {
	h := newHost()
	h.run(t)
	backup := durable(h.data)
	grown := start(t, h.data, h.state)
	require.True(t, grown.mark.Write(wal.Position{Segment: 99}, freshness.Cluster{Machines: 3}, true))
	require.NoError(t, grown.mark.Close())

	open := func(declared bool) error {
		dir, err := store.LockDirectory(backup, "/data")
		require.NoError(t, err)
		defer dir.Close()
		mark, err := freshness.Open(freshness.Config{
			Files: h.state, Path: "/state/mark", Alone: true, KnownStale: declared, Random: rand.Uint64, Log: slog.New(slog.DiscardHandler),
		}, dir, wal.Position{Segment: 1})
		if err != nil {
			return err
		}
		return mark.Close()
	}
	require.ErrorContains(t, open(false), "second hub")
	require.NoError(t, open(true))
	require.NoError(t, open(false))
}

func TestAnEmptyDirectoryDisplacesADiskOnlyOnceItIsInAllItsGroups(t *testing.T) {
	for _, joinedAll := range []bool{false, true} {
		h, mount := newHost(), vfs.NewCrashableMem()
		h.run(t)
		empty := func(cfg *freshness.Config) { cfg.KnownEmpty, cfg.Unused, cfg.Lazy = true, true, true }
		start(t, mount, h.state, empty).finish()
		p := start(t, mount, h.state, empty)
		require.NoError(t, p.mark.Engage())
		if joinedAll {
			require.NoError(t, p.mark.Accept())
		}
		p.finish()
		found := h.run(t)
		require.NotZero(t, found)
		require.Equal(t, joinedAll, found.Stale != 0)
	}
}

func TestAnEmptyDirectoryThatOnlyWaitsLeavesNoMarkOnANewHost(t *testing.T) {
	h, moved := newHost(), vfs.NewCrashableMem()
	h.run(t)
	start(t, vfs.NewCrashableMem(), moved, func(cfg *freshness.Config) { cfg.KnownEmpty, cfg.Unused, cfg.Lazy = true, true, true }).finish()
	require.Zero(t, host{h.data, moved}.run(t).Stale)
}

func TestARequestAfterTheStopWritesNothing(t *testing.T) {
	h := newHost()
	p := openAt(t, h.data, "/data", h.state)
	p.finish()
	require.NoError(t, h.data.Remove("/data/SERVED"))
	require.NoError(t, p.mark.Engage())
	_, err := h.data.Stat("/data/SERVED")
	require.Error(t, err)
}
