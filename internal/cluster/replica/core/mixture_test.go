package core_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

func (w *world) stopAll() {
	for _, m := range w.machines {
		m.crash()
	}
}

// startInTurn lets the first to decide do so before the last has.
func (w *world) startInTurn() {
	for _, m := range w.machines {
		m.start()
		w.run(500*time.Millisecond, nil)
	}
}

// moveWithOneStale starts one machine on its backup, and the others on new hosts.
func (w *world) moveWithOneStale(stale *machine) {
	w.stopAll()
	for _, m := range w.machines {
		if m != stale {
			m.state = vfs.NewCrashableMem()
		}
	}
	stale.disk = stale.backup
	w.startInTurn()
}

func TestAnOlderDiskBesideTwoMovedOnesCatchesUpInEveryGroup(t *testing.T) {
	const idle, busy = 0, 1
	for seed := range uint64(6) {
		w := withMarks(t, running(t, seed, 2))
		stale := w.machines[seed%3]
		w.put(0)
		w.run(10*time.Second, nil)
		stale.backup = stale.copyDisk()
		for range 3 {
			require.True(t, w.run(5*time.Second, w.call(w.machines[0], w.groups[busy], &write{1})))
			w.run(time.Second, nil)
		}
		w.moveWithOneStale(stale)
		require.NotNil(t, w.readHead(0), "seed %d: %s", seed, w.machines[0].status().Reason)
		require.Zero(t, w.groups[idle].rollbacks+w.groups[busy].rollbacks, "seed %d", seed)
	}
}

func TestCopiesOfOneMomentWaitIfOnlyOneIsKnownToBeStale(t *testing.T) {
	for seed := range uint64(9) {
		w := marked(t, seed)
		w.put(0)
		w.run(time.Second, nil)
		for _, m := range w.machines {
			m.backup = m.copyDisk()
		}
		w.put(0)
		w.run(time.Second, nil)
		w.stopAll()
		for _, m := range w.machines {
			m.disk = m.backup
		}
		w.groups[0].longest = 0
		clear(w.groups[0].history)
		w.moveWithOneStale(w.machines[seed%3])
		require.Nil(t, w.readHead(0), "seed %d", seed)
		require.Contains(t, w.machines[0].status().Reason, "--declare-stale")

		require.True(t, w.machines[seed/3].life.core.Override(w.groups[0].id))
		require.NotNil(t, w.readHead(0), "seed %d", seed)
		require.Zero(t, w.groups[0].rollbacks, "seed %d", seed)
		require.Positive(t, w.groups[0].overrides, "seed %d", seed)
	}
}

func TestAGroupGoesOnFromStaleCopiesOfDifferentMoments(t *testing.T) {
	w := marked(t, 1)
	for _, m := range w.machines {
		m.backup = m.copyDisk()
		for range 3 {
			w.put(0)
			w.run(time.Second, nil)
		}
	}
	w.stopAll()
	for _, m := range w.machines {
		m.disk = m.backup
	}
	w.groups[0].longest = 0
	clear(w.groups[0].history)
	w.startInTurn()
	require.NotNil(t, w.readHead(0), w.machines[0].status().Reason)
	require.EqualValues(t, 1, w.groups[0].rollbacks)
}

func TestOneStartOnCopiesLeapsOnce(t *testing.T) {
	for seed := range uint64(10) {
		w := running(t, seed, 1)
		w.put(0)
		w.stopAll()
		for _, m := range w.machines {
			m.copied = true
		}
		w.startInTurn()
		require.NotNil(t, w.readHead(0))
		require.EqualValues(t, 1, w.groups[0].overrides, "seed %d", seed)
	}
}

func TestAGroupDropsNoLiveReplicaThatItNeedsBesideDeadOnes(t *testing.T) {
	w := wide(t, 1, 5)
	w.machines[3].crash()
	w.machines[4].crash()
	w.run(5*time.Second, nil)
	drop := func(machine int) {
		wish := core.Wish{Group: w.groups[0].id, Epoch: w.groups[0].membership.Epoch, Kind: core.MoveReplica, From: machine, To: core.Nobody}
		w.machines[0].life.Resume(core.Do(func(c *core.Core) { c.Steer(wish) }))
		w.run(3*time.Second, nil)
		w.put(0)
	}
	drop(1)
	require.Equal(t, 5, w.groups[0].membership.Voters.Len())
	drop(4)
	require.Equal(t, 4, w.groups[0].membership.Voters.Len())
}

func TestAnOverrideDoesNotCountAnIdleGroupAsStale(t *testing.T) {
	const idle, busy = 0, 1
	w := withMarks(t, running(t, 1, 2))
	w.put(0)
	w.run(10*time.Second, nil)
	for _, m := range w.machines {
		m.backup = m.copyDisk()
	}
	require.True(t, w.run(5*time.Second, w.call(w.machines[0], w.groups[busy], &write{1})))
	w.run(time.Second, nil)
	w.groups[busy].longest = 0 // the world's own checks still hold the idle group to all of its records
	clear(w.groups[busy].history)
	for _, m := range w.machines[:2] {
		m.restartOn(m.backup)
	}
	require.Nil(t, w.readHead(2))
	require.True(t, w.machines[0].life.core.Override(w.groups[idle].id))
	require.GreaterOrEqual(t, w.readHead(2).Length, w.groups[idle].longest)
	require.Zero(t, w.groups[idle].rollbacks, "a group that has lost nothing goes on as before")
}
