package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

// historyBytes is about ten pieces.
const historyBytes = 10 << 18

// withHistory is a group of three whose rows are mostly penalty history.
func withHistory(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 3, 1)
	w.keepsHistory, w.retain = true, 64<<10
	require.True(t, w.run(10*time.Second, w.whole))
	for range 256 {
		require.True(t, w.run(time.Second, w.call(w.machines[0], w.groups[0], &write{historyBytes / 140})))
	}
	w.run(time.Second, nil)
	return w
}

// withholdHistory loses every piece of a backfill, until intercept is cleared.
func (w *world) withholdHistory() {
	w.intercept = func(_, _ int, packet []byte) bool { return core.IsHistoryPiece(packet) }
}

func (m *machine) awaitEarlyVote() {
	m.t.Helper()
	require.True(m.t, m.run(10*time.Second, func() bool {
		s := m.status()
		return s.Role == core.Follower && s.Membership.Votes(m.number) && !s.Membership.Moving()
	}))
	require.True(m.t, m.status().LacksHistory)
}

// churn writes, overwrites and deletes far more than the log keeps.
func (w *world) churn() {
	w.load(4*time.Second, 3000)
	w.run(5*time.Second, nil)
}

// requireSameRows waits for every running member to be complete, and compares all their rows.
func (w *world) requireSameRows() {
	w.t.Helper()
	for _, tr := range w.groups {
		var digests []core.Digest
		require.True(w.t, w.run(time.Minute, func() bool {
			var ends []uint64
			for _, number := range tr.membership.Members() {
				if l := w.machines[number].life; l != nil {
					s := l.core.Status()[tr.id.Index]
					if ends = append(ends, s.Applied, s.Last); s.Reason != "" {
						return false
					}
				}
			}
			return len(slices.Compact(ends)) == 1
		}))
		for _, number := range tr.membership.Members() {
			if l := w.machines[number].life; l != nil {
				l.core.PinLog(tr.id, func(rows *store.Pinned, _ uint64) {
					digest, ok := digestOf(rows)
					require.True(w.t, ok)
					digests = append(digests, digest)
				})
			}
		}
		require.Len(w.t, slices.Compact(digests), 1)
	}
}

func TestAnEmptyReplicaVotesBeforeItHasTheHistory(t *testing.T) {
	w := withHistory(t, 1)
	m := w.machines[2]
	w.withholdHistory()
	m.restartEmpty()
	m.awaitEarlyVote()
	w.machines[0].crash()
	w.put(2)
	require.Equal(t, 1, m.status().Leader)

	m.life.core.PinLog(w.groups[0].id, func(rows *store.Pinned, _ uint64) { require.Nil(t, rows, "it punishes nobody") })
	w.machines[0].start()
	w.run(5*time.Second, nil)
	require.Equal(t, []int{2}, w.machines[0].status().Behind)
	w.steer(core.MoveLead, 1, 2)
	require.False(t, w.run(5*time.Second, func() bool { return m.status().Role == core.Leader }))

	w.intercept = nil
	w.requireSameRows()
	w.run(5*time.Second, nil)
	w.steer(core.MoveLead, 1, 2)
	require.True(t, w.run(5*time.Second, func() bool { return m.status().Role == core.Leader }))
	w.put(2)
}

// awayForLong keeps a machine down while the group writes more than its log keeps, and waits for its copy.
func (m *machine) awayForLong() {
	m.crash()
	m.churn()
	m.awaitCopy()
}

// awaitCopy starts a machine that is behind the log.
func (m *machine) awaitCopy() {
	copies, withholds := m.seen["copied a group's state"], m.intercept
	m.narrowLinks(5e5, 5e5, 5e5) // A copy that ends before the leader's next notice defers nothing.
	carry := m.intercept
	m.intercept = func(from, to int, packet []byte) bool { return withholds(from, to, packet) || carry(from, to, packet) }
	defer func() { m.intercept = withholds }()
	m.start()
	require.True(m.t, m.run(time.Minute, func() bool { return m.seen["copied a group's state"] > copies }))
}

func TestAReplicaThatWasAwayVotesBeforeItHasTheHistory(t *testing.T) {
	w := withHistory(t, 1)
	w.withholdHistory()
	w.machines[2].awayForLong()
	w.machines[2].awaitEarlyVote()
	w.machines[0].crash()
	w.put(2)

	w.intercept = nil
	w.requireSameRows()
}

func TestAReplicaThatWasAwayKeepsItsHistoryUnlessAllOthersHaveIt(t *testing.T) {
	w := withHistory(t, 1)
	w.withholdHistory()
	w.machines[1].restartEmpty()
	w.machines[1].awaitEarlyVote()
	w.machines[2].awayForLong()
	require.False(t, w.machines[2].status().LacksHistory)
}

func TestAReplicaThatFallsBehindDuringABackfillCopiesAllAtOnce(t *testing.T) {
	w := withHistory(t, 1)
	m := w.machines[2]
	w.withholdHistory()
	m.awayForLong()
	m.awaitEarlyVote()
	w.run(5*time.Second, nil) // The source keeps its log until the replica is in step.
	m.awayForLong()
	w.requireSameRows()
}

// The ledger would fail if it were started on the incomplete rows.
func TestAReplicaThatLacksHistoryPassesOnALeadThatItWins(t *testing.T) {
	w := withHistory(t, 1)
	w.withholdHistory()
	w.machines[2].restartEmpty()
	w.machines[2].awaitEarlyVote()
	w.isolate(1)
	w.put(0)
	w.machines[0].crash()
	clear(w.cut)
	require.True(t, w.reads(1, time.Minute))
	require.Equal(t, core.Leader, w.machines[1].status().Role)
}

// Machine 1 stops as soon as machine 2 votes, and may not know that the entry at which that joined is committed.
func TestHistoryComesFromAStaleReplicaIfTheCurrentOneIsLost(t *testing.T) {
	for seed := range uint64(4) {
		w := withHistory(t, seed)
		w.withholdHistory()
		w.machines[2].restartEmpty()
		w.machines[2].awaitEarlyVote()
		w.machines[1].crash()
		w.churn()
		w.machines[0].restartEmpty()
		w.machines[1].start()
		w.intercept = nil
		require.True(t, w.reads(1, time.Minute))
		w.requireSameRows()
		require.Zero(t, w.groups[0].overrides+w.groups[0].rollbacks)
	}
}

func TestABackfillGoesOnAfterRestartsAtBothEnds(t *testing.T) {
	for seed := range uint64(4) {
		w := withHistory(t, seed)
		m := w.machines[2]
		w.withholdHistory()
		m.restartEmpty()
		m.awaitEarlyVote()
		rounds := 0
		for ; m.status().LacksHistory; rounds++ {
			require.Less(t, rounds, 20)
			allowed := 2
			w.intercept = func(_, _ int, packet []byte) bool {
				if !core.IsHistoryPiece(packet) || len(packet) < 1000 {
					return false
				}
				allowed--
				return allowed < 0
			}
			w.load(time.Second, 8000)
			w.run(10*time.Second, nil)
			m.life.checkpoint()
			w.run(time.Second, nil)
			for _, each := range w.machines {
				each.restartOn(each.copyDisk())
			}
		}
		require.Greater(t, rounds, 2)
		require.Equal(t, 1, w.seen["copied a group's state"])
		w.requireSameRows()
	}
}

func TestAMoveBetweenRunningMachinesCopiesTheHistoryFirst(t *testing.T) {
	w := withHistory(t, 1)
	w.withholdHistory()
	m := w.add()
	w.move(2, m.number)
	require.False(t, m.status().LacksHistory)
	w.requireSameRows()
}

func TestAReplacedMachineKeepsItsRowsUntilTheNewcomerHasTheHistory(t *testing.T) {
	for _, midway := range []bool{false, true} {
		t.Run(fmt.Sprint("lost midway ", midway), func(t *testing.T) {
			w := withHistory(t, 1)
			old, m := w.machines[2], w.add()
			if !midway {
				old.crash()
			}
			w.intercept = func(_, _ int, packet []byte) bool {
				if core.Fetched(packet) == 2 {
					old.crash()
				}
				return core.IsHistoryPiece(packet) || core.Fetched(packet) > 6
			}
			w.run(time.Second, nil)
			w.steer(core.MoveReplica, old.number, m.number)
			m.awaitEarlyVote()
			old.start()
			w.run(30*time.Second, nil)
			require.Equal(t, core.Elsewhere, old.status().Role)
			require.Positive(t, old.status().Last)

			w.intercept = nil
			require.True(t, w.run(time.Minute, func() bool { return old.status().Last == 0 }))
			m.restartOn(m.copyDisk())
			require.False(t, m.status().LacksHistory)
		})
	}
}

func TestADamagedReplicaIsKeptWhileAnotherLacksHistory(t *testing.T) {
	w := withHistory(t, 1)
	w.withholdHistory()
	w.machines[2].restartEmpty()
	w.machines[2].awaitEarlyVote()
	w.machines[1].rot()
	w.machines[1].life.keepRepairing(func() { require.False(t, w.machines[2].status().LacksHistory) })
	w.run(30*time.Second, nil)
	w.intercept = nil
	require.True(t, w.run(time.Minute, w.machines[1].repaired))
	w.requireSameRows()
}

// Some pieces are lost, so that faults strike while a backfill is under way.
func TestNoHistoryIsLost(t *testing.T) { loseNoHistory(t, (*machine).restartEmpty) }

func TestNoHistoryIsLostWithAReplicaThatWasAway(t *testing.T) {
	loseNoHistory(t, (*machine).awayForLong)
}

func loseNoHistory(t *testing.T, needCopy func(*machine)) {
	sweep(t, func(t *testing.T, seed uint64) *world {
		w := withHistory(t, seed)
		calm := w.now.Add(30 * time.Second)
		w.intercept = func(_, _ int, packet []byte) bool {
			return core.IsHistoryPiece(packet) && w.now.Before(calm) && w.rand.IntN(4) == 0
		}
		m := w.anyMachine()
		needCopy(m)
		(&storm{world: w, badDisk: m, epochs: []uint32{0}}).rage()
		w.requireSameRows()
		require.Positive(t, w.seen["copied a group's state"])
		return w
	})
}

// Machine 0 answers with rows that machine 2 has yet to apply, and that an override then passes over.
func TestNoHistoryComesFromRecordsThatWereOverruled(t *testing.T) {
	w := withHistory(t, 1)
	m, tr := w.machines[2], w.groups[0]
	w.withholdHistory()
	m.restartEmpty()
	m.awaitEarlyVote()
	w.run(time.Second, nil)
	m.backup, w.machines[1].backup = m.copyDisk(), w.machines[1].copyDisk()
	w.intercept = func(_, to int, packet []byte) bool {
		return core.IsHistoryPiece(packet) || to == 2 && core.UnpackRaft(packet) != nil
	}
	for range 20 {
		w.put(0)
	}
	// Only the backfill passes between machine 0 and the others from now on.
	w.intercept = func(from, to int, packet []byte) bool {
		return from == 0 && !core.IsHistoryPiece(packet) || to == 0 && !core.IsHistoryRequest(packet) || from == 1 && core.IsHistoryPiece(packet)
	}
	for _, each := range w.machines[1:] {
		each.restartOn(each.backup)
	}
	w.run(20*time.Second, nil)
	w.isolate(0)
	w.run(time.Second, nil)
	tr.history, tr.longest = map[uint64]uint64{}, 0
	for _, each := range w.machines[1:] {
		each.life.Resume(core.Do(func(c *core.Core) { c.Override(tr.id) }))
	}
	require.True(t, w.reads(1, time.Minute))
	for range 40 {
		w.put(1)
	}
	clear(w.cut)
	w.run(30*time.Second, nil)
	require.True(t, m.status().LacksHistory)

	w.machines[0].crash()
	w.intercept = nil
	w.requireSameRows()
}

func TestAnOverrideGoesOnWithoutAHistoryThatIsLost(t *testing.T) {
	w := withHistory(t, 1)
	w.expectedError = "going on without a group's older penalty history; the HTLCs of its old revoked commitments cannot be punished directly"
	w.withholdHistory()
	m := w.machines[2]
	m.restartEmpty()
	m.awaitEarlyVote()
	w.churn()
	override := func(machines ...*machine) {
		for _, each := range machines {
			each.life.Resume(core.Do(func(c *core.Core) { c.Override(w.groups[0].id) }))
		}
		w.run(15*time.Second, nil)
	}
	override(m)
	require.True(t, m.status().LacksHistory, "the backfill is only slow")
	w.machines[0].crash()
	w.machines[1].restartEmpty()
	w.intercept = nil
	w.run(15*time.Second, nil)
	override(m, w.machines[1])
	require.True(t, m.status().LacksHistory, "the absent machine has it")

	w.machines[0].restartEmpty()
	w.run(15*time.Second, nil)
	require.Contains(t, m.status().Reason, "no machine has this group's older penalty history")
	require.True(t, m.status().Blocked)
	w.groups[0].lostHistory = true
	override(w.machines...)
	require.True(t, w.reads(0, time.Minute))
	w.requireSameRows()
	require.Equal(t, 1, w.seen[w.expectedError])
}
