package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// marked is a running world whose hosts keep freshness marks.
func marked(t *testing.T, seed uint64) *world { return withMarks(t, running(t, seed, 1)) }

func withMarks(t *testing.T, w *world) *world {
	for _, m := range w.machines {
		m.crash()
		m.state = vfs.NewCrashableMem()
		m.start()
		require.True(t, w.run(time.Minute, m.whole))
	}
	return w
}

// loseARecord confirms a record that only machines 0 and 1 have, and restarts some machines on their disks from just before it.
func (w *world) loseARecord(restored ...int) (confirmed uint64) {
	w.put(0)
	w.run(time.Second, nil)
	for _, m := range w.machines {
		m.backup = m.copyDisk()
	}
	w.isolate(2)
	w.put(0)
	// The world's own checks would end the test at the loss, so they start afresh.
	confirmed = w.groups[0].longest
	w.groups[0].longest = 0
	clear(w.groups[0].history)
	for _, m := range restored {
		w.machines[m].restartOn(w.machines[m].backup)
	}
	clear(w.cut)
	return confirmed
}

// readHead returns nil if the group does not answer.
func (w *world) readHead(machine int) (answered *head) {
	w.run(10*time.Second, nil)
	w.machines[machine].life.Resume(&core.Call{Group: w.groups[0].id, Request: &read{}, Answer: func(answer any) { answered = answer.(*head) }})
	w.run(time.Minute, func() bool { return answered != nil })
	return answered
}

func TestTwoSlightlyStaleDisksWaitForTheOperator(t *testing.T) {
	for seed := range uint64(9) {
		w := marked(t, seed)
		w.loseARecord(0, 1)
		require.Nil(t, w.readHead(2), "a group that has lost a confirmed record does not answer")
		require.Contains(t, w.machines[0].status().Reason, "old or empty disks")

		for _, m := range w.machines {
			m.crash()
			m.start()
		}
		require.Nil(t, w.readHead(2), "nor after a restart")

		require.True(t, w.machines[seed%3].life.core.Override(w.groups[0].id))
		require.NotNil(t, w.readHead(2), "seed %d", seed)
		require.Positive(t, w.groups[0].rollbacks)
		require.GreaterOrEqual(t, w.groups[0].overrides, w.groups[0].rollbacks)
	}
}

func TestOneStaleDiskCatchesUpUnnoticed(t *testing.T) {
	w := marked(t, 1)
	confirmed := w.loseARecord(0)
	require.GreaterOrEqual(t, w.readHead(0).Length, confirmed)
	require.Zero(t, w.groups[0].overrides)
}

func TestOneStaleDiskBesideAMovedOneIsNoRollback(t *testing.T) {
	for seed := range uint64(9) {
		w := marked(t, seed)
		stale, moved := w.machines[seed%3], w.machines[(seed+1)%3]
		w.put(0)
		w.run(time.Second, nil)
		stale.backup = stale.copyDisk()
		w.put(0)
		w.run(time.Second, nil)
		for _, m := range w.machines {
			m.crash()
		}
		stale.disk, moved.state = stale.backup, vfs.NewCrashableMem()
		for _, m := range w.machines {
			m.start()
		}
		require.NotNil(t, w.readHead(0), "seed %d", seed)
		require.Zero(t, w.groups[0].rollbacks, "seed %d", seed)
	}
}

func TestAGroupThatIsRestoredWholeGoesOnAndKnowsIt(t *testing.T) {
	for name, third := range map[string]func(*machine){
		"stale too":     func(m *machine) { m.disk = m.backup },
		"empty":         func(m *machine) { m.disk = vfs.NewCrashableMem() },
		"on a new host": func(m *machine) { m.disk, m.state = m.backup, vfs.NewCrashableMem() },
	} {
		t.Run("with the third disk "+name, func(t *testing.T) {
			for seed := range uint64(10) {
				w := marked(t, seed)
				w.put(0)
				w.run(time.Second, nil)
				for _, m := range w.machines {
					m.backup = m.copyDisk()
				}
				w.put(0)
				w.run(time.Second, nil)
				for _, m := range w.machines {
					m.crash()
					m.disk = m.backup
				}
				third(w.machines[seed%3])
				w.groups[0].longest, w.loss = 0, 0.2
				clear(w.groups[0].history)
				for _, m := range w.machines {
					m.start()
					w.run(500*time.Millisecond, nil)
				}
				require.NotNil(t, w.readHead(0), "seed %d: %s", seed, w.machines[0].status().Reason)
				require.Positive(t, w.groups[0].rollbacks, "seed %d", seed)
			}
		})
	}
}

// A storm spoils one disk at a time, so no group may take its records for stale.
func TestStormsOnHostsWithMarks(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3+int(seed%2), 2)
			for _, m := range w.machines {
				m.state = vfs.NewCrashableMem()
			}
			for _, tr := range w.endure().groups {
				require.Zero(t, tr.overrides)
			}
		})
	}
}
