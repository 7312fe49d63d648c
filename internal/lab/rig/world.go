// Package rig runs whole nodes for tests: the real shard and control state machines on one goroutine,
// with a manual clock, an in-process chain, and peer connections that a test works message by message.
// The same seed gives the same run.
//
// Nothing crosses a Wire until Run, Advance or Mine is called. Reading a node's state delivers nothing.
// Two of the node's promises are checked in every test: that no pause lasts over 2 s, and that no input
// signature leaves a node whose disk lacks a signed commitment for that transaction. So is
// that each channel's records, whenever it is saved, hold all that it has in memory, that no payment
// follows a signature on a close, and that none is taken which a revoked commitment would burn.
package rig

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

// maxRounds ends a test whose nodes never stop talking.
const maxRounds = 100_000

// World is a chain, a clock, and the nodes that share them.
type World struct {
	T     testing.TB
	Chain *simchain.Chain
	Sim   *grouptest.World
	// Burst delivers all that is waiting in a Lane as one event, instead of one message at a time.
	Burst bool
	// BeforeMessage and BeforeTurn, if set, run before each delivery, and before each Step or commit
	// that Run makes. They may cut wires and crash nodes.
	BeforeMessage func(*Packet)
	BeforeTurn    func()

	nodes  []*Node
	wires  []*Wire
	towers []*Tower
	// roomy is set while a Roomy node opens channels.
	roomy bool
	keys  int
	// checked holds the commitments whose scripts have run.
	checked map[chainhash.Hash]bool
	// leastLeft is the sum of the outputs of the dearest commitment, if that is dear, and owned the last balance of its victim.
	leastLeft map[holding]ln.Sat
	owned     map[holding]ln.Msat
	// starved is the time for which no node has had a processor.
	starved time.Duration
}

// New returns a World with no nodes. If the test fails, it logs the last messages and log lines.
func New(t testing.TB, seed uint64) *World {
	w := &World{T: t, Sim: grouptest.New(seed), checked: map[chainhash.Hash]bool{}, leastLeft: map[holding]ln.Sat{}, owned: map[holding]ln.Msat{}}
	w.Chain = simchain.New(w.Now())
	t.Cleanup(func() {
		if t.Failed() && len(w.nodes) < 10 {
			w.explain()
		}
	})
	return w
}

func (w *World) explain() {
	for _, x := range w.wires {
		sent := x.Sent[max(0, len(x.Sent)-50):]
		w.T.Logf("%s-%s: %v", x.lanes[0].from.Name, x.lanes[1].from.Name, sent)
	}
	for _, n := range w.nodes {
		if n.Log.Len() > 0 {
			w.T.Logf("%s logged:\n%s", n.Name, n.Log.Bytes()[max(0, n.Log.Len()-2000):])
		}
	}
}

// Now reads the clock.
func (w *World) Now() time.Time { return w.Sim.Now() }

// Key returns a new idempotency key.
func (w *World) Key() string {
	w.keys++
	return fmt.Sprintf("key %06d", w.keys)
}

// Run goes on until nothing is left to do at the present time.
func (w *World) Run() {
	for range maxRounds {
		for w.Sim.Turn() {
			if w.BeforeTurn != nil {
				w.BeforeTurn()
			}
		}
		moved := w.redirect()
		for _, x := range w.wires {
			for _, lane := range x.lanes {
				moved = lane.flow() || moved
			}
		}
		if !moved {
			return
		}
	}
	w.T.Fatal("the nodes never go quiet")
}

// Advance lets d pass, and runs the World whenever a node or a delayed message is due.
func (w *World) Advance(d time.Duration) {
	end := w.Now().Add(d)
	for w.Run(); w.Now().Before(end); w.Run() {
		next := end
		for _, n := range w.nodes {
			for _, g := range n.Groups {
				next = group.Sooner(next, g.Wake())
			}
		}
		for _, x := range w.wires {
			next = group.Sooner(next, group.Sooner(x.lanes[0].due(), x.lanes[1].due()))
		}
		w.Sim.Skip(max(0, next.Sub(w.Now())))
	}
}

// Starve lets time pass in which no node runs. A pause may last that much longer.
func (w *World) Starve(d time.Duration) {
	w.starved += d
	w.Sim.Skip(d)
}

// Mine adds n blocks, and runs the World after each. No time passes.
func (w *World) Mine(n int) {
	for range n {
		w.Chain.Mine(w.Now())
		for _, t := range w.towers {
			t.follow()
		}
		w.Run()
	}
}

// Heal lets every Lane flow untouched, restarts what is stopped and reconnects what is cut.
func (w *World) Heal() {
	for _, n := range w.nodes {
		n.Restart()
	}
	for _, x := range w.wires {
		for _, lane := range x.lanes {
			lane.Release()
		}
		x.Connect()
	}
	w.Run()
}

// Fund gives each node one coin of each amount, deep enough to spend.
func (w *World) Fund(nodes []*Node, amounts ...ln.Sat) {
	w.T.Helper()
	var outputs []*wire.TxOut
	for _, n := range nodes {
		for _, amount := range amounts {
			outputs = append(outputs, wire.NewTxOut(int64(amount), Ask[op.Address](n, &op.NewAddress{}).Script))
		}
	}
	if _, err := w.Chain.Fund(outputs...); err != nil {
		w.T.Fatal(err)
	}
	w.Mine(3)
}

// AtMessage runs fault once, in place of the nth delivery from now, counted from 0. The result says
// whether that has happened yet.
func (w *World) AtMessage(n int, fault func()) *bool {
	at, struck := countdown(n, fault)
	w.BeforeMessage = func(*Packet) { at() }
	return struck
}

// AtTurn is AtMessage for the Steps and commits of all groups.
func (w *World) AtTurn(n int, fault func()) (struck *bool) {
	w.BeforeTurn, struck = countdown(n, fault)
	return struck
}

func countdown(n int, fault func()) (tick func(), struck *bool) {
	struck = new(bool)
	return func() {
		n--
		if n == -1 {
			*struck = true
			fault()
		}
	}, struck
}

// Sweep runs try for 0, 1, 2 and so on, each as a subtest, until it reports that its fault came too
// late to strike. It fails if that happens before least.
func Sweep(t *testing.T, least int, try func(t *testing.T, n int) (struck bool)) {
	t.Helper()
	n := 0
	for more := true; more; n++ {
		more = false
		if !t.Run(fmt.Sprint(n), func(t *testing.T) { more = try(t, n) }) {
			return
		}
	}
	if n <= least {
		t.Errorf("only %d places for a fault, want at least %d", n-1, least)
	}
}

// Equal fails the test unless got is want.
func Equal[T any](w *World, what string, got, want T) {
	w.T.Helper()
	if !reflect.DeepEqual(got, want) {
		w.T.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

// Must fails the test unless the claim holds. The details are shown if it does not.
func (w *World) Must(holds bool, claim string, details ...any) {
	w.T.Helper()
	if !holds {
		w.T.Fatalf("expected that %s: %+v", claim, details)
	}
}
