package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

func (w *world) sidelined(machine int) func() bool {
	return func() bool { return w.groups[0].membership.Sidelined() == machine }
}

// sideline waits until the first group has sidelined a machine that has fallen silent.
func (w *world) sideline(machine int) {
	w.t.Helper()
	require.True(w.t, w.run(core.SidelineAfter+2*time.Second, w.sidelined(machine)), "the machine is sidelined")
	w.run(100*time.Millisecond, nil)
}

func (w *world) reads(machine int, within time.Duration) bool {
	return w.run(within, w.call(w.machines[machine], w.groups[0], &read{}))
}

func TestAGroupWithOneDeadGoesOnWhenAnotherRestarts(t *testing.T) {
	for dead := range 3 {
		for next := 1; next <= 2; next++ {
			for _, disk := range []string{"intact", "from before the sideline", "from after the sideline", "empty"} {
				for _, both := range []bool{false, true} {
					t.Run(fmt.Sprintf("%d dead, %d on a disk %s, both restart %v", dead, (dead+next)%3, disk, both), func(t *testing.T) {
						w := running(t, 1, 1)
						m, other := w.machines[(dead+next)%3], w.machines[(dead+3-next)%3]
						disks := map[string]*vfs.MemFS{"from before the sideline": m.copyDisk(), "empty": vfs.NewCrashableMem()}
						w.put(0)
						w.machines[dead].crash()
						w.sideline(dead)
						disks["from after the sideline"] = m.copyDisk()
						w.put(m.number)
						disks["intact"] = m.copyDisk()
						if m.restartOn(disks[disk]); both {
							other.restartOn(other.copyDisk())
						}
						// These hosts keep no marks. Only machine 0, which led, can have told the others that all three had flushed the first record.
						knownBad := disk == "empty" || disk == "from before the sideline" && dead != 0
						if both && knownBad { // The other cannot know that no override passed it over while it was down.
							require.False(t, w.reads(m.number, time.Minute))
							require.Zero(t, w.seen["recalled a machine"])
							w.machines[dead].start()
							require.True(t, w.reads(m.number, 6*time.Second))
							require.True(t, w.run(3*time.Second, w.tidy))
							require.True(t, w.sidelined(core.Nobody)())
							require.Zero(t, w.groups[0].overrides)
							return
						}
						require.True(t, w.reads(m.number, 6*time.Second))

						other.restartEmpty() // The first has caught up, so it can vouch in its turn.
						require.True(t, w.reads(other.number, 3*time.Second))
						require.Zero(t, w.seen["recalled a machine"])
						w.machines[dead].start()
						require.True(t, w.run(3*time.Second, w.tidy))
						require.True(t, w.sidelined(core.Nobody)())
					})
				}
			}
		}
	}
}

func TestAMachineWhoseProcessHasEndedIsSidelinedSooner(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[2].crash()
	require.False(t, w.run(core.SidelineAfter/2, w.sidelined(2)))
	w.machines[0].life.core.SetStopped(2, true)
	require.True(t, w.run(500*time.Millisecond, w.sidelined(2)))
}

func TestAMachineThatOneOfTheOthersHearsIsNotSidelined(t *testing.T) {
	w := running(t, 1, 1)
	w.cut[[2]int{0, 2}], w.cut[[2]int{2, 0}] = true, true
	require.False(t, w.run(3*core.SidelineAfter, w.sidelined(2)))

	w.isolate(2)
	w.sideline(2)
	delete(w.cut, [2]int{2, 1})
	require.False(t, w.run(3*core.SidelineAfter, w.sidelined(core.Nobody)), "it hears nobody")
	delete(w.cut, [2]int{1, 2})
	require.True(t, w.run(time.Second, w.sidelined(core.Nobody)))
}

// It may be far behind. Its vote is of use all the same.
func TestAMachineThatReturnsCanStandInAtOnce(t *testing.T) {
	for lost := range 2 {
		w := newWorld(t, 1, 3, 1)
		w.retain = 0
		require.True(t, w.run(10*time.Second, w.whole))
		w.isolate(2)
		w.load(core.SidelineAfter, 1500)
		w.sideline(2)
		clear(w.cut)
		require.True(t, w.run(300*time.Millisecond, w.sidelined(core.Nobody)))
		w.run(10*time.Millisecond, nil)
		w.machines[lost].crash()
		w.put(2)
	}
}

// Machine 0 never hears that the recall was committed, and the other two go on without it. To machine 0,
// machine 1 on an old disk then looks like any restart beside a dead machine.
func TestAnOldSidelineExcusesNobody(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		w := running(t, 1, 1)
		w.steer(core.MoveLead, 0, 1)
		w.run(time.Second, nil)
		w.isolate(2)
		w.sideline(2)
		disks := map[string]*vfs.MemFS{"old": w.machines[1].copyDisk(), "empty": vfs.NewCrashableMem()}
		w.intercept = func(_, to int, _ []byte) bool { return to == 0 && w.machines[1].status().Membership.Sidelined() != 2 }
		clear(w.cut)
		require.True(t, w.run(time.Second, w.sidelined(core.Nobody)))
		w.put(1)
		require.Equal(t, 2, w.machines[0].status().Membership.Sidelined())

		w.isolate(2)
		w.run(100*time.Millisecond, nil)
		w.intercept = nil
		w.machines[1].restartOn(disks[disk])
		require.False(t, w.reads(0, time.Minute))
		require.Contains(t, w.machines[1].status().Reason, "machines [2] answer")
		require.True(t, w.machines[1].status().Blocked)
		clear(w.cut)
		require.True(t, w.reads(0, 5*time.Second))
	}
}

// The absent machine speaks again just as its sideline is proposed. If the leader took its acknowledgements,
// records would be on its disk and the leader's alone, with the third believing itself current.
func TestASidelineIsCommittedOnlyByTheOtherTwo(t *testing.T) {
	w := running(t, 1, 1)
	w.isolate(2)
	w.intercept = func(_, to int, packet []byte) bool {
		return to == 1 && w.seen["sidelined a silent machine"] > 0 && core.UnpackRaft(packet).Is(core.AppendRequest)
	}
	require.True(t, w.run(2*core.SidelineAfter, func() bool { return w.seen["sidelined a silent machine"] > 0 }))
	clear(w.cut)
	require.False(t, w.reads(0, 5*time.Second))
	require.Zero(t, w.groups[0].membership.Epoch)
	w.intercept = nil
	require.True(t, w.run(3*time.Second, func() bool { return w.groups[0].membership.Epoch == 2 }))
	w.put(2)
}

func TestASidelinedMachineCannotStandInUntilTheOperatorActs(t *testing.T) {
	for lost := range 2 {
		for _, remedy := range []string{"a new machine", "an override"} {
			w := running(t, 1, 1)
			w.isolate(2)
			w.sideline(2)
			w.put(0)
			survivor := w.machines[1-lost]
			w.machines[lost].crash()
			clear(w.cut)
			require.False(t, w.reads(2, time.Minute))
			require.Contains(t, survivor.status().Reason, "machine 2 was sidelined")
			require.True(t, survivor.status().Blocked)

			if remedy == "an override" {
				require.True(t, survivor.life.core.Override(w.groups[0].id))
			} else {
				w.machines[lost].restartEmpty()
			}
			require.True(t, w.reads(2, 3*time.Second), remedy)
			require.True(t, w.run(time.Second, w.sidelined(core.Nobody)))
			require.False(t, survivor.status().Blocked)
		}
	}
}

func TestAHungDiskBesideASidelinedMachineIsReported(t *testing.T) {
	w := running(t, 1, 1)
	leader := w.machines[0]
	w.machines[2].crash()
	w.sideline(2)
	require.False(t, leader.life.core.Override(w.groups[0].id), "it is not waiting")
	w.machines[1].flush = time.Hour
	w.machines[2].start()
	require.False(t, w.reads(0, 15*time.Second))
	require.True(t, leader.status().Blocked)

	require.True(t, leader.life.core.Override(w.groups[0].id))
	require.True(t, w.reads(0, time.Second))
	require.False(t, leader.status().Blocked)
}

func TestTwoDisksFromTheTimeOfASidelineWaitIfTheThirdKnowsBetter(t *testing.T) {
	w := running(t, 1, 1)
	w.isolate(2)
	w.sideline(2)
	first, second := w.machines[0].copyDisk(), w.machines[1].copyDisk()
	clear(w.cut)
	for range 3 {
		w.put(0)
		w.run(time.Second, nil)
	}
	w.machines[2].frozen = w.now.Add(time.Second)
	w.machines[0].restartOn(first)
	w.machines[1].restartOn(second)
	require.False(t, w.reads(0, time.Minute))
	require.Contains(t, w.machines[0].status().Reason, "old or empty disks")
}

func TestASidelinedMachineIsReplacedWhileTheOthersRestart(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[2].crash()
	w.sideline(2)
	w.add()
	w.run(time.Second, nil)
	w.steer(core.MoveReplica, 2, 3)
	require.True(t, w.run(time.Second, func() bool { return w.groups[0].membership.Moving() }))
	w.machines[1].restartEmpty()
	require.True(t, w.run(10*time.Second, w.tidy))
	require.Equal(t, core.VotersOf(0, 1, 3), w.groups[0].membership.Voters)
	require.True(t, w.sidelined(core.Nobody)())
	w.machines[0].crash()
	w.put(3)
}

// It may hold every record, so the others would vote for it, in a term that only one of them knows of.
func TestASidelinedMachineDoesNotCampaign(t *testing.T) {
	w := running(t, 1, 1)
	w.cut[[2]int{2, 0}], w.cut[[2]int{2, 1}] = true, true
	w.sideline(2)
	w.machines[0].crash()
	w.intercept = func(from, _ int, packet []byte) bool {
		require.False(t, from == 2 && core.UnpackRaft(packet).Is(core.PreVoteRequest))
		return false
	}
	clear(w.cut)
	w.run(10*time.Second, nil)
	require.Contains(t, w.machines[2].status().Reason, "machine 2 was sidelined")
}

// In these runs a leader commits its own departure, and the news is lost. The others wait for its vote, since
// the sidelined machine's does not count.
func TestAMachineThatHasLeftSaysSo(t *testing.T) {
	for _, seed := range []uint64{92, 368} {
		sidelineWeather(t, seed)
	}
}

// exile keeps a machine away for long enough to be sidelined, and meanwhile restarts the others.
func (u *upheaval) exile() {
	m, lasts := u.anyMachine(), time.Second+u.upTo(7*time.Second)
	switch u.rand.IntN(6) {
	case 0:
		m.crash()
		u.after(lasts, m.start)
	case 1:
		m.frozen = u.now.Add(lasts)
	case 2, 3:
		u.split([]int{m.number}, lasts)
	default:
		u.strike()
		return
	}
	other := u.anyMachine()
	u.backUp(other)
	u.after(u.upTo(lasts), func() { u.backUp(other) })
	u.after(u.upTo(lasts), func() {
		if u.raging {
			[]func(*machine){u.forget, u.powerCut}[u.rand.IntN(2)](other)
		}
	})
}

// betray waits for a sideline to begin or end. One machine then misses what follows, a second forgets it,
// and the two are left alone together.
func (u *upheaval) betray(membership core.Membership) {
	if membership.Sidelined() != core.Nobody {
		u.lastSidelined = membership.Sidelined()
	}
	if u.rand.IntN(2) == 0 {
		u.ambush(membership)
		return
	}
	order := u.rand.Perm(membership.Voters.Len())
	if last := slices.Index(membership.Voters.List(), u.lastSidelined); last >= 0 && u.rand.IntN(4) > 0 {
		order[slices.Index(order, last)], order[2] = order[2], last
	}
	unaware, forgetful, witness := membership.Voters.List()[order[0]], u.machines[membership.Voters.List()[order[1]]], membership.Voters.List()[order[2]]
	lasts := 200*time.Millisecond + u.upTo(3*time.Second)
	u.backUp(forgetful)
	if !u.raging {
		return
	}
	if u.split([]int{unaware}, lasts); u.rand.IntN(2) == 0 {
		u.after(0, u.machines[unaware].crash) // Not even the news that is on its way arrives.
		u.after(lasts, u.machines[unaware].start)
	}
	u.after(lasts, func() {
		if u.raging {
			u.forget(forgetful)
			u.split([]int{witness}, u.upTo(6*time.Second))
		}
	})
}

func sidelineWeather(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 3, 2)
	w.hasty = true
	return upheave(w, (*upheaval).exile, (*upheaval).betray, seed%3 == 2)
}

func TestNothingReleasedIsLostWhileMachinesAreSidelined(t *testing.T) { sweep(t, sidelineWeather) }
