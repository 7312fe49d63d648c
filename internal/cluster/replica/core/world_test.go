package core_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
)

// world runs machines in simulated time, from one seed.
type world struct {
	t        testing.TB
	rand     *rand.Rand
	now      time.Time
	events   []event // latest first
	machines []*machine
	founders int
	groups   []*truth
	retain   int
	// expectedError is the one that the Cores may log.
	expectedError string
	// hasty has every machine take all others for stopped, so that a second's silence sidelines one.
	hasty bool
	// threaded has Steps run apart from their Core, and late.
	threaded bool
	// errandTime, if set, is how late. Light turns are then run by the Core itself.
	errandTime time.Duration
	// resizing has an upheaval add and remove replicas too.
	resizing bool
	// keepsHistory has most of the ledgers' keys be penalty history.
	keepsHistory bool

	cut  map[[2]int]bool
	loss float64 // also the share of packets that are repeated, and of those that are very late
	// intercept, if set, sees every packet and says which ones are lost.
	intercept func(from, to int, packet []byte) bool
	// onFailure, if set, expects a Core to stop.
	onFailure func(machine int, err error)
	// onMembership, if set, is told of each membership when it is first seen.
	onMembership func(core.Membership)
	// seen counts what the run has reached, and digest sums up all that it did.
	seen   map[string]int
	digest uint64
}

type event struct {
	at time.Time
	do func()
}

func newWorld(t testing.TB, seed uint64, machines, groups int) *world {
	w := &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0),
		founders: machines, retain: 1 << 20, cut: map[[2]int]bool{}, seen: map[string]int{},
	}
	for g := range groups {
		id := core.GroupID{Index: group.Index(g)}
		w.groups = append(w.groups, &truth{world: w, id: id, history: map[uint64]uint64{}, leaders: map[uint64]int{}, memberships: map[uint32]core.Membership{}})
	}
	for number := range machines {
		w.machines = append(w.machines, &machine{world: w, number: number, disk: vfs.NewCrashableMem(), flush: 4 * time.Millisecond})
	}
	for _, m := range w.machines {
		require.NoError(t, m.claim(true).Close())
		w.after(w.upTo(2*time.Second), m.start)
	}
	t.Cleanup(func() {
		for _, m := range w.machines {
			m.crash()
		}
		*w = world{} // A sweep keeps its finished subtests, and with them this function.
	})
	return w
}

// add starts a machine with an empty disk.
func (w *world) add() *machine {
	m := &machine{world: w, number: len(w.machines), disk: vfs.NewCrashableMem(), flush: 4 * time.Millisecond}
	w.machines = append(w.machines, m)
	for _, other := range w.machines {
		if other.life != nil {
			other.life.core.Grow(len(w.machines))
		}
	}
	m.start()
	return m
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) trace(n uint64) { w.digest = (w.digest*1099511628211 ^ n) + uint64(w.now.UnixNano()) }

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(max(d, 0))
	i := sort.Search(len(w.events), func(i int) bool { return !w.events[i].at.After(at) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

// run lets time pass until done, which may be nil, and reports whether that came within limit.
func (w *world) run(limit time.Duration, done func() bool) bool {
	end := w.now.Add(limit)
	for done == nil || !done() {
		last := len(w.events) - 1
		if last < 0 || w.events[last].at.After(end) {
			w.now = end
			return false
		}
		e := w.events[last]
		w.events, w.now = w.events[:last], e.at
		e.do()
	}
	return true
}

func (w *world) transmit(from, to int, packet []byte) {
	w.trace(sum(nil, packet))
	w.seen["packets"]++
	if w.intercept != nil && w.intercept(from, to, packet) || w.cut[[2]int{from, to}] || w.rand.Float64() < w.loss {
		return
	}
	deliver := func() { w.deliver(from, to, packet) }
	if w.loss == 0 {
		w.after(time.Millisecond, deliver)
		return
	}
	w.after(w.upTo(5*time.Millisecond), deliver)
	if w.rand.Float64() < w.loss {
		w.after(w.upTo(4*time.Second), deliver)
	}
}

func (w *world) deliver(from, to int, packet []byte) {
	if l := w.machines[to].life; l != nil {
		l.Resume(core.Routine(func(c *core.Core) {
			lent := slices.Clone(packet)
			c.Receive(from, lent)
			clear(lent)
		}))
	}
}

// isolate cuts a machine off from all others.
func (w *world) isolate(machine int) {
	for other := range w.machines {
		w.cut[[2]int{machine, other}], w.cut[[2]int{other, machine}] = true, true
	}
}

func (w *world) observe(machine int, all []core.Status) {
	for _, s := range all {
		w.groups[s.ID.Index].sawMembership(s.Membership)
		if s.Role != core.Leader {
			continue
		}
		leaders := w.groups[s.ID.Index].leaders
		if other, ok := leaders[s.Term]; ok && other != machine {
			w.t.Fatalf("group %v has two leaders in term %d", s.ID, s.Term)
		}
		leaders[s.Term] = machine
	}
}

// call makes a request from a machine, and reports later whether it has been answered.
func (w *world) call(m *machine, tr *truth, request any) (answered func() bool) {
	done, longest := false, tr.longest
	if m.life != nil {
		m.life.Resume(&core.Call{Group: tr.id, Request: request, Answer: func(answer any) {
			if done || answer.(*head).Length < longest {
				w.t.Fatalf("group %v: a second answer, or one from before record %d: %+v", tr.id, longest, answer)
			}
			done = true
			w.seen["answers"]++
		}})
	}
	return func() bool { return done }
}

func (w *world) anyMachine() *machine { return w.machines[w.rand.IntN(len(w.machines))] }

// load keeps requests coming until a time.
func (w *world) load(d time.Duration, size int) {
	for at := time.Duration(0); at < d; at += w.upTo(30 * time.Millisecond) {
		w.after(at, func() {
			var request any = &write{w.rand.IntN(4) * size}
			if w.rand.IntN(4) == 0 {
				request = &read{}
			}
			w.call(w.anyMachine(), w.groups[w.rand.IntN(len(w.groups))], request)
		})
	}
}

// whole reports whether the machine is up, and knows a leader for every group.
func (m *machine) whole() bool {
	return m.life != nil && !slices.ContainsFunc(m.life.core.Status(), func(s core.Status) bool { return s.Reason != "" })
}

func (w *world) whole() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.whole() })
}

// The world is the Cores' slog.Handler, which counts what they say and allows no errors.

func (w *world) Enabled(context.Context, slog.Level) bool { return true }
func (w *world) WithAttrs([]slog.Attr) slog.Handler       { return w }
func (w *world) WithGroup(string) slog.Handler            { return w }

func (w *world) Handle(_ context.Context, r slog.Record) error {
	if r.Level >= slog.LevelError && r.Message != w.expectedError {
		w.t.Fatal(r.Message)
	}
	w.seen[r.Message]++
	return nil
}
