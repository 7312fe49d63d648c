package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// steer makes a wish for the first group through the machine that is to gain by it.
func (w *world) steer(kind core.WishKind, from, to int) {
	wish := core.Wish{Group: w.groups[0].id, Epoch: w.groups[0].membership.Epoch, Kind: kind, From: from, To: to}
	w.machines[to].life.Resume(core.Do(func(c *core.Core) { c.Steer(wish) }))
}

func (w *world) move(from, to int) {
	w.t.Helper()
	w.run(time.Second, nil)
	w.steer(core.MoveReplica, from, to)
	require.True(w.t, w.run(10*time.Second, func() bool { return !w.groups[0].membership.Has(from) }), "the replica moves")
	w.run(time.Second, nil)
}

func (w *world) put(machine int) {
	w.t.Helper()
	require.True(w.t, w.run(5*time.Second, w.call(w.machines[machine], w.groups[0], &write{1})), "the group answers")
}

func (m *machine) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *machine) restartOn(disk *vfs.MemFS) {
	m.crash()
	m.disk = disk
	m.start()
}

func TestAFollowersReplicaMovesWithoutABreak(t *testing.T) {
	w := running(t, 1, 1)
	w.add()
	w.load(6*time.Second, 1500)
	w.move(2, 3)
	require.True(t, w.run(10*time.Second, w.tidy))
	require.Equal(t, core.VotersOf(0, 1, 3), w.groups[0].membership.Voters)
	require.Equal(t, 1, w.seen["leaderships"])

	w.machines[2].restartOn(w.machines[2].copyDisk())
	require.Equal(t, core.Elsewhere, w.machines[2].status().Role)
	require.Zero(t, w.machines[2].status().Last)
}

func TestAnyOneMachineCanDieAtAnyStepOfAMove(t *testing.T) {
	for _, out := range []int{0, 2} {
		for victim := range 4 {
			for step := range uint32(3) {
				for _, delay := range []time.Duration{0, 3 * time.Millisecond, 50 * time.Millisecond} {
					t.Run(fmt.Sprintf("from %d, %d dies %v after step %d", out, victim, delay, step+1), func(t *testing.T) {
						w := running(t, uint64(victim), 1)
						w.add()
						w.load(3*time.Second, 100)
						w.run(time.Second, nil)
						w.steer(core.MoveReplica, out, 3)
						require.True(t, w.run(5*time.Second, func() bool { return w.groups[0].membership.Epoch > step }))
						w.run(delay, nil)
						w.machines[victim].crash()
						w.put((victim + 1) % 4)
						w.run(5*time.Second, nil)
						w.put((victim + 2) % 4)
						require.True(t, victim == 3 || !w.groups[0].membership.Has(out), "the move ends")
					})
				}
			}
		}
	}
}

// One member misses a step, and then the four are split in two. The ledger checks every answer.
func TestASplitAtAnyStepOfAMoveLeavesOneHistory(t *testing.T) {
	for step := range uint32(3) {
		for laggard := 1; laggard <= 2; laggard++ {
			for partner := 1; partner <= 3; partner++ {
				t.Run(fmt.Sprintf("%d misses step %d, and the leader keeps %d", laggard, step+1, partner), func(t *testing.T) {
					w := running(t, 1, 1)
					w.add()
					w.run(time.Second, nil)
					reached := func(epoch uint32) func() bool { return func() bool { return w.groups[0].membership.Epoch >= epoch } }
					w.steer(core.MoveReplica, 2, 3)
					require.True(t, w.run(time.Second, reached(step)))
					w.run(10*time.Millisecond, nil)
					w.isolate(laggard)
					w.intercept = func(from, to int, _ []byte) bool { // The news of the commit does not get out.
						return from == 0 && to != partner && w.machines[0].status().Membership.Epoch > step
					}
					require.True(t, w.run(time.Second, reached(step+1)))
					w.intercept = nil
					clear(w.cut)
					(&storm{world: w}).split([]int{0, partner}, 4*time.Second)
					w.load(5*time.Second, 10)
					w.run(5*time.Second, nil)
					require.True(t, w.run(5*time.Second, w.tidy))
					w.put(laggard)
				})
			}
		}
	}
}

func TestOnlyOneChangeIsUnderWay(t *testing.T) {
	w := running(t, 1, 1)
	w.add()
	w.add()
	for to := 3; to <= 4; to++ {
		w.machines[0].life.core.Steer(core.Wish{Kind: core.MoveReplica, From: to - 2, To: to})
	}
	require.True(t, w.run(5*time.Second, func() bool { return w.groups[0].membership.Epoch == 3 }))
	require.Equal(t, core.VotersOf(0, 3, 2), w.groups[0].membership.Voters)
	require.Equal(t, 1, w.seen["moving a replica"])
}

// learning returns a group whose move from machine 2 has begun, with the newcomer out of reach.
func learning(t *testing.T) *world {
	w := running(t, 1, 1)
	w.isolate(w.add().number)
	w.machines[0].life.core.Steer(core.Wish{Kind: core.MoveReplica, From: 2, To: 3})
	w.run(time.Second, nil)
	require.True(t, w.groups[0].membership.Moving())
	return w
}

func TestANewcomerNeedsTheLeaderAndOneMore(t *testing.T) {
	for _, c := range []struct {
		reaches []int
		joins   bool
	}{{[]int{0}, false}, {[]int{1, 2}, false}, {[]int{0, 1}, true}} {
		w := learning(t)
		for _, machine := range c.reaches {
			delete(w.cut, [2]int{3, machine})
			delete(w.cut, [2]int{machine, 3})
		}
		if !slices.Contains(c.reaches, 0) {
			delete(w.cut, [2]int{0, 3}) // It hears of the move, but gets no report.
		}
		joined := func() bool { return w.machines[3].status().Role == core.Follower }
		require.Equal(t, c.joins, w.run(5*time.Second, joined), "it reaches %v", c.reaches)
	}
}

// For all that the restarted machine can tell, the newcomer has been made leader.
func TestARestartDuringAMoveWaitsForTheNewcomerOrACancel(t *testing.T) {
	w := learning(t)
	m := w.machines[1]
	m.restartOn(m.copyDisk())
	require.False(t, w.run(5*time.Second, m.whole))
	require.Contains(t, m.status().Reason, "machines [3] answer")
	w.steer(core.CancelMove, 2, 0)
	require.True(t, w.run(time.Second, m.whole))
}

func TestOnceADeadMachineIsReplacedARestartDoesNotWaitForIt(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[0].crash()
	w.add()
	w.put(1)
	w.move(0, 3)
	for _, m := range w.machines[1:] {
		m.restartOn(m.copyDisk())
	}
	w.put(3)
}

// Machine 2 was cut off and replaced. Machine 1 then goes back to when the two were a majority.
func TestARemovedMachineAndAnOldDiskMakeNoMajority(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		w := running(t, 1, 1)
		w.add()
		w.put(0)
		old := w.machines[1].copyDisk()
		w.isolate(2)
		w.move(2, 3)
		w.put(0)

		clear(w.cut)
		w.isolate(3)
		w.cut[[2]int{0, 2}] = true
		if w.machines[1].restartOn(old); restarted {
			w.machines[2].restartOn(w.machines[2].copyDisk())
		}
		answered := w.call(w.machines[2], w.groups[0], &read{})
		require.False(t, w.run(20*time.Second, answered))
		require.Contains(t, w.machines[1].status().Reason, "machines [3] answer")
		clear(w.cut)
		require.True(t, w.run(5*time.Second, answered))
		require.True(t, w.run(5*time.Second, w.tidy))
	}
}

func TestADiskFromBeforeEveryMoveFindsItsGroup(t *testing.T) {
	w := running(t, 1, 1)
	old := w.machines[0].copyDisk()
	for gone := 1; gone <= 2; gone++ {
		w.move(gone, w.add().number)
		w.machines[gone].crash()
		w.put(0)
	}
	w.machines[0].restartOn(old)
	require.True(t, w.run(5*time.Second, w.tidy))
	w.machines[3].crash()
	w.put(0)
}

func TestARemovedMachineIsNotListenedTo(t *testing.T) {
	w := running(t, 1, 1)
	w.move(2, w.add().number)
	s := w.machines[0].status()
	for _, to := range s.Membership.Voters.List() {
		w.deliver(2, to, core.VoteRequest(s, s.Term+1, true))
	}
	w.run(time.Second, nil)
	require.Equal(t, s.Term, w.machines[0].status().Term)
}

// Machine 2 gives up its replica, erases its copy, and is asked back while it is out of reach.
func TestAcknowledgementsFromAnEarlierReplicaPromoteNobody(t *testing.T) {
	w := running(t, 1, 1)
	w.add()
	var late []func()
	w.intercept = func(from, to int, packet []byte) bool {
		if from == 2 && core.UnpackRaft(packet) != nil {
			late = append(late, func() { w.deliver(from, to, packet) })
		}
		return false
	}
	w.run(time.Second, nil)
	w.steer(core.MoveReplica, 2, 3)
	require.True(t, w.run(2*time.Second, func() bool { return !w.groups[0].membership.Has(2) }))
	w.isolate(2)
	w.intercept = nil
	w.machines[0].life.core.Steer(core.Wish{Epoch: 3, Kind: core.MoveReplica, From: 1, To: 2})
	require.True(t, w.run(time.Second, func() bool { return w.groups[0].membership.Moving() }))
	for _, deliver := range late {
		deliver()
	}
	w.run(time.Second, nil)
	require.EqualValues(t, 4, w.groups[0].membership.Epoch, "it is still learning")
}

// The newcomer has a vote, and with the leader and the old voter has committed records. It then loses
// its disk, and hears only from a machine that knows nothing of this.
func TestANewcomerThatHasVotedWaitsForAll(t *testing.T) {
	w := running(t, 1, 1)
	newcomer := w.add()
	w.run(time.Second, nil)
	w.steer(core.MoveReplica, 2, 3)
	require.True(t, w.run(time.Second, func() bool { return w.machines[1].status().Membership.Moving() }))
	w.isolate(1)
	require.True(t, w.run(time.Second, func() bool { return !w.groups[0].membership.Moving() }))
	w.put(0)

	clear(w.cut)
	w.isolate(0)
	w.isolate(2)
	newcomer.restartEmpty()
	w.machines[1].restartOn(w.machines[1].copyDisk())
	require.False(t, w.run(20*time.Second, func() bool { return newcomer.status().Role == core.Follower }))
	clear(w.cut)
	require.True(t, w.run(5*time.Second, w.tidy))
}

func TestTwoOldDisksWaitForTheOperator(t *testing.T) {
	for _, third := range []string{"stays up", "restarts"} {
		for _, second := range []string{"old", "empty"} {
			w := running(t, 1, 1)
			disks := map[string]*vfs.MemFS{"first": w.machines[0].copyDisk(), "old": w.machines[1].copyDisk(), "empty": vfs.NewCrashableMem()}
			for range 3 {
				w.put(0)
				w.run(time.Second, nil)
			}
			w.isolate(2)
			w.put(0) // Only the two disks that are about to go back have this record.
			w.run(100*time.Millisecond, nil)
			w.machines[0].restartOn(disks["first"])
			w.machines[1].restartOn(disks[second])
			if clear(w.cut); third == "restarts" {
				w.machines[2].restartOn(w.machines[2].copyDisk())
			}
			require.False(t, w.run(time.Minute, w.call(w.machines[2], w.groups[0], &read{})))
			require.Contains(t, w.machines[0].status().Reason, "machines [0 1] started with old or empty disks")
		}
	}
}

func TestAHandoverIsQuickAndDropsNothingAtTheGate(t *testing.T) {
	w := running(t, 1, 1)
	var calls []func() bool
	for range 20 {
		calls = append(calls, w.call(w.machines[0], w.groups[0], &write{1}))
	}
	w.run(2*time.Millisecond, nil)
	require.True(t, w.run(50*time.Millisecond, func() bool { return w.machines[0].life.core.Retire(w.groups[0].id) }))
	require.False(t, slices.ContainsFunc(calls, func(answered func() bool) bool { return !answered() }))
	w.machines[0].crash()
	require.True(t, w.run(50*time.Millisecond, w.call(w.machines[1], w.groups[0], &write{1})))
	require.EqualValues(t, 21, w.groups[0].longest, "no call was carried out twice")
}

func TestALeaderWhoseHeirDiesCarriesOn(t *testing.T) {
	w := running(t, 1, 1)
	w.steer(core.MoveLead, 0, 1)
	require.True(t, w.run(time.Second, func() bool { return w.seen["handing over"] > 0 }))
	w.machines[1].crash()
	require.True(t, w.run(1200*time.Millisecond, w.call(w.machines[2], w.groups[0], &write{1})))
	require.Equal(t, 1, w.seen["leaderships"])
}

func TestTwoBusyGroupsOnOneMachineAreParted(t *testing.T) {
	w := running(t, 1, 6)
	busy, planner := []*truth{w.groups[1], w.groups[4]}, w.machines[0]
	leaders := func() []int {
		all := planner.life.core.Status()
		return []int{all[1].Leader, all[4].Leader}
	}
	require.Equal(t, []int{1, 1}, leaders())
	for range 12 {
		for _, tr := range busy {
			w.call(planner, tr, &write{2 << 20})
		}
		w.run(500*time.Millisecond, nil)
		for _, wish := range new(balance.Placement).Plan(slices.Repeat([]balance.Standing{balance.Ready}, 3), planner.life.core.Status()) {
			planner.life.Resume(core.Do(func(c *core.Core) { c.Steer(wish) }))
		}
	}
	w.run(time.Second, nil)
	require.NotEqual(t, leaders()[0], leaders()[1])
	require.Equal(t, 24, w.seen["answers"])
}

func TestIdleTrafficGrowsOnlyWithTheMachines(t *testing.T) {
	rate := func(machines int) int {
		w := newWorld(t, 1, machines, 1)
		require.True(t, w.run(10*time.Second, w.whole))
		before := w.seen["packets"]
		w.run(10*time.Second, nil)
		return (w.seen["packets"] - before) / 10
	}
	three, many := rate(3), rate(24)
	t.Log("packets a second for one group:", three, many)
	require.LessOrEqual(t, many-three, 5*21+2, "five notices a second for each further machine")
}

// Were the leader to stop as soon as its status said so, the others would still wait for the machine that has left.
func TestAMoveIsNotReportedDoneUntilAnotherMemberKnows(t *testing.T) {
	const finished = 3 // the move's third change
	w := running(t, 1, 1)
	w.add()
	w.run(time.Second, nil)
	leader, committed := w.machines[0], false
	w.intercept = func(from, _ int, packet []byte) bool {
		committed = committed || core.StampEpoch(packet) == finished
		return committed && from == 0
	}
	w.steer(core.MoveReplica, 2, 3)
	require.True(t, w.run(10*time.Second, func() bool { return committed }))
	w.run(100*time.Millisecond, nil)
	require.True(t, w.machines[1].status().Membership.Has(2))
	require.True(t, leader.status().Membership.Has(2))
	w.intercept = nil
	require.True(t, w.run(time.Second, func() bool { return !leader.status().Membership.Has(2) }))
}
