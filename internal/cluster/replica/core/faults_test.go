package core_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

var seeds = flag.Int("seeds", 10, "how many seeded runs with faults to make")

// storm brings one fault after another, with at most one old or empty disk at a time.
type storm struct {
	*world
	badDisk *machine
	// epochs has each group's newest when that disk went bad.
	epochs []uint32
}

func (s *storm) powerCut(m *machine) {
	m.crash()
	s.after(s.upTo([]time.Duration{10 * time.Millisecond, time.Second, 4 * time.Second}[s.rand.IntN(3)]), m.start)
	s.seen["crashes"]++
}

func (s *storm) spoil(m *machine, disk *vfs.MemFS, kind string) {
	if b := s.badDisk; b != nil && b != m && (b.life == nil || slices.ContainsFunc(b.life.core.Status(), s.uncorrected)) {
		return
	}
	if disk != nil && len(s.machines) > 1 {
		s.powerCut(m)
		m.disk, s.badDisk = disk.CrashClone(vfs.CrashCloneCfg{}), m
		s.seen[kind]++
		s.epochs = nil
		for _, tr := range s.groups {
			s.epochs = append(s.epochs, tr.membership.Epoch)
		}
	}
}

func (s *storm) uncorrected(status core.Status) bool {
	return outsideRaft(status) || status.LacksHistory || status.Membership.Epoch < s.epochs[status.ID.Index]
}

func outsideRaft(s core.Status) bool { return s.Role == core.Waiting || s.Role == core.Copying }

func (s *storm) sever(from, to int, d time.Duration) {
	s.cut[[2]int{from, to}] = true
	s.after(d, func() { delete(s.cut, [2]int{from, to}) })
}

// split keeps two sets of machines apart.
func (s *storm) split(side []int, lasts time.Duration) {
	for _, a := range side {
		for b := range s.machines {
			if !slices.Contains(side, b) {
				s.sever(a, b, lasts)
				s.sever(b, a, lasts)
			}
		}
	}
}

func (s *storm) strike() {
	m, lasts := s.anyMachine(), s.upTo(4*time.Second)
	switch s.rand.IntN(12) {
	case 0:
		s.powerCut(m)
	case 1:
		for _, m := range s.machines {
			s.powerCut(m)
		}
	case 2:
		s.spoil(m, vfs.NewCrashableMem(), "wipes")
	case 3, 4:
		s.spoil(m, m.backup, "rollbacks")
	case 5:
		for _, m := range s.machines {
			m.backup = m.disk.CrashClone(vfs.CrashCloneCfg{})
		}
	case 6, 7:
		for other := range s.machines {
			s.sever(m.number, other, lasts)
			s.sever(other, m.number, lasts)
		}
	case 8:
		s.sever(m.number, s.anyMachine().number, lasts)
	case 9:
		m.frozen = s.now.Add(lasts)
	case 10:
		m.flush = []time.Duration{time.Millisecond, 40 * time.Millisecond, 400 * time.Millisecond}[s.rand.IntN(3)]
	case 11:
		s.loss = []float64{0, 0.02, 0.2}[s.rand.IntN(3)]
	}
}

// weather runs one seed. Safety is checked all along, by the ledger and the world. Afterwards the
// cluster must recover by itself.
func weather(t *testing.T, seed uint64) *world {
	return newWorld(t, seed, []int{3, 3, 3, 3, 3, 4, 1}[seed%7], 2).endure()
}

func (w *world) endure() *world {
	w.retain = []int{0, 8 << 10, 1 << 20}[w.rand.IntN(3)]
	require.True(w.t, w.run(10*time.Second, w.whole))
	(&storm{world: w}).rage()
	return w
}

// rage strikes under load, and then requires that the cluster recovers.
func (s *storm) rage() {
	const length = 30 * time.Second
	s.load(length, []int{10, 100, 1500}[s.rand.IntN(3)])
	calm := 300*time.Millisecond + s.upTo(3*time.Second)
	for at := s.upTo(calm); at < length; at += s.upTo(calm) {
		s.after(at, s.strike)
	}
	s.run(length+4*time.Second, nil)
	s.recover()
}

// recover ends the lasting faults, and requires that the cluster does the rest.
func (w *world) recover() {
	t := w.t
	w.loss = 0
	for _, m := range w.machines {
		m.flush = 40 * time.Millisecond
	}
	require.True(t, w.run(20*time.Second, w.whole), "every machine finds every leader")
	for _, tr := range w.groups {
		for _, m := range w.machines {
			require.True(t, w.run(10*time.Second, w.call(m, tr, &write{1})), "every group answers on every machine")
		}
	}
	require.True(t, w.run(20*time.Second, w.level), "every replica catches up")
}

// level reports whether all replicas have applied the same entries, and hold no others.
func (w *world) level() bool {
	applied := map[core.GroupID]uint64{}
	for _, m := range w.machines {
		for _, s := range m.life.core.Status() {
			if s.Role == core.Elsewhere {
				continue
			}
			if other, ok := applied[s.ID]; s.Applied != s.Last || ok && other != s.Applied {
				return false
			}
			applied[s.ID] = s.Applied
		}
	}
	return true
}

func TestNothingReleasedIsLost(t *testing.T) { sweep(t, weather) }

func sweep(t *testing.T, run func(t *testing.T, seed uint64) *world) {
	var mu sync.Mutex
	total := map[string]int{}
	t.Cleanup(func() { t.Log(total) })
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := run(t, seed)
			mu.Lock()
			defer mu.Unlock()
			for what, n := range w.seen {
				total[what] += n
			}
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	first, second := weather(t, 1), weather(t, 1)
	require.Equal(t, first.digest, second.digest)
	require.Equal(t, first.seen, second.seen)
	require.Positive(t, first.seen["crashes"])
}
