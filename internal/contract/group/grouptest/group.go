package grouptest

import (
	"maps"
	"slices"
	"strings"
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// Group is one App with its store, its gate and its queue of events.
type Group struct {
	// Stalled keeps the World from committing this group's Steps, like a disk that hangs.
	Stalled bool
	// Lagging tells the App that one of its replicas flushes nothing.
	Lagging bool
	// Records counts the committed Steps that wrote or fenced, each of which would cost a flush.
	Records int
	// Fences counts those that fenced, whose messages would wait for a phone's vault.
	Fences int
	// Overrides, Rollbacks and Overrulings are what the App is told. Raise them only while the group is stopped.
	Overrides, Rollbacks, Overrulings uint32
	// OnWrite, if set, is shown each write as it is committed.
	OnWrite func(key string, value []byte)

	node        *Node
	index       group.Index
	start       group.Start
	disk        map[string][]byte
	app         group.App
	env         *env
	wake        time.Time
	uncommitted []record
	calls       []*Call
}

// record is what one Step did. A nil value in writes is a deletion.
type record struct {
	writes  map[string][]byte
	fenced  bool
	effects []func()
	// ahead has the effects that do not wait for the commit.
	ahead []func()
}

func (r *record) needsFlush() bool { return r.fenced || len(r.writes) > 0 }

// Call is a request, which is repeated after each crash until it is answered.
type Call struct {
	Request any
	// Answer is nil until the answer has passed the gate.
	Answer any
}

// App returns the running App, or nil while the group is stopped.
func (g *Group) App() group.App { return g.app }

// Env returns the running App's Env.
func (g *Group) Env() group.Env { return g.env }

// Wake returns the time that the last Step asked for.
func (g *Group) Wake() time.Time { return g.wake }

// Keys lists the committed keys that begin with prefix, in order.
func (g *Group) Keys(prefix string) []string { return sortedKeys(g.disk, prefix) }

// Committed returns the committed value of a key, or nil.
func (g *Group) Committed(key string) []byte { return g.disk[key] }

// Disk is a copy of a group's committed records. The zero value is an empty one.
type Disk struct{ records map[string][]byte }

// Put overwrites one record.
func (d Disk) Put(key string, value []byte) { d.records[key] = value }

// Drop deletes the records under a prefix.
func (d Disk) Drop(prefix string) {
	maps.DeleteFunc(d.records, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
}

// Graft overwrites the records under a prefix with those that another Disk has.
func (d Disk) Graft(from Disk, prefix string) {
	for key, value := range from.records {
		if strings.HasPrefix(key, prefix) {
			d.records[key] = value
		}
	}
}

// Disk copies the committed records.
func (g *Group) Disk() Disk { return Disk{maps.Clone(g.disk)} }

// SetDisk replaces the records of a stopped group, and forgets its callers.
func (g *Group) SetDisk(d Disk) {
	g.disk, g.calls = map[string][]byte{}, nil
	maps.Copy(g.disk, d.records)
}

// Submit queues events for the next Step. A stopped group drops them.
func (g *Group) Submit(events ...any) {
	for _, event := range events {
		g.env.Post(event)
	}
}

// Call queues a request for the next Step.
func (g *Group) Call(request any) *Call {
	c := &Call{Request: request}
	g.Repeat(c)
	return c
}

// Repeat queues a request that has been answered, perhaps by another group.
func (g *Group) Repeat(c *Call) {
	c.Answer, g.calls = nil, append(g.calls, c)
	g.ask(c)
}

// Ask makes a Call, runs the World, and returns the answer, or nil if there is none yet.
func (g *Group) Ask(request any) any {
	c := g.Call(request)
	g.node.world.Run()
	return c.Answer
}

func (g *Group) ask(c *Call) {
	e, replied := g.env, false
	e.Post(&group.Call{Request: c.Request, Reply: func(answer any) {
		if replied {
			panic("grouptest: a Call was answered twice")
		}
		replied = true
		e.Fence()
		e.After(func() {
			c.Answer = overWire(answer) // at the gate, as a Host does
			g.calls = slices.DeleteFunc(g.calls, func(other *Call) bool { return other == c })
		})
	}})
}

func (g *Group) ready() bool {
	return g.app != nil && (g.env.waiting() || !g.wake.IsZero() && !g.wake.After(g.node.world.now))
}

// Step runs the App on the queued events and the given ones. Its effects wait for Commit.
func (g *Group) Step(events ...any) {
	g.wake = g.app.Step(append(g.env.take(), events...))
	r := g.env.seal()
	if r.needsFlush() || len(r.effects) > 0 {
		g.uncommitted = append(g.uncommitted, r)
	}
	for _, effect := range r.ahead {
		effect()
	}
}

// Commit makes every Step so far durable, and lets its effects go.
func (g *Group) Commit() {
	for len(g.uncommitted) > 0 {
		g.commitOne()
	}
}

func (g *Group) commitOne() {
	for _, effect := range g.flushOne() {
		effect()
	}
}

func (g *Group) flushOne() (effects []func()) {
	r := g.uncommitted[0]
	g.uncommitted = slices.Delete(g.uncommitted, 0, 1)
	for key, value := range r.writes {
		apply(g.disk, key, value)
		if g.OnWrite != nil {
			g.OnWrite(key, value)
		}
	}
	if r.needsFlush() {
		g.Records++
	}
	if r.fenced {
		g.Fences++
	}
	return r.effects
}

// Stop ends the App and drops its uncommitted Steps. The group hears nothing until Restart.
func (g *Group) Stop() {
	if g.app == nil {
		return
	}
	g.env.stop()
	g.app.Stop()
	g.app, g.uncommitted, g.wake = nil, nil, time.Time{}
}

// Restart builds a fresh App from the committed records of a stopped group, and runs its first Step.
func (g *Group) Restart() {
	g.env = newEnv(g, maps.Clone(g.disk))
	g.app = g.start(g.env)
	g.Step()
	for _, c := range g.calls {
		g.ask(c)
	}
}

// Crash is Stop and then Restart.
func (g *Group) Crash() {
	g.Stop()
	g.Restart()
}

// CrashMidFlush is a Crash in which some of the uncommitted Steps, the oldest first, turn out to be
// durable although their effects never left.
func (g *Group) CrashMidFlush() {
	for range g.node.world.Rand.IntN(len(g.uncommitted) + 1) {
		g.flushOne()
	}
	g.Crash()
}
