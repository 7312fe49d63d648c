package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

const beat = 50 * time.Millisecond

// miss tells a machine, at each beat for a while, that another has no pulse.
func (m *machine) miss(other int, lasts time.Duration) {
	for at := m.upTo(beat); at < lasts; at += beat {
		m.after(at, func() {
			if m.life != nil {
				m.life.Resume(core.Do(func(c *core.Core) { c.Miss(other) }))
			}
		})
	}
}

// bereave kills machine 0, and runs for less time than Raft's own timers need.
func (w *world) bereave() {
	w.machines[0].crash()
	w.machines[1].miss(0, time.Second)
	w.machines[2].miss(0, time.Second)
	w.run(4*beat, nil)
}

func TestAMissedLeaderIsSucceededByItsFirstHeirs(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed, 6)
		before := w.machines[1].life.core.Status()
		w.bereave()
		after := w.machines[1].life.core.Status()
		for group, heir := range map[int]int{0: 1, 3: 2} {
			require.Equal(t, heir, core.Heirs(before[group].Membership, before[group].ID, 0, 3, nil)[0])
			require.Equal(t, heir, after[group].Leader, "seed %d", seed)
			require.Equal(t, before[group].Term+1, after[group].Term, "the vote was not split")
		}
		require.Equal(t, 6+2, w.seen["leaderships"])
	}
}

func TestTheSecondHeirSucceedsIfItsLogIsLongerAndPassesTheGroupOn(t *testing.T) {
	for seed := range uint64(10) {
		w := running(t, seed, 1)
		w.cut[[2]int{0, 1}] = true
		require.True(t, w.run(beat, w.call(w.machines[0], w.groups[0], &write{1})))
		before := w.machines[1].life.core.Status()[0]
		w.bereave()
		require.True(t, w.run(2*beat, w.call(w.machines[1], w.groups[0], &write{1})))
		after := w.machines[1].life.core.Status()[0]
		require.Equal(t, 1, after.Leader, "seed %d", seed)
		require.Equal(t, before.Term+2, after.Term)
		require.Equal(t, 2, w.seen["leaderships"], "the second heir did not load it")
	}
}

func TestOneFollowersAlarmElectsNobody(t *testing.T) {
	w := running(t, 1, 1)
	w.load(6*time.Second, 100)
	for _, m := range w.machines[1:] {
		m.miss(0, 2*time.Second)
		w.run(3*time.Second, nil)
	}
	require.Equal(t, 1, w.seen["leaderships"])
}

// The ledger and the world check safety all along.
func TestFalseAlarmsLoseNothing(t *testing.T) {
	sweep(t, func(t *testing.T, seed uint64) *world {
		const length = 20 * time.Second
		w := running(t, seed, 2)
		w.load(length, 100)
		s := &storm{world: w}
		for at := time.Duration(0); at < length; at += w.upTo(2 * time.Second) {
			w.after(at, s.strike)
			for _, m := range w.machines {
				accused := int(at/time.Second) % len(w.machines)
				w.after(at+w.upTo(time.Second/4), func() { m.miss(accused, w.upTo(time.Second)) })
			}
		}
		w.run(length+4*time.Second, nil)
		w.recover()
		return w
	})
}
