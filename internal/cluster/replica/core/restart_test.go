package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

func (m *machine) restartEmpty() {
	m.crash()
	m.disk = vfs.NewCrashableMem()
	m.start()
}

func (m *machine) status() core.Status { return m.life.core.Status()[0] }

func TestRestartWaitsForBothOthersOrTheOperator(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[1].crash()
	require.True(t, w.run(time.Second, w.call(w.machines[0], w.groups[0], &write{1})))
	m := w.machines[2]
	m.restartEmpty()
	answered := w.call(m, w.groups[0], &read{})
	require.False(t, w.run(time.Minute, answered))
	require.Equal(t, core.Waiting, m.life.core.Status()[0].Role)
	require.Positive(t, w.seen["a group is waiting"])

	require.True(t, m.life.core.Override(w.groups[0].id))
	require.True(t, w.run(5*time.Second, answered))
}

// The first answer needs only two replicas, so a cut just after it can find the third still outside.
func TestLeaderCutOffAtItsFirstAnswer(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(40) {
		w := newWorld(t, seed, 3, 1)
		w.loss = 0.1
		require.True(t, w.run(3*time.Second, func() bool { return w.machines[0].life != nil }))
		require.True(t, w.run(time.Minute, w.call(w.machines[0], w.groups[0], &write{1})))
		leader := w.machines[0].status().Leader
		w.isolate(leader)
		w.loss = 0
		answered := w.call(w.machines[(leader+1)%3], w.groups[0], &write{1})
		went := w.run(15*time.Second, answered)
		outcomes[went]++
		if went {
			continue
		}
		reasons := w.machines[(leader+1)%3].status().Reason + w.machines[(leader+2)%3].status().Reason
		require.Contains(t, reasons, fmt.Sprintf("machines [%d] answer", leader), "seed %d: only the rule may hold up an election", seed)
		clear(w.cut)
		require.True(t, w.run(5*time.Second, answered), "seed %d", seed)
	}
	t.Log("went on", outcomes[true], "waited", outcomes[false])
	require.Len(t, outcomes, 2)
}

func TestUnformattedDisksStartNothing(t *testing.T) {
	w := newWorld(t, 1, 3, 1)
	for _, m := range w.machines {
		m.disk = vfs.NewCrashableMem()
	}
	w.run(time.Minute, nil)
	require.Zero(t, w.seen["leading"])
	require.Contains(t, w.machines[0].life.core.Status()[0].Reason, "empty disks")
}

func TestNoSecondVoteInATerm(t *testing.T) {
	w := running(t, 1, 1)
	var answers []*core.RaftMessage
	w.intercept = func(from, to int, packet []byte) bool {
		m := core.UnpackRaft(packet)
		if from == 2 && m.Is(core.VoteReply) {
			answers = append(answers, m)
		}
		return m != nil && (from == 2 || to == 2) // It must not learn that the term has a leader.
	}
	m := w.machines[2]
	m.restartEmpty()
	require.True(t, w.run(time.Second, func() bool { return !outsideRaft(m.status()) }))

	s := w.machines[0].status()
	w.deliver(1, 2, core.VoteRequest(s, s.Term, false))
	w.run(100*time.Millisecond, nil)
	require.Len(t, answers, 1)
	require.True(t, answers[0].Refused)
}

func TestReportsToAnEarlierLifeCountForNothing(t *testing.T) {
	w := running(t, 1, 1)
	var again []func()
	w.intercept = func(from, to int, packet []byte) bool {
		if to == 2 {
			again = append(again, func() { w.deliver(from, to, packet) })
		}
		return false
	}
	m := w.machines[2]
	m.crash()
	m.start()
	require.True(t, w.run(time.Second, m.whole))

	w.intercept = nil
	w.isolate(2)
	m.restartEmpty()
	for _, deliver := range again {
		deliver()
	}
	require.False(t, w.run(10*time.Second, func() bool { return m.status().Role != core.Waiting }))
}

// The operator lets two machines go on without the third, which has records that they lack.
func TestOverruledMachineStopsAndSaysWhy(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		w := running(t, 1, 1)
		tr := w.groups[0]
		w.isolate(1)
		for range 5 {
			require.True(t, w.run(time.Second, w.call(w.machines[0], tr, &write{1})))
		}
		w.run(100*time.Millisecond, nil) // The leader's last effects, which the override will disown.
		clear(w.cut)
		w.isolate(0)
		w.machines[2].restartEmpty()
		require.True(t, w.machines[2].life.core.Override(tr.id))
		tr.history, tr.longest = map[uint64]uint64{}, 0
		for range 8 {
			require.True(t, w.run(5*time.Second, w.call(w.machines[1], tr, &write{1})))
		}

		if restarted {
			w.machines[0].crash()
			w.machines[0].start()
		}
		var stopped error
		w.onFailure = func(machine int, err error) {
			require.Zero(t, machine)
			stopped = err
		}
		clear(w.cut)
		require.True(t, w.run(5*time.Second, func() bool { return stopped != nil }))
		require.ErrorContains(t, stopped, "went on without")
	}
}
