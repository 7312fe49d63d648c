package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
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

// In each scene machine 2 falls silent, and machine 1 is left with an intact disk and no process.
func TestALastWordOutlastsWhatForgetsNothing(t *testing.T) {
	for name, scene := range map[string]func(w *world, m *machine){
		"starts that end at once": func(w *world, m *machine) {
			w.isolate(2)
			for range 20 {
				m.restartOn(m.copyDisk())
			}
		},
		"starts that end while they wait": func(w *world, m *machine) {
			w.cut[[2]int{2, 0}], w.cut[[2]int{2, 1}] = true, true
			for range 20 {
				m.restartOn(m.copyDisk())
				w.run(time.Second, nil)
			}
		},
		"crashes at each step of joining": func(w *world, m *machine) {
			w.isolate(2)
			for i := range 60 {
				m.restartOn(m.copyDisk())
				w.run(time.Duration(i)*2*time.Millisecond, nil)
			}
		},
		"a third that can be reached, and sends nothing": func(w *world, _ *machine) {
			w.cut[[2]int{2, 0}], w.cut[[2]int{2, 1}] = true, true
		},
		"a stop in good order": func(w *world, m *machine) {
			w.isolate(2)
			m.stop()
		},
		"a witness that restarted while it was sidelined": func(w *world, _ *machine) {
			w.isolate(1)
			w.sideline(1)
			w.machines[0].restartOn(w.machines[0].copyDisk())
			require.True(w.t, w.reads(0, 10*time.Second))
			clear(w.cut)
			w.recover()
			w.run(2*time.Second, nil)
			w.isolate(2)
		},
		"a witness that went on without it": func(w *world, _ *machine) {
			w.isolate(1)
			w.machines[0].restartOn(w.machines[0].copyDisk())
			require.True(w.t, w.reads(0, 5*time.Second))
			clear(w.cut)
			w.recover()
			w.run(2*time.Second, nil)
			w.isolate(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := runningOnHostsThatStayUp(t)
			m := w.machines[1]
			scene(w, m)
			m.restartOn(m.copyDisk())
			require.True(t, w.reads(0, 15*time.Second), m.status().Reason)
			w.put(1)
			clear(w.cut)
			w.recover()
		})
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

// A snapshot goes to the store and not to the log, so the log's position cannot tell the disk from the one before it.
func TestALastWordVouchesForNoDiskFromBeforeASnapshot(t *testing.T) {
	for _, goesBack := range []bool{true, false} {
		t.Run(fmt.Sprint("goes back ", goesBack), func(t *testing.T) {
			w := newWorld(t, 1, 3, 1).onHostsThatStayUp()
			w.retain = 0
			require.True(t, w.run(10*time.Second, w.whole))
			w.run(time.Second, nil)
			m := w.machines[1]
			w.isolate(1)
			for range 20 {
				w.put(0)
			}
			w.run(2*time.Second, nil)
			clear(w.cut)
			clear(w.seen)
			require.True(t, w.run(5*time.Second, func() bool { return w.seen["copied a group's state"] > 0 }))
			old := m.copyDisk()
			require.True(t, w.run(time.Second, func() bool { return !outsideRaft(m.status()) }), "it joins, and has yet to flush")
			if !goesBack {
				w.run(time.Second, nil)
				old = m.copyDisk()
			}
			w.isolate(2)
			m.restartOn(old)
			require.Equal(t, !goesBack, w.reads(0, 20*time.Second))
			if goesBack {
				require.Contains(t, m.status().Reason, "cannot tell whether its disk is current")
			}
			clear(w.cut)
			w.recover()
		})
	}
}

// Machine 0 never hears the life on another host, since it is sidelined then. Only the membership shows that there was one.
func TestALastWordDoesNotOutlastAMembership(t *testing.T) {
	w := runningOnHostsThatStayUp(t)
	m := w.machines[1]
	w.isolate(0)
	w.sideline(0)
	w.run(time.Second, nil)
	old, host := m.copyDisk(), m.memory
	m.memory = vfs.NewMem()
	m.restartOn(m.copyDisk())
	require.True(t, w.reads(1, 10*time.Second))
	clear(w.cut)
	w.cut[[2]int{0, 1}], w.cut[[2]int{1, 0}] = true, true
	w.machines[2].life.Resume(core.Do(func(c *core.Core) {
		c.Steer(core.Wish{Group: w.groups[0].id, Epoch: w.groups[0].membership.Epoch, Kind: core.MoveLead, To: 2})
	}))
	require.True(t, w.run(20*time.Second, func() bool { return w.machines[0].status().Membership.Epoch >= 2 }), "machine 0 hears of its recall")
	w.isolate(0)
	w.put(1)
	m.crash()
	clear(w.cut)
	w.isolate(2)
	m.disk, m.memory = old, host
	for range 3 {
		m.restartOn(m.copyDisk())
		require.False(t, w.reads(0, 20*time.Second))
	}
	clear(w.cut)
	w.recover()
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

// stumble is desert with a longer aftermath: the third may only be mute, and the one that is back ends again and again, on either of two hosts.
func (u *upheaval) stumble() {
	order, lasts := u.rand.Perm(len(u.machines)), u.upTo(3*time.Second)
	unaware, m, absent := order[0], u.machines[order[1]], order[2]
	if u.rand.IntN(6) == 0 || m.memory == nil {
		u.desert()
		return
	}
	u.backUp(m)
	back := []func(*machine){u.forget, u.powerCut, u.powerCut}[u.rand.IntN(3)]
	u.split([]int{unaware}, u.upTo(2*time.Second))
	if u.rand.IntN(2) == 0 {
		u.after(u.upTo(2*time.Second), func() {
			disk, host := m.copyDisk(), m.memory
			m.memory = vfs.NewMem()
			m.restartOn(m.copyDisk())
			back = func(m *machine) {
				u.spoil(m, disk, "returns to a host")
				m.memory = host
			}
		})
	}
	if u.rand.IntN(4) == 0 {
		u.after(u.upTo(2*time.Second), func() { u.powerCut(u.machines[unaware]) })
	}
	u.after(3*time.Second, func() { u.split([]int{unaware}, lasts) })
	u.after(3*time.Second+lasts, func() {
		if !u.raging {
			return
		}
		back(m)
		if u.rand.IntN(4) == 0 {
			u.sever(absent, m.number, 15*time.Second)
			u.sever(absent, unaware, 15*time.Second)
		} else {
			u.split([]int{absent}, u.upTo(6*time.Second))
		}
		for range u.rand.IntN(5) {
			u.after(u.upTo(3*time.Second), func() {
				[]func(){m.stop, m.crash}[u.rand.IntN(2)]()
				m.start()
				u.seen["starts again"]++
			})
		}
	})
}

func TestNothingReleasedIsLostWhileProcessesCrashAgainAndAgain(t *testing.T) {
	sweep(t, func(t *testing.T, seed uint64) *world {
		w := newWorld(t, seed, 3, 2).onHostsThatStayUp()
		w.hasty = seed%2 == 1
		return upheave(w, (*upheaval).stumble, (*upheaval).betray, seed%3 == 2)
	})
}
