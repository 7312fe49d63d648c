package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
)

// These are the tests of groups with more than three voters.

// widen grows every group to so many voters.
func (w *world) widen(voters int) *world {
	require.True(w.t, w.run(10*time.Second, w.whole))
	for _, tr := range w.groups {
		for try := 0; tr.membership.Voters.Len() < voters; try++ {
			require.Less(w.t, try, 500, "the group grows")
			m := w.machines[try%len(w.machines)]
			wish := core.Wish{Group: tr.id, Epoch: tr.membership.Epoch, Kind: core.MoveReplica, From: core.Nobody, To: m.number}
			m.life.Resume(core.Do(func(c *core.Core) { c.Steer(wish) }))
			w.run(100*time.Millisecond, nil)
		}
	}
	require.True(w.t, w.run(10*time.Second, w.tidy))
	return w
}

// wide has one group, with a voter on each machine, and hosts that keep freshness marks.
func wide(t *testing.T, seed uint64, voters int) *world {
	w := newWorld(t, seed, voters, 1)
	for _, m := range w.machines {
		m.state = vfs.NewCrashableMem()
	}
	w.widen(voters).put(0)
	w.run(time.Second, nil)
	return w
}

func forEachWidth(t *testing.T, test func(t *testing.T, voters int)) {
	for voters := core.MinReplicas + 1; voters <= core.MaxReplicas; voters++ {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) { test(t, voters) })
	}
}

// A group of three waits in each of these.
func TestOneAbsentMachineHoldsUpNoRestart(t *testing.T) {
	for name, scene := range map[string]func(*world){
		"a host restarts 3 s after another fell silent": func(w *world) {
			w.isolate(2)
			w.run(3*time.Second, nil)
			w.machines[1].restartOn(w.machines[1].copyDisk())
		},
		"it does so on an empty disk": func(w *world) {
			w.isolate(2)
			w.machines[1].restartEmpty()
		},
		"one stays dead after a power cut of all": func(w *world) {
			for _, m := range w.machines {
				m.restartOn(m.copyDisk())
			}
			w.machines[2].crash()
		},
		"a second is lost, and one that was long away returns": func(w *world) {
			w.isolate(2)
			w.run(2*core.SidelineAfter, nil)
			w.put(0)
			w.machines[1].crash()
			clear(w.cut)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachWidth(t, func(t *testing.T, voters int) {
				for seed := range uint64(10) {
					w := wide(t, seed, voters)
					scene(w)
					w.put(0)
					w.run(3*time.Second, nil)
					for _, m := range w.machines {
						require.True(t, m.life == nil || m.number == 2 || m.whole(), "seed %d, machine %d", seed, m.number)
					}
					require.Zero(t, w.groups[0].overrides)
				}
			})
		})
	}
}

func TestSixVotersRestartWithoutTwo(t *testing.T) {
	w := wide(t, 1, 6)
	for _, m := range w.machines {
		m.crash()
	}
	for _, m := range w.machines[2:] {
		m.start()
	}
	w.put(2)
	require.Zero(t, w.groups[0].overrides)
}

// spoilSome restarts the first machines on disks that lack a confirmed record.
func (w *world) spoilSome(count int, empty bool) {
	for _, m := range w.machines {
		m.backup = m.copyDisk()
	}
	w.put(0)
	w.run(100*time.Millisecond, nil) // Every disk has it by then.
	for _, m := range w.machines[:count] {
		if empty {
			m.backup = vfs.NewCrashableMem()
		}
		m.restartOn(m.backup)
	}
}

func TestSeveralBadDisksWaitUnlessTheSoundOnesAreAMajority(t *testing.T) {
	forEachWidth(t, func(t *testing.T, voters int) {
		for bad := 2; bad < voters; bad++ {
			for _, empty := range []bool{false, true} {
				w := wide(t, 1, voters)
				w.spoilSome(bad, empty)
				if 2*bad < voters {
					require.True(t, w.run(10*time.Second, w.whole), "%d bad", bad)
					w.put(0)
					require.Zero(t, w.groups[0].overrides)
					continue
				}
				require.False(t, w.reads(voters-1, time.Minute), "%d bad", bad)
				require.Contains(t, w.machines[0].status().Reason, "old or empty disks")
				for _, m := range w.machines {
					m.life.core.Override(w.groups[0].id)
					w.run(5*time.Second, nil)
				}
				require.True(t, w.run(10*time.Second, w.whole), "%d bad", bad)
				w.put(0)
				require.Positive(t, w.groups[0].overrides)
				if 2*bad == voters {
					require.Zero(t, w.groups[0].rollbacks, "half of the disks have every record")
				}
			}
		}
	})
}

func TestTwoCopiedDisksOfFourWaitForASilentMachine(t *testing.T) {
	w := wide(t, 1, 4)
	w.isolate(3)
	for _, m := range w.machines[:2] {
		m.copied = true
		m.restartOn(m.copyDisk())
	}
	require.False(t, w.reads(2, time.Minute))
	clear(w.cut)
	require.True(t, w.reads(2, 10*time.Second))
	require.Positive(t, w.groups[0].overrides)
}

func TestAWideGroupThatIsRestoredWholeGoesOnAndKnowsIt(t *testing.T) {
	forEachWidth(t, func(t *testing.T, voters int) {
		for seed := range uint64(10) {
			w := wide(t, seed, voters)
			w.spoilSome(voters, false)
			w.groups[0].longest, w.loss = 0, 0.2
			clear(w.groups[0].history)
			require.NotNil(t, w.readHead(0), "seed %d: %s", seed, w.machines[0].status().Reason)
			require.Positive(t, w.groups[0].rollbacks, "seed %d", seed)
			require.True(t, w.run(time.Minute, w.whole), "seed %d", seed)
		}
	})
}

func TestAnOverrideThatTheFenceMakesNeedlessDoubtsNothing(t *testing.T) {
	w := wide(t, 1, 4)
	w.machines[3].crash()
	w.machines[1].restartEmpty()
	w.run(300*time.Millisecond, nil)
	require.True(t, w.machines[1].life.core.Override(w.groups[0].id))
	w.put(0)
	require.Zero(t, w.groups[0].overrides)
}

func TestAGroupDoesNotGrowBesideASidelinedMachine(t *testing.T) {
	w := running(t, 1, 1)
	w.add()
	w.isolate(2)
	w.sideline(2)
	w.steer(core.MoveReplica, core.Nobody, 3)
	w.run(5*time.Second, nil)
	require.Positive(t, w.seen["moving a replica"])
	require.Equal(t, []int{0, 1, 2}, w.groups[0].membership.Members())
}

func TestTheHeirsOfAWideGroupDoNotSplitTheVote(t *testing.T) {
	forEachWidth(t, func(t *testing.T, voters int) {
		for seed := range uint64(10) {
			w := wide(t, seed, voters)
			before := w.machines[0].status()
			require.Zero(t, before.Leader)
			w.machines[0].crash()
			for _, m := range w.machines[1:] {
				m.miss(0, time.Second)
			}
			require.True(t, w.reads(1, 400*time.Millisecond), "seed %d", seed)
			require.Equal(t, before.Term+1, w.machines[1].status().Term)
		}
	})
}

func TestWideGroupsLoseNothing(t *testing.T) {
	for name, run := range map[string]func(w *world, voters int) *world{
		"in storms": func(w *world, voters int) *world { return w.widen(voters).endure() },
		"on hosts with marks": func(w *world, voters int) *world {
			for _, m := range w.machines {
				m.state = vfs.NewCrashableMem()
			}
			w.threaded = w.rand.IntN(2) == 0
			return w.widen(voters).endure()
		},
		"while replicas move": func(w *world, voters int) *world {
			return upheave(w.widen(voters), (*upheaval).strike, (*upheaval).ambush, true)
		},
		"while machines are long away": func(w *world, voters int) *world {
			w.hasty = true
			return upheave(w.widen(voters), (*upheaval).exile, (*upheaval).betray, w.rand.IntN(3) == 0)
		},
		"while processes crash again and again": func(w *world, voters int) *world {
			w.hasty = w.rand.IntN(2) == 0
			return upheave(w.onHostsThatStayUp().widen(voters), (*upheaval).stumble, (*upheaval).betray, w.rand.IntN(3) == 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sweep(t, func(t *testing.T, seed uint64) *world {
				voters := 4 + int(seed%3)
				w := newWorld(t, seed, voters, 2)
				w.resizing = seed%2 == 1
				for _, tr := range run(w, voters).groups {
					require.Zero(t, tr.overrides, "one disk is spoilt at a time")
				}
				return w
			})
		})
	}
}

func TestTheLeadersZoneInheritsLastAndTheOthersEvenly(t *testing.T) {
	membership, inherited := core.Membership{Voters: core.VotersOf(0, 1, 2, 3, 4, 5)}, map[int]int{}
	for index := range group.Index(48) {
		heirs := core.Heirs(membership, core.GroupID{Index: index}, 0, 6, []string{"a", "a", "b", "b", "c", "c"})
		require.Equal(t, 1, heirs[4])
		inherited[heirs[0]]++
	}
	require.Equal(t, map[int]int{2: 12, 3: 12, 4: 12, 5: 12}, inherited)
}

// With a bare majority running, any two candidates at once fail, and each such term doubles the wait.
func TestABareMajorityDoesNotSplitItsVoteAfterAFence(t *testing.T) {
	var split int
	const runs = 60
	for seed := range uint64(runs) {
		w := wide(t, seed, 6)
		w.intercept = func(from, to int, packet []byte) bool {
			w.after(20*time.Millisecond, func() { w.deliver(from, to, packet) })
			return true
		}
		for _, m := range w.machines[3:] {
			m.crash()
		}
		w.run(3*time.Second, nil)
		fence := w.machines[0].status().Term + 1
		w.machines[3].start()
		require.True(t, w.reads(0, time.Minute), "seed %d", seed)
		if w.machines[0].status().Term > fence+1 {
			split++
		}
	}
	require.Zero(t, split, "of %d runs", runs)
}
