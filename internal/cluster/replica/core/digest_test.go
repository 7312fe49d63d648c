package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

func digestOf(rows *store.Pinned) (core.Digest, bool) {
	defer rows.Close()
	return core.DigestRows(rows, 1<<20, func() bool { return true })
}

var oddKey = []byte("odd")

// outvoted is a group whose machine 2 has a row that the others lack, and knows that it differs.
func outvoted(t *testing.T) (*world, *machine) {
	w := rotting(t, 1)
	w.retain, w.expectedError = 4<<10, "this replica's rows differ from those of a majority, so it will not lead"
	for _, m := range w.machines {
		m.restartOn(m.copyDisk())
	}
	m := w.machines[2]
	rows, mark := m.life.db.Group(0)
	draft := store.NewDraft(rows)
	draft.Put(oddKey, []byte{1})
	require.NoError(t, rows.Apply(draft.Seal()))
	require.NoError(t, rows.Freeze(mark).Save())
	require.NoError(t, m.life.db.Sync())
	require.True(t, w.run(10*time.Second, w.whole))
	w.put(0)
	w.machines[0].life.Resume(core.Do(func(c *core.Core) { c.Compare(w.groups[0].id) }))
	require.True(t, w.run(5*time.Second, func() bool { return m.status().Damaged }))
	w.run(time.Second, nil)
	return w, m
}

func (m *machine) hasOddRow() bool {
	rows, _ := m.life.db.Group(0)
	return rows.Get(oddKey) != nil
}

func TestAVerdictOutlastsARestart(t *testing.T) {
	w, m := outvoted(t)
	m.restartOn(m.copyDisk())
	w.run(5*time.Second, nil)
	require.True(t, m.status().Damaged)
	require.False(t, m.life.core.Override(w.groups[0].id), "another replica leads")
	w.steer(core.MoveLead, 0, 2)
	require.False(t, w.run(5*time.Second, func() bool { return m.status().Role == core.Leader }))
}

func TestAnOutvotedReplicaKeepsItsRows(t *testing.T) {
	for name, event := range map[string]func(*world){
		"when it falls behind the log": func(w *world) {
			w.isolate(2)
			w.load(3*time.Second, 1000)
			w.run(4*time.Second, nil)
			clear(w.cut)
		},
		"when it is moved away": func(w *world) { w.move(2, w.add().number) },
	} {
		t.Run(name, func(t *testing.T) {
			w, m := outvoted(t)
			event(w)
			w.run(30*time.Second, nil)
			w.put(0)
			require.True(t, m.hasOddRow())
		})
	}
}

// An override on its machine and on one other ends the wait, so the third is needed only if its machine comes last.
func TestTheOperatorCanSideWithAnOutvotedReplica(t *testing.T) {
	for name, order := range map[string][]int{"on its machine first": {2, 0}, "on its machine last": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			w, m := outvoted(t)
			w.machines[0].restartEmpty()
			w.machines[1].restartEmpty()
			w.run(5*time.Second, nil)
			for _, i := range order {
				w.machines[i].life.Resume(core.Do(func(c *core.Core) { require.True(t, c.Override(w.groups[0].id)) }))
				w.run(3*time.Second, nil)
			}
			require.True(t, w.run(time.Minute, w.whole))
			w.put(0)
			m.restartOn(m.copyDisk())
			require.True(t, w.run(time.Minute, w.whole))
			require.False(t, m.status().Damaged)
			for _, each := range w.machines {
				require.True(t, each.hasOddRow(), "machine %d", each.number)
			}
		})
	}
}

func TestAnOverrideForAnAbsentMachineLeavesAVerdictStanding(t *testing.T) {
	for name, restarted := range map[string][]int{"both restart": {1, 2}, "the outvoted one stays up": {1}} {
		t.Run(name, func(t *testing.T) {
			w, m := outvoted(t)
			w.machines[0].kill()
			for _, i := range restarted {
				w.machines[i].restartOn(w.machines[i].copyDisk())
			}
			w.run(5*time.Second, nil)
			for _, each := range w.machines[1:] {
				each.life.Resume(core.Do(func(c *core.Core) { c.Override(w.groups[0].id) }))
			}
			require.True(t, w.run(time.Minute, func() bool { return w.machines[1].status().Role == core.Leader }))
			require.True(t, m.status().Damaged)
		})
	}
}

const holeFound = "this replica is a copy that lacks rows which another has, so it will not lead"

// holed is a group in which only machine 0 has some rows. The others are copies that lack them, and machine 0 is one too if all are.
func holed(t *testing.T, allCopied bool) *world {
	w := rotting(t, 1)
	w.expectedError = holeFound
	for _, m := range w.machines {
		m.restartOn(m.copyDisk())
	}
	for _, m := range w.machines {
		rows, mark := m.life.db.Group(0)
		draft := store.NewDraft(rows)
		if m.number == 0 {
			draft.Put([]byte("Early"), []byte{1})
			require.NoError(t, rows.Apply(draft.Seal()))
			require.NoError(t, rows.Freeze(mark).Save())
		}
		if m.number > 0 || allCopied {
			all, err := rows.Snapshot().Read(1 << 30)
			require.NoError(t, err)
			copied := rows.Replace()
			require.NoError(t, copied.Write(all))
			require.NoError(t, rows.Adopt(copied, mark)())
		}
		require.NoError(t, m.life.db.Sync())
		m.restartOn(m.copyDisk())
	}
	require.True(t, w.run(10*time.Second, w.whole))
	w.put(0)
	return w
}

func (w *world) compare() {
	for _, m := range w.machines {
		if m.life != nil {
			m.life.Resume(core.Do(func(c *core.Core) { c.Compare(w.groups[0].id) }))
		}
	}
	w.run(10*time.Second, nil)
}

func TestCopiesWithAHoleDoNotOutvoteTheReplicaThatHasTheRows(t *testing.T) {
	for _, allCopied := range []bool{false, true} {
		w := holed(t, allCopied)
		for range 2 {
			w.compare()
			for _, m := range w.machines {
				require.Equal(t, m.number > 0, m.status().Damaged, "machine %d", m.number)
			}
			require.Equal(t, core.Leader, w.machines[0].status().Role)
		}
		for _, m := range w.machines[1:] {
			m.restartEmpty()
			require.True(t, w.run(time.Minute, m.whole))
		}
		w.compare()
		require.True(t, w.whole())
		w.requireSameRows()
	}
}

func TestTheVerdictOfTheLastReleaseOnAReplicaThatHasTheRowsIsReversed(t *testing.T) {
	w := holed(t, false)
	m := w.machines[0]
	rows, _ := m.life.db.Group(0)
	require.NoError(t, rows.SetOutvoted(true)())
	m.restartOn(m.copyDisk())
	w.run(10*time.Second, nil)
	require.True(t, m.status().Damaged)
	w.compare()
	require.Equal(t, core.Leader, m.status().Role)
	require.False(t, m.status().Damaged)
	require.Equal(t, 2, w.seen[holeFound])
}
