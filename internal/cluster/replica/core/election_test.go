package core_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Times in these tests are simulated, so they hold on any computer.

func running(t *testing.T, seed uint64, groups int) *world {
	w := newWorld(t, seed, 3, groups)
	require.True(t, w.run(10*time.Second, w.whole))
	w.run(time.Second, nil)
	return w
}

func TestLeadersStartSpreadOut(t *testing.T) {
	for seed := range uint64(10) {
		for _, s := range running(t, seed, 6).machines[0].life.core.Status() {
			require.Equal(t, int(s.ID.Index)%3, s.Leader, "seed %d", seed)
		}
	}
}

func TestFailoverTime(t *testing.T) {
	var longest, total time.Duration
	const runs = 40
	for seed := range uint64(runs) {
		w := running(t, seed, 1)
		w.run(w.upTo(time.Second), nil)
		w.machines[0].crash()
		began := w.now
		require.True(t, w.run(5*time.Second, w.call(w.machines[1], w.groups[0], &write{1})))
		longest, total = max(longest, w.now.Sub(began)), total+w.now.Sub(began)
	}
	t.Log("mean", total/runs, "longest", longest)
	require.Less(t, longest, 1500*time.Millisecond)
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	w := running(t, 1, 3)
	for _, m := range w.machines {
		m.flush = 80 * time.Millisecond
	}
	w.load(20*time.Second, 100)
	w.run(21*time.Second, nil)
	require.Equal(t, 3, w.seen["leaderships"])
	require.Greater(t, w.seen["answers"], 1000)
}

func TestLeaderDoesNotWaitForItsOwnDisk(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[0].flush = time.Hour
	require.True(t, w.run(20*time.Millisecond, w.call(w.machines[0], w.groups[0], &write{1})))

	w.machines[1].flush = time.Hour
	require.False(t, w.run(time.Minute, w.call(w.machines[0], w.groups[0], &write{1})), "one flush is not a majority")
}

func TestReturnDeposesNoLeader(t *testing.T) {
	for _, disk := range []string{"intact", "old", "empty"} {
		w := running(t, 1, 3)
		w.retain = 0
		w.load(15*time.Second, 1500)
		m := w.machines[0]
		old := m.disk.CrashClone(vfs.CrashCloneCfg{})
		w.run(2*time.Second, nil)
		m.crash()
		w.run(8*time.Second, nil)
		m.disk = map[string]*vfs.MemFS{"intact": m.disk, "old": old, "empty": vfs.NewCrashableMem()}[disk]
		leaderships := w.seen["leaderships"]
		m.start()
		require.True(t, w.run(3*time.Second, w.whole), "a machine with an %s disk catches up under load", disk)
		w.run(10*time.Second, nil)
		require.Equal(t, leaderships, w.seen["leaderships"], disk)
		require.True(t, w.level(), disk)
	}
}

func TestFollowerBehindTheLogCopiesState(t *testing.T) {
	w := newWorld(t, 1, 3, 1)
	w.retain = 0
	require.True(t, w.run(10*time.Second, w.whole))
	w.cut[[2]int{0, 2}] = true
	w.load(8*time.Second, 1500)
	w.run(9*time.Second, nil)

	// The group now needs the replica that is behind, and that cannot wait for the third.
	w.machines[1].crash()
	clear(w.cut)
	require.True(t, w.run(5*time.Second, w.call(w.machines[2], w.groups[0], &write{1})))
	require.Equal(t, 1, w.seen["copied a group's state"])
}

func TestThawedLeaderAnswersNothing(t *testing.T) {
	w := running(t, 1, 1)
	old := w.machines[0]
	old.frozen = w.now.Add(5 * time.Second)
	w.isolate(0)
	answered := w.call(old, w.groups[0], &read{})
	require.True(t, w.run(4*time.Second, w.call(w.machines[1], w.groups[0], &write{1})))
	require.False(t, w.run(10*time.Second, answered))
	clear(w.cut)
	require.True(t, w.run(time.Second, answered))
}

func TestBusyGroupSharesRecords(t *testing.T) {
	w := running(t, 1, 1)
	leader := w.machines[0]
	leader.flush = time.Millisecond
	before := leader.life.core.Status()[0].Last
	for range 1000 {
		w.call(leader, w.groups[0], &write{1})
		w.run(100*time.Microsecond, nil)
	}
	w.run(time.Second, nil)
	require.Equal(t, 1000, w.seen["answers"])
	require.LessOrEqual(t, leader.life.core.Status()[0].Last-before, uint64(101), "one record a millisecond")
}
