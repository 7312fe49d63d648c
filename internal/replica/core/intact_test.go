package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// onHostsThatStayUp makes every crash that of a process alone.
func (w *world) onHostsThatStayUp() *world {
	for _, m := range w.machines {
		m.memory = vfs.NewMem()
	}
	return w
}

func runningOnHostsThatStayUp(t *testing.T) *world {
	w := newWorld(t, 1, 3, 1).onHostsThatStayUp()
	require.True(t, w.run(10*time.Second, w.whole))
	w.put(0)
	w.run(time.Second, nil)
	return w
}

func TestAProcessThatCrashesBesideASilentMachineGoesOn(t *testing.T) {
	for silent := range 3 {
		for next := 1; next <= 2; next++ {
			t.Run(fmt.Sprint(silent, next), func(t *testing.T) {
				w := runningOnHostsThatStayUp(t)
				m := w.machines[(silent+next)%3]
				w.isolate(silent)
				w.put(m.number)
				m.restartOn(m.copyDisk())
				require.True(t, w.reads(m.number, 5*time.Second))
				w.put(m.number)
				clear(w.cut)
				w.recover()
			})
		}
	}
}

// In each scene machines 1 and 2 have confirmed a record that 0 lacks, and 1 comes back to 0 without it.
func TestALastWordVouchesForNoOldDisk(t *testing.T) {
	for name, scene := range map[string]func(w *world, m *machine) (old *vfs.MemFS){
		"from earlier in that life": func(w *world, m *machine) *vfs.MemFS {
			return m.copyDisk()
		},
		"from the end of a life that left word on another host": func(w *world, m *machine) *vfs.MemFS {
			old, host := m.copyDisk(), m.memory
			m.memory = vfs.NewMem()
			m.restartOn(m.copyDisk())
			require.True(w.t, w.run(10*time.Second, w.whole))
			m.memory = host
			return old
		},
		"from before a wipe, with a longer log": func(w *world, m *machine) *vfs.MemFS {
			w.load(3*time.Second, 1500)
			w.run(4*time.Second, nil)
			for range 40 { // Each start begins a segment.
				m.restartOn(m.copyDisk())
			}
			require.True(w.t, w.run(10*time.Second, w.whole))
			old := m.copyDisk()
			m.restartEmpty()
			require.True(w.t, w.run(10*time.Second, w.whole))
			return old
		},
	} {
		for _, starts := range []int{1, 2} {
			t.Run(fmt.Sprint(name, ", started ", starts), func(t *testing.T) {
				w := runningOnHostsThatStayUp(t)
				m := w.machines[1]
				old := scene(w, m)
				w.isolate(0)
				w.put(1)
				m.crash()
				clear(w.cut)
				w.isolate(2)
				m.disk = old
				for range starts {
					m.restartOn(m.copyDisk())
					require.False(t, w.reads(0, 20*time.Second))
				}
				require.Contains(t, m.status().Reason, "cannot tell whether its disk is current")
				clear(w.cut)
				w.recover()
			})
		}
	}
}

// desert has two machines go on alone. One then crashes, on any disk or host that it has had, and only the third is there to meet it.
func (u *upheaval) desert() {
	order, lasts := u.rand.Perm(len(u.machines)), u.upTo(3*time.Second)
	unaware, m, absent := order[0], u.machines[order[1]], order[2]
	if u.rand.IntN(4) == 0 || m.memory == nil {
		u.strike()
		return
	}
	u.backUp(m)
	back := []func(*machine){u.forget, u.powerCut}[u.rand.IntN(2)]
	if u.rand.IntN(3) == 0 {
		disk, host := m.copyDisk(), m.memory
		m.memory = vfs.NewMem()
		m.restartOn(m.copyDisk())
		back = func(m *machine) {
			u.spoil(m, disk, "returns to a host")
			m.memory = host
		}
	}
	u.after(time.Second, func() { u.split([]int{unaware}, lasts) })
	u.after(time.Second+lasts, func() {
		if u.raging {
			back(m)
			u.split([]int{absent}, u.upTo(6*time.Second))
		}
	})
}

func TestNothingReleasedIsLostWhileProcessesCrash(t *testing.T) {
	sweep(t, func(t *testing.T, seed uint64) *world {
		w := newWorld(t, seed, 3, 2).onHostsThatStayUp()
		w.hasty = seed%2 == 1
		return upheave(w, (*upheaval).desert, (*upheaval).betray, seed%3 == 2)
	})
}
