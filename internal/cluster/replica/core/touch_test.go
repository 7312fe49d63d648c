package core_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// absences keep machine 1 away while an override passes it over, and return what brings it back.
var absences = map[string]func(w *world) (end func()){
	"down": func(w *world) func() {
		w.machines[1].crash()
		return w.machines[1].start
	},
	"cut off": func(w *world) func() {
		w.isolate(1)
		return func() { clear(w.cut) }
	},
	"frozen": func(w *world) func() {
		w.isolate(1)
		thaw := w.now.Add(time.Minute)
		w.machines[1].frozen = thaw
		return func() {
			w.run(thaw.Sub(w.now)-time.Second, nil)
			clear(w.cut)
		}
	},
}

func TestAMachineThatAnOverridePassedOverVouchesForNoSideline(t *testing.T) {
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			w := running(t, 1, 1)
			w.isolate(2)
			w.sideline(2)
			comeBack := leave(w)
			w.run(3*time.Second, nil)
			delete(w.cut, [2]int{0, 2})
			delete(w.cut, [2]int{2, 0})
			require.True(t, w.machines[0].life.core.Override(w.groups[0].id))
			require.False(t, w.reads(0, core.SidelineAfter-4*time.Second), "machine 1 would still vouch")
			require.True(t, w.reads(0, 5*time.Second))
			w.put(0)

			w.machines[0].crash()
			w.machines[2].crash()
			w.run(time.Second, nil)
			comeBack()
			w.machines[0].restartEmpty()
			require.False(t, w.reads(0, time.Minute))
			w.machines[2].start()
			require.True(t, w.reads(0, 10*time.Second))
		})
	}
}

func TestAMachineThatAnOverridePassedOverVouchesForNoIntactDisk(t *testing.T) {
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			w := running(t, 1, 1)
			m := w.machines[0]
			m.memory = vfs.NewMem()
			m.restartOn(m.copyDisk())
			w.run(5*time.Second, nil)
			m.crash()
			comeBack := leave(w)
			firstDisk, firstMemory := m.disk, m.memory
			m.memory = vfs.NewMem()
			m.restartEmpty()
			w.run(core.SidelineAfter, nil)
			m.life.core.SetReach(1, core.Gone)
			require.True(t, m.life.core.Override(w.groups[0].id))
			w.run(5*time.Second, nil)
			w.put(0)

			m.crash()
			w.machines[2].crash()
			w.run(time.Second, nil)
			comeBack()
			m.memory = firstMemory
			m.restartOn(firstDisk)
			require.False(t, w.reads(0, time.Minute))
			w.machines[2].start()
			require.True(t, w.reads(0, 10*time.Second))
		})
	}
}

func TestASurvivorVouchesAgainOnceItIsBackInTouch(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[2].crash()
	w.sideline(2)
	w.isolate(1)
	w.run(time.Minute, nil)
	clear(w.cut)
	w.run(3*time.Second, nil)
	w.machines[0].restartEmpty()
	require.True(t, w.reads(0, 3*time.Second))
}

func TestTheEmptyDiskOfASidelinedMachineRaisesNoDoubt(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[2].crash()
	w.sideline(2)
	w.machines[1].crash()
	w.run(2*time.Second, nil)
	w.machines[0].frozen = w.now.Add(time.Second)
	w.machines[2].restartEmpty()
	w.machines[1].restartEmpty()
	require.True(t, w.reads(1, 10*time.Second))
	require.True(t, w.run(10*time.Second, w.tidy))
	w.put(0)
	require.Zero(t, w.groups[0].overrides)
}

func TestAnOverrideWithoutAMajorityLeavesNoTrace(t *testing.T) {
	w := running(t, 1, 1)
	for _, m := range w.machines {
		m.crash()
	}
	alone := w.machines[0]
	alone.start()
	w.run(2*core.SidelineAfter, nil)
	require.True(t, alone.life.core.Override(w.groups[0].id))
	w.run(time.Minute, nil)
	alone.crash()
	for _, m := range w.machines {
		m.start()
	}
	require.True(t, w.reads(0, 10*time.Second))
	require.Zero(t, w.groups[0].overrides)
}

func TestAnOverrideThatTheSecondMachineLacksLeavesNoTrace(t *testing.T) {
	w := running(t, 1, 1)
	for _, m := range w.machines {
		m.crash()
	}
	w.machines[0].start()
	w.machines[1].start()
	w.run(2*core.SidelineAfter, nil)
	require.True(t, w.machines[0].life.core.Override(w.groups[0].id))
	require.False(t, w.reads(0, time.Minute))
	w.machines[2].start()
	require.True(t, w.reads(0, 10*time.Second))
	require.Zero(t, w.groups[0].overrides)
}

func TestAnOverrideThatTwoEmptyDisksLackLeavesNoTrace(t *testing.T) {
	w := running(t, 1, 1)
	w.put(0)
	for _, m := range w.machines[1:] {
		m.backup = m.copyDisk()
		m.restartEmpty()
	}
	w.run(5*time.Second, nil)
	w.machines[0].restartOn(w.machines[0].copyDisk())
	w.run(5*time.Second, nil)
	require.True(t, w.machines[0].life.core.Override(w.groups[0].id))
	require.False(t, w.reads(0, time.Minute))
	for _, m := range w.machines[1:] {
		m.restartOn(m.backup)
	}
	require.True(t, w.reads(0, 10*time.Second))
	require.Zero(t, w.groups[0].overrides)
}

func TestTwoEmptyDisksWaitBesideAMachineThatAnOverridePassedOver(t *testing.T) {
	w := running(t, 1, 1)
	w.isolate(2)
	w.sideline(2)
	w.machines[1].crash()
	clear(w.cut)
	w.run(3*time.Second, nil)
	require.True(t, w.machines[0].life.core.Override(w.groups[0].id))
	require.True(t, w.reads(0, 2*core.SidelineAfter))
	w.put(0)

	w.machines[0].restartEmpty()
	w.machines[2].restartEmpty()
	w.machines[1].start()
	require.False(t, w.reads(1, time.Minute))
}

// besideADeadMachine has machine 2 dead and sidelined, and hosts that keep marks and last words. Each backup is from before the last record.
func besideADeadMachine(t *testing.T, seed uint64) *world {
	w := running(t, seed, 1)
	for _, m := range w.machines {
		m.memory = vfs.NewMem()
	}
	withMarks(t, w)
	w.put(0)
	w.machines[2].crash()
	w.sideline(2)
	for _, m := range w.machines[:2] {
		m.backup = m.copyDisk()
	}
	w.put(0)
	w.run(time.Second, nil)
	return w
}

func TestASurvivorThatRestartsQuicklyStillVouches(t *testing.T) {
	for name, spoil := range map[string]func(*machine){
		"empty": (*machine).restartEmpty,
		"old":   func(m *machine) { m.restartOn(m.backup) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				w := besideADeadMachine(t, seed)
				for _, lost := range []uint64{seed % 2, 1 - seed%2} {
					w.machines[0].crash()
					w.machines[1].crash()
					w.run(6*time.Second, nil)
					spoil(w.machines[lost])
					w.machines[1-lost].start()
					require.True(t, w.reads(int(lost), 3*time.Second), "seed %d", seed)
					w.put(0)
					w.run(time.Second, nil)
				}
				require.Zero(t, w.groups[0].overrides)
			}
		})
	}
}

func TestALastWordOutlivesNoOverride(t *testing.T) {
	for name, meanwhile := range map[string]func(*machine){
		"down":                func(*machine) {},
		"restarting, unheard": func(m *machine) { m.crash(); m.start() },
	} {
		t.Run(name, func(t *testing.T) {
			w := besideADeadMachine(t, 1)
			passedOver := w.machines[1]
			passedOver.crash()
			w.isolate(1)
			w.machines[2].start()
			for range 12 {
				w.run(time.Second, nil)
				meanwhile(passedOver)
			}
			require.True(t, w.machines[0].life.core.Override(w.groups[0].id))
			require.True(t, w.machines[2].life.core.Override(w.groups[0].id))
			require.True(t, w.reads(0, 5*time.Second))
			w.put(0)

			w.machines[2].crash()
			w.machines[0].restartEmpty()
			passedOver.crash()
			clear(w.cut)
			passedOver.start()
			require.False(t, w.reads(0, time.Minute))
			w.machines[2].start()
			require.True(t, w.reads(0, 10*time.Second))
		})
	}
}

func TestAQuickRestartVouchesOnlyOnItsOwnDiskAndHost(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"an old disk":        func(m *machine) { m.disk = m.backup },
		"that, with no mark": func(m *machine) { m.disk, m.state = m.backup, nil },
		"a copied disk":      func(m *machine) { m.copied = true },
		"a reboot":           func(m *machine) { m.memory = vfs.NewMem() },
	} {
		t.Run(name, func(t *testing.T) {
			w := besideADeadMachine(t, 1)
			w.machines[1].crash()
			w.machines[0].restartEmpty()
			change(w.machines[1])
			w.machines[1].start()
			require.False(t, w.reads(1, time.Minute))
		})
	}
}
