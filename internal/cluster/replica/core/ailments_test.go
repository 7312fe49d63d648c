package core_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

var mixes = flag.Int("mixes", 60, "seeds in TestAGroupWithOneSoundDiskServesAndRepairsTheOthers")

type ailment string

const (
	soundDisk   ailment = "sound"
	damagedDisk ailment = "damaged"
	emptyDisk   ailment = "empty"
	oldDisk     ailment = "old"
	fullDisk    ailment = "full"
	// stuffedDisk has lost its ballast's room too, so its machine stays down.
	stuffedDisk ailment = "stuffed"
)

// bearable reports whether the group can do without the disks that forget or stay away. With a majority of those, confirmed records may
// be gone. Beside one that stays away, a machine that restarts may be unable to prove that it has not forgotten (known-21).
func bearable(all []ailment) bool {
	lacking := 0
	for _, a := range all {
		if a == emptyDisk || a == oldDisk || a == stuffedDisk || a == fullDisk && slices.Contains(all, stuffedDisk) {
			lacking++
		}
	}
	return 2*lacking < len(all)
}

// drawAilments leaves one disk sound.
func (w *world) drawAilments() []ailment {
	kinds, all := []ailment{soundDisk, damagedDisk, damagedDisk, emptyDisk, oldDisk, fullDisk, stuffedDisk}, []ailment{soundDisk}
	for len(all) < len(w.machines) {
		all = append(all, kinds[w.rand.IntN(len(kinds))])
	}
	if !bearable(all) {
		return w.drawAilments()
	}
	w.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func (m *machine) suffer(a ailment) {
	away := m.upTo(10 * time.Second)
	switch a {
	case soundDisk:
	case damagedDisk:
		m.rot()
	case emptyDisk:
		m.crash()
		m.after(away, m.restartEmpty)
	case oldDisk:
		m.crash()
		m.after(away, func() { m.restartOn(m.backup) })
	case fullDisk: // It stops, and its ballast lets it start again.
		m.stop()
		m.after(away, func() {
			m.start()
			m.setUnfit(true)
		})
	case stuffedDisk:
		m.stop()
	}
}

func TestAGroupWithOneSoundDiskServesAndRepairsTheOthers(t *testing.T) {
	for seed := range uint64(*mixes) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := wide(t, seed, 3+int(seed%3))
			w.retain = 16 << 10 // so that some need rows, and not only the log
			for _, m := range w.machines {
				m.memory = vfs.NewMem()
				m.restartOn(m.copyDisk())
				require.True(t, w.run(20*time.Second, w.whole))
			}
			for _, m := range w.machines {
				m.backup = m.copyDisk()
			}
			w.load(3*time.Second, 500)
			w.run(4*time.Second, nil)

			ailments := w.drawAilments()
			w.load(w.upTo(20*time.Second), 100)
			for _, machine := range w.rand.Perm(len(w.machines)) {
				w.machines[machine].suffer(ailments[machine])
				w.run(w.upTo(time.Second)*time.Duration(w.rand.IntN(3)), nil)
			}
			// A disk that is lost during a repair is a second empty one, and has its own test.
			for i, m := range w.machines {
				if ailments[i] == damagedDisk {
					m.life.keepRepairing(func() {})
				}
			}
			w.run(10*time.Second, nil)
			report := func() (all []string) {
				for i, m := range w.machines {
					if all = append(all, string(ailments[i])); m.life != nil {
						all = append(all, fmt.Sprintf("(%v: %s)", m.status().Role, m.status().Reason))
					}
				}
				return all
			}
			require.True(t, w.reads(slices.Index(ailments, soundDisk), time.Minute), report())
			for i, m := range w.machines {
				if ailments[i] == stuffedDisk {
					m.start()
				}
			}
			require.True(t, w.run(3*time.Minute, func() bool {
				return w.whole() && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.status().Damaged })
			}), report())

			// The App checks every row as it starts.
			for _, m := range w.machines {
				m.setUnfit(false)
			}
			w.run(15*time.Second, nil)
			for _, m := range w.machines {
				w.steer(core.MoveLead, core.Nobody, m.number)
				require.True(t, w.run(time.Minute, func() bool { return m.status().Role == core.Leader }), report())
				w.put(m.number)
			}
			require.Zero(t, w.groups[0].rollbacks)
		})
	}
}

func TestALowDiskElsewhereHoldsUpNoRepair(t *testing.T) {
	w := rotting(t, 1)
	w.machines[1].setUnfit(true)
	victim := w.machines[2]
	victim.rot()
	victim.life.keepRepairing(func() {})
	require.True(t, w.run(time.Minute, victim.repaired))
}

// repairing returns a group under load, whose machine 2 has just discarded its damaged replica.
func repairing(t *testing.T, seed uint64) *world {
	w := rotting(t, seed)
	w.load(30*time.Second, 100)
	w.machines[2].rot()
	discarded := false
	w.machines[2].life.keepRepairing(func() { discarded = true })
	require.True(t, w.run(time.Minute, func() bool { return discarded }))
	return w
}

// The survivor has every confirmed record, since the damaged replica was discarded only once both others had all that it had.
func TestADiskThatIsLostDuringARepairStopsNothing(t *testing.T) {
	for seed := range uint64(6) {
		w, lost := repairing(t, seed), int(seed%2)
		w.machines[lost].restartEmpty()
		w.run(5*time.Second, nil)
		require.True(t, w.reads(1-lost, time.Minute), "seed %d: %s", seed, w.machines[lost].status().Reason)
		require.True(t, w.run(time.Minute, w.whole), "seed %d", seed)
		require.Zero(t, w.groups[0].rollbacks)
	}
}
