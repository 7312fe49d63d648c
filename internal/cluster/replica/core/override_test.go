package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// After an override, the machine that was left out may have records, and have seen elections, that the
// others know nothing of. It alone must stop, however the two histories compare.
func TestOnlyTheOverruledMachineStops(t *testing.T) {
	for _, c := range []struct{ elections, lost, after int }{{0, 5, 8}, {0, 8, 1}, {0, 5, 0}, {1, 5, 8}, {2, 5, 8}, {2, 8, 1}} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("%+v seed %d", c, seed), func(t *testing.T) {
				w := running(t, seed+1, 1)
				tr := w.groups[0]
				put := func(machine int) { require.True(t, w.run(10*time.Second, w.call(w.machines[machine], tr, &write{1}))) }
				only := func(machine int) {
					clear(w.cut)
					w.isolate(machine)
				}
				only(1)
				for range c.elections {
					before := w.machines[0].status().Term
					w.isolate(0)
					w.run(3*time.Second, nil)
					only(1)
					put(0)
					require.Greater(t, w.machines[0].status().Term, before)
				}
				for range c.lost {
					put(0)
				}
				w.run(100*time.Millisecond, nil)

				only(0)
				w.machines[2].restartEmpty()
				require.True(t, w.machines[2].life.core.Override(tr.id))
				tr.history, tr.longest = map[uint64]uint64{}, 0
				for range c.after {
					put(1)
				}
				w.run(5*time.Second, nil)
				if seed%2 == 1 {
					w.machines[0].crash()
					w.machines[0].start()
				}

				var stopped []int
				w.onFailure = func(machine int, err error) {
					require.ErrorContains(t, err, "went on without")
					stopped = append(stopped, machine)
				}
				clear(w.cut)
				w.run(10*time.Second, nil)
				require.Equal(t, []int{0}, stopped)
				put(1)
			})
		}
	}
}

func TestEveryLaterAppIsToldOfAnOverride(t *testing.T) {
	w := running(t, 1, 1)
	tr := w.groups[0]
	w.machines[2].crash()
	w.machines[1].restartEmpty()
	require.False(t, w.reads(0, 2*time.Second))
	require.Zero(t, tr.overrides)
	require.True(t, w.machines[1].life.core.Override(tr.id))
	require.True(t, w.reads(0, 5*time.Second))
	require.EqualValues(t, 1, tr.overrides)

	tr.overrides = 0
	for _, m := range w.machines {
		m.restartOn(m.copyDisk())
	}
	require.True(t, w.reads(2, 5*time.Second))
	require.EqualValues(t, 1, tr.overrides)
	require.EqualValues(t, 1, tr.overrulings)
}

// The survivor's reports are late, however the operator times the overrides.
func TestAnOverrideWaitsForEveryDiskThatCanBeReached(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		for _, early := range []bool{false, true} {
			t.Run(fmt.Sprint(disk, " before the report ", early), func(t *testing.T) {
				w := running(t, 1, 1)
				disks := map[string]*vfs.MemFS{"old": w.machines[1].copyDisk(), "empty": vfs.NewCrashableMem()}
				for range 3 {
					w.put(0)
					w.run(time.Second, nil)
				}
				w.machines[1].restartOn(disks[disk])
				w.machines[2].restartEmpty()
				if !early {
					w.run(time.Second, nil)
				}
				w.machines[0].frozen = w.now.Add(time.Minute)
				for range 10 {
					w.run(time.Second, nil)
					for _, m := range w.machines[1:] {
						m.life.core.Override(w.groups[0].id)
					}
				}
				require.False(t, w.reads(1, 45*time.Second))
				require.True(t, w.reads(1, 20*time.Second))
			})
		}
	}
}

func TestEmptyDisksDoNotGoOnWithoutTheLastOne(t *testing.T) {
	for _, last := range []string{"returns", "is lost too"} {
		w := running(t, 1, 1)
		tr := w.groups[0]
		w.put(0)
		w.machines[0].crash()
		for _, m := range w.machines[1:] {
			m.restartEmpty()
			w.run(time.Second, nil)
			require.True(t, m.life.core.Override(tr.id))
		}
		w.run(time.Minute, nil)
		require.Contains(t, w.machines[1].status().Reason, "only machines [0] can have the group's records")
		if last == "is lost too" {
			w.machines[0].disk, tr.history, tr.longest = vfs.NewCrashableMem(), map[uint64]uint64{}, 0
		}
		w.machines[0].start()
		require.True(t, w.reads(1, 5*time.Second), last)
	}
}

func TestASurvivorThatDiesAfterItsReportNeedsAnotherOverride(t *testing.T) {
	w := running(t, 1, 1)
	tr, m := w.groups[0], w.machines[1]
	old := m.copyDisk()
	for range 3 {
		w.put(0)
		w.run(time.Second, nil)
	}
	m.restartOn(old)
	w.machines[2].restartEmpty()
	w.run(time.Second, nil)
	require.True(t, m.life.core.Override(tr.id))
	w.machines[0].crash()
	w.run(time.Minute, nil)
	require.Contains(t, m.status().Reason, "override again")

	tr.history, tr.longest = map[uint64]uint64{}, 0
	for _, m := range w.machines[1:] {
		require.True(t, m.life.core.Override(tr.id))
	}
	require.True(t, w.reads(1, 5*time.Second))
}

func TestAnOverruledMachineThatNeedsASnapshotStopsOnlyIfItHasMore(t *testing.T) {
	for _, hasMore := range []bool{true, false} {
		w := newWorld(t, 1, 3, 1)
		w.retain = 0
		require.True(t, w.run(10*time.Second, w.whole))
		tr := w.groups[0]
		if w.run(time.Second, nil); hasMore {
			w.isolate(1)
		}
		for range 3 {
			w.put(0)
		}
		w.run(2*time.Second, nil)
		w.machines[0].crash()
		clear(w.cut)
		w.machines[2].restartEmpty()
		require.True(t, w.machines[2].life.core.Override(tr.id))
		if hasMore {
			tr.history, tr.longest = map[uint64]uint64{}, 0
		}
		require.True(t, w.reads(1, 5*time.Second))
		for range 20 {
			w.put(1)
		}

		var stopped error
		w.onFailure = func(machine int, err error) {
			require.Zero(t, machine)
			stopped = err
		}
		w.machines[0].start()
		w.run(10*time.Second, nil)
		if hasMore {
			require.ErrorContains(t, stopped, "went on without")
		} else {
			require.NoError(t, stopped)
			require.True(t, w.whole() && w.level())
		}
	}
}

func TestAnOverrideThatIsNeverUsedKeepsNobodyOut(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[2].crash()
	w.sideline(2)
	w.machines[1].crash()
	w.run(4*time.Second, nil)
	require.True(t, w.machines[0].life.core.Override(w.groups[0].id))
	for range 2 {
		w.machines[1].restartOn(w.machines[1].copyDisk())
		require.True(t, w.reads(1, 5*time.Second))
	}
	require.Zero(t, w.seen["recalled a machine"])
}

func TestRestoredFoundersDoNotOverruleMachinesThatWereAddedSince(t *testing.T) {
	for added := 1; added <= 3; added++ {
		t.Run(fmt.Sprint(added, " added"), func(t *testing.T) {
			w := running(t, 1, 1)
			w.put(0)
			founders := w.machines[:3]
			for _, m := range founders {
				m.backup = m.copyDisk()
			}
			for out := range added {
				w.move(out, w.add().number)
			}
			w.put(3)
			w.run(time.Second, nil)
			for _, m := range founders {
				m.crash()
			}
			w.run(4*time.Second, nil)
			for _, m := range founders {
				m.copied = true
				m.restartOn(m.backup)
			}
			if added == 1 {
				require.False(t, w.reads(3, 10*time.Second))
				for _, m := range founders[1:] {
					require.Contains(t, m.status().Reason, "old or empty disks")
					require.True(t, m.life.core.Override(w.groups[0].id))
				}
			}
			w.run(5*time.Second, nil)
			w.put(3) // The world checks that it follows every confirmed record.
			w.recover()
		})
	}
}

// The control group ends its tokens, which may have been revoked in the lost records, when this count changes.
func TestAnOverrideIsCountedAsTheOperators(t *testing.T) {
	w := running(t, 1, 1)
	tr := w.groups[0]
	w.machines[2].crash()
	w.machines[1].restartEmpty()
	require.False(t, w.reads(0, 2*time.Second))
	require.True(t, w.machines[1].life.core.Override(tr.id))
	require.True(t, w.reads(0, 5*time.Second))
	require.EqualValues(t, 1, tr.overrides)
	require.EqualValues(t, 1, tr.overrulings, "a group is told that it went on at the operator's word")
}

// Each group is overridden once on each of two machines. The replicas of the first decide at once, and those of the second in turn.
func TestAnOverrideOnTwoMachinesCountsOnceInAnyOrder(t *testing.T) {
	w := running(t, 1, 2)
	for _, m := range w.machines {
		m.crash()
	}
	w.machines[0].start()
	w.machines[1].start()
	w.run(2*core.SidelineAfter, nil)
	for g, gap := range []time.Duration{0, 3 * time.Second} {
		for _, m := range w.machines[:2] {
			require.True(t, m.life.core.Override(w.groups[g].id))
			w.run(gap, nil)
		}
		require.True(t, w.run(time.Minute, w.call(w.machines[0], w.groups[g], &read{})))
		require.EqualValues(t, 1, w.groups[g].overrides)
	}
}

// Machine 0 has leapt and has no entry of that era. For all that the empty disk knows, it has served in that with machine 2.
func TestAnOverrideLeapsPastAnEraThatBeganBeforeItsStart(t *testing.T) {
	w := running(t, 1, 1)
	id := w.groups[0].id
	for _, m := range w.machines {
		m.crash()
	}
	w.machines[0].start()
	w.machines[1].start()
	w.run(2*core.SidelineAfter, nil)
	require.True(t, w.machines[0].life.core.Override(id))
	require.True(t, w.machines[1].life.core.Override(id))
	require.True(t, w.run(time.Minute, func() bool { return min(w.machines[0].status().Term, w.machines[1].status().Term) >= 1<<32 }))
	w.machines[1].restartEmpty()
	w.run(2*core.SidelineAfter, nil)
	require.True(t, w.machines[1].life.core.Override(id))
	require.True(t, w.reads(1, time.Minute))
	require.EqualValues(t, 2, w.groups[0].overrides)
}
