package core_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

// rotting is a group of three with rows in tables.
func rotting(t *testing.T, seed uint64) *world {
	w := running(t, seed, 1)
	w.load(3*time.Second, 500)
	w.run(4*time.Second, nil)
	return w
}

// rot flips a bit in the first block of a table, and has the scrubber find it.
func (m *machine) rot() {
	l := m.life
	require.NoError(m.t, l.db.TolerateDamage())
	for range 100 { // A compaction may replace the table.
		names, err := m.disk.List(l.dir.State)
		require.NoError(m.t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				flip(m.disk, m.disk.PathJoin(l.dir.State, name))
			}
		}
		if l.scrub(); m.status().Damaged {
			return
		}
	}
	m.t.Fatal("no damage was found")
}

func flip(disk *vfs.MemFS, path string) {
	if _, err := disk.Stat(path); err != nil {
		return
	}
	f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer f.Close()
	var b [1]byte
	if _, err := io.ReadFull(f, b[:]); err == nil {
		_, _ = f.WriteAt([]byte{b[0] + 1}, 0) // The caller checks that it took effect.
	}
}

func (l *life) scrub() {
	s := store.Scrubber{DB: l.db, Pace: func(int) {}}
	require.NoError(l.t, s.BeginPass())
	for !s.Idle() {
		_, err := s.Next()
		require.NoError(l.t, err)
	}
}

// keepRepairing does what a Host does, and calls discarded in the turn in which the replica is emptied.
func (l *life) keepRepairing(discarded func()) {
	id := l.groups[0].id
	l.Resume(core.Do(func(c *core.Core) {
		had := c.Status()[0].Last
		done := c.Discard(id)
		if had > 0 && c.Status()[0].Last == 0 {
			discarded()
		}
		if done {
			l.scrub()
			groups, _ := l.db.Damage()
			var err error
			done, err = l.db.Excise(groups)
			require.NoError(l.t, err)
		}
		if done {
			c.Refill(id)
		} else {
			l.after(100*time.Millisecond, func() { l.keepRepairing(discarded) })
		}
	}))
}

func (m *machine) repaired() bool { return m.life.core.Meter.Repairs.Load() > 0 && m.whole() }

func TestADamagedReplicaIsDiscardedOnlyOnceTheOthersHaveAllThatItHas(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := rotting(t, seed)
			victim, laggard := w.machines[seed%3], w.machines[(seed+1+seed/3%2)%3]
			for range 3 {
				w.load(10*time.Second, 100)
			}
			loadEnds := w.now.Add(10 * time.Second)
			victim.rot()
			require.True(t, w.run(5*time.Second, func() bool { return victim.status().Leader > core.Nobody && victim.status().Leader != victim.number }))
			if victim.status().Leader != laggard.number {
				laggard.frozen = w.now.Add(700 * time.Millisecond) // Commits rest on the victim meanwhile.
			}
			var had uint64
			victim.life.keepRepairing(func() {
				require.True(t, w.now.Before(loadEnds), "the repair does not wait for a lull")
				for _, m := range w.machines {
					require.True(t, m == victim || m.status().Last >= had, "machine %d lacks entries of the replica that was discarded", m.number)
				}
			})
			require.True(t, w.run(time.Minute, func() bool {
				had = max(had, victim.status().Last)
				return victim.repaired()
			}))

			// The App checks every row as it starts.
			require.True(t, w.run(time.Minute, w.whole))
			w.run(15*time.Second, nil)
			w.steer(core.MoveLead, core.Nobody, victim.number)
			require.True(t, w.run(time.Minute, func() bool { return victim.status().Role == core.Leader }))
			require.True(t, w.reads(victim.number, time.Minute))
		})
	}
}

func TestADamagedReplicaWithTheLongestLogPassesItOn(t *testing.T) {
	w := rotting(t, 1)
	leader, victim, laggard := w.machines[0], w.machines[1], w.machines[2]
	victim.rot()
	w.isolate(laggard.number)
	w.put(leader.number)
	leader.crash()
	clear(w.cut)
	victim.life.keepRepairing(func() { t.Error("the group could not spare the replica") })
	require.True(t, w.reads(laggard.number, time.Minute))
	require.Equal(t, core.Leader, laggard.status().Role)
}

func TestAReplicaIsNotDiscardedWhileCommitsRestOnIt(t *testing.T) {
	// The third machine loses its leader just before it is asked how far it is, or just after it has answered.
	for _, cutAfter := range []time.Duration{0, 160 * time.Millisecond} {
		w := rotting(t, 1)
		leader, victim, laggard := w.machines[0], w.machines[1], w.machines[2]
		victim.rot()
		w.after(cutAfter, func() {
			w.cut[[2]int{leader.number, laggard.number}] = true
			w.call(leader, w.groups[0], &write{1})
		})
		w.run(100*time.Millisecond, nil)
		var had uint64
		victim.life.keepRepairing(func() { require.GreaterOrEqual(t, laggard.status().Last, had) })
		w.run(2*time.Second, func() bool {
			had = max(had, victim.status().Last)
			return false
		})
		clear(w.cut)
		require.True(t, w.run(time.Minute, victim.repaired))
	}
}

// Machine 3 is too far behind for the log, and machine 0 is damaged. With machine 2 gone, nothing is committed until machine 3 is back.
func TestADamagedReplicaKeepsNoOtherOut(t *testing.T) {
	for name, c := range map[string]struct{ restarts, damagedIsAhead bool }{
		"after a restart": {true, false}, "after a restart, if only it has the last entries": {true, true}, "after a partition": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := wide(t, 1, 4)
			w.retain = 16 << 10
			for _, m := range w.machines {
				m.restartOn(m.copyDisk())
				require.True(t, w.run(20*time.Second, w.whole))
			}
			w.steer(core.MoveLead, w.machines[0].status().Leader, 0)
			w.run(2*time.Second, nil)
			require.Equal(t, core.Leader, w.machines[0].status().Role)
			w.isolate(3)
			w.churn()
			w.machines[2].crash()
			if c.damagedIsAhead {
				w.isolate(0)
				w.call(w.machines[0], w.groups[0], &write{1})
				w.run(50*time.Millisecond, nil)
				require.Greater(t, w.machines[0].status().Last, w.machines[1].status().Last)
			}
			w.machines[0].rot()
			w.run(5*time.Second, nil)
			if c.restarts {
				w.machines[3].restartOn(w.machines[3].copyDisk())
			}
			clear(w.cut)
			require.True(t, w.reads(1, time.Minute), w.machines[3].status().Reason)
		})
	}
}
