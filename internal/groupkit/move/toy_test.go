package move_test

import (
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/groupkit/move"
)

// An actor stands for a channel. It lives in one slot, numbers the notes that it sends, and checks those that it gets.
type actor uint8

const (
	actors = 12
	// conductor lives in the control group.
	conductor actor = actors
)

func (a actor) name() []byte { return append(make([]byte, 31), byte(a)) }

func (a actor) slot(d *slot.Directory) slot.Slot { return d.OfKey(a.name()) }

// call is one that the actor's shard answers at its next chat.
func (a actor) call() any { return &op.GetPayment{Hash: ln.Hash(a.name())} }

// The kinds of an actor's rows.
const (
	sentRow = iota
	gotRow
	// A stubRow is what a stub stands for, and a seenRow marks one note as delivered.
	stubRow
	seenRow
	// The stateRow counts an actor's changes, and the epochRow has the epoch of the last. The lineageRow changes
	// when the actor goes on from a state that it doubts.
	stateRow
	epochRow
	lineageRow
	// The heightRow counts the blocks that the actor has been given.
	heightRow
)

func (a actor) key(kind byte, numbers ...uint64) []byte {
	key := append(append([]byte(keyspace.Payments), a.name()...), kind)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

type (
	note struct {
		From, To        actor
		Lineage, Number uint64
	}
	// circular has notes for several actors, and bulletin one for each.
	circular struct{ Notes []note }
	bulletin struct{ Notes []note }
	stub     note
	// chat is the event that has an actor write.
	chat struct {
		from, to actor
		kind     int
	}
)

func init() {
	codec.Register(codec.Messages{715: &note{}, 716: &circular{}, 717: &bulletin{}, 718: &stub{}})
}

func (*stub) StandsForLetter() {}

func (s *stub) Walk(w *codec.Walker) {
	codec.Number(w, &s.From)
	codec.Number(w, &s.To)
	codec.Number(w, &s.Lineage)
	codec.Number(w, &s.Number)
}

func (n *note) Addressee(d *slot.Directory) (slot.Slot, bool) { return n.To.slot(d), n.To != conductor }

func (*bulletin) ToEveryOwner() {}

func (c *circular) Addressees(d *slot.Directory) (all slot.Set) {
	for _, n := range c.Notes {
		all = all.Union(slot.Only(n.To.slot(d)))
	}
	return all
}

func (c *circular) For(some slot.Set, d *slot.Directory) slot.Divisible {
	return &circular{slices.DeleteFunc(slices.Clone(c.Notes), func(n note) bool { return !some.Has(n.To.slot(d)) })}
}

// toy is a shard or a control group with nothing but actors.
type toy struct {
	hub     *hub
	env     group.Env
	box     *mail.Box
	dir     *slot.Directory
	planner *move.Planner
	calls   []*group.Call
}

func (h *hub) startControl(env group.Env) group.App {
	box := mail.Open(env)
	planner := move.OpenPlanner(h.node, env, box)
	t := h.startShard(env, box, planner.Directory()).(*toy)
	t.planner = planner
	return t
}

func (h *hub) startShard(env group.Env, box *mail.Box, dir *slot.Directory) group.App {
	t := &toy{hub: h, env: env, box: box, dir: dir}
	mail.Rederive(box, func(stubs []*stub) (bodies []any) {
		for _, s := range stubs {
			if t.get(s.From.key(stubRow)) == 0 {
				bodies = append(bodies, &circular{})
			} else {
				bodies = append(bodies, (*note)(s))
			}
		}
		return bodies
	})
	for a := range conductor + 1 {
		if t.has(a) {
			t.load(a)
		}
	}
	t.checkRows()
	return t
}

func (t *toy) has(a actor) bool { return t.home(a) == t.env.Self() }

func (t *toy) home(a actor) group.Index {
	if a == conductor {
		return group.Control
	}
	return t.dir.Owner(a.slot(t.dir))
}

func (t *toy) get(key []byte) uint64    { return number(t.env.Get(key)) }
func (t *toy) put(key []byte, n uint64) { t.env.Put(key, binary.AppendUvarint(nil, n)) }

func number(value []byte) uint64 {
	n, _ := binary.Uvarint(value)
	return n
}

func (t *toy) count(key []byte) (before uint64) {
	before = t.get(key)
	t.put(key, before+1)
	return before
}

func (t *toy) load(a actor) {
	h, self := t.hub, t.env.Self()
	if t.get(a.key(epochRow)) == 0 {
		t.confirm(a)
	} else if t.doubts(a) {
		h.doubted++
	} else if t.get(a.key(stateRow)) < h.shown[t.get(a.key(lineageRow))] {
		h.fail("a stale state was taken for current")
	}
	t.env.After(func() { h.owners[a] = self })
}

func (t *toy) epoch() uint64 { return uint64(t.env.Overrides()) + 1 }

func (t *toy) doubts(a actor) bool { return t.get(a.key(epochRow)) != t.epoch() }

// confirm ends an actor's doubt. Like a channel's, that lasts until it is next used.
func (t *toy) confirm(a actor) {
	if t.doubts(a) {
		t.put(a.key(epochRow), t.epoch())
		t.put(a.key(lineageRow), t.env.Rand().Uint64())
	}
}

// checkRows sees that the store shows no actor of another group's.
func (t *toy) checkRows() {
	for a := range conductor {
		t.env.Scan(a.key(epochRow), nil, func(_, _ []byte) bool {
			if !t.has(a) {
				t.hub.fail("a shard was shown another's row")
			}
			return false
		})
	}
}

// Release implements move.Releaser.
func (t *toy) Release() bool { return t.env.Rand().Uint64()%2 == 0 }

func (t *toy) cursor() (at blockcursor.Place) {
	if row := t.env.Get([]byte(keyspace.BlockCursor)); row != nil {
		codec.StoredIn(row, &at)
	}
	return at
}

// readBlocks gives each actor every block once.
func (t *toy) readBlocks() {
	at := t.cursor()
	if uint64(at.Height) == t.hub.height || t.env.Rand().Uint64()%2 == 0 {
		return
	}
	for a := range conductor {
		if !t.has(a) {
			continue
		}
		if read := t.get(a.key(heightRow)); read != 0 && (read < uint64(at.Height) || read > uint64(at.Height) && !t.hub.salvaged) {
			t.hub.fail("a slot missed a block, or got one twice")
		}
		t.put(a.key(heightRow), t.hub.height)
	}
	at.Height = int32(t.hub.height)
	t.env.Put([]byte(keyspace.BlockCursor), codec.Marshal(&at))
}

// change is an actor's new state, which the world gets to see.
func (t *toy) change(a actor) {
	t.confirm(a)
	h, self, state, lineage := t.hub, t.env.Self(), t.count(a.key(stateRow))+1, t.get(a.key(lineageRow))
	t.env.After(func() {
		h.shown[lineage] = state
		if h.owners[a] != self {
			h.fail("two groups served one slot")
		}
	})
}

func (t *toy) write(from, to actor) note {
	return note{from, to, t.get(from.key(lineageRow)), t.count(from.key(sentRow, uint64(to)))}
}

func (t *toy) send(to group.Index, letter any) {
	if to == t.env.Self() {
		t.read(to, letter)
	} else {
		t.box.Send(to, letter)
	}
}

func (t *toy) chat(c chat) {
	t.change(c.from)
	t.count([]byte(keyspace.WatchedTxs))
	if c.kind > 1 {
		n := t.write(c.from, c.to)
		if c.kind%2 == 0 || t.has(c.to) {
			t.send(t.home(c.to), &n)
		} else {
			t.put(c.from.key(stubRow), 1)
			t.box.SendDerived(t.home(c.to), &n, (*stub)(&n))
		}
		return
	}
	var all circular
	for to := range conductor {
		all.Notes = append(all.Notes, t.write(c.from, to))
	}
	for _, owner := range t.dir.Owners() {
		if c.kind == 0 {
			t.send(owner, all.For(t.dir.Slots(owner), t.dir))
		} else {
			t.send(owner, (*bulletin)(&all))
		}
	}
}

func (t *toy) read(_ group.Index, body any) {
	switch l := body.(type) {
	case *note:
		t.take(*l)
	case *circular:
		for _, n := range l.Notes {
			t.take(n)
		}
	case *bulletin:
		for _, n := range l.Notes {
			if t.has(n.To) && t.due(n) {
				t.take(n)
			}
		}
	}
}

// due picks out a broadcast's copy that is in order. In a merge it comes by two ways, so there may be another before or after.
func (t *toy) due(n note) bool {
	if t.hub.overridden {
		return t.get(n.seenKey()) == 0
	}
	return t.get(n.To.key(gotRow, uint64(n.From))) == n.Number
}

func (n *note) seenKey() []byte { return n.To.key(seenRow, n.Lineage, n.Number) }

func (t *toy) take(n note) {
	switch {
	case !t.has(n.To):
		t.hub.fail("a letter was given to a group that does not own its slot")
		return
	case t.count(n.seenKey()) != 0:
		t.hub.fail("a letter came twice")
	case t.count(n.To.key(gotRow, uint64(n.From))) != n.Number && !t.hub.overridden:
		t.hub.fail("a letter came out of order")
	}
	if n.Number >= 64 { // so that there are deletions to mirror
		t.env.Delete(n.To.key(seenRow, n.Lineage, n.Number-64))
	}
	t.change(n.To)
}

func (t *toy) Step(events []any) (wake time.Time) {
	t.readBlocks()
	for _, event := range events {
		if t.planner != nil && t.planner.Handle(event) {
			continue
		}
		switch e := event.(type) {
		case *group.Message:
			t.box.Receive(e, t.read)
		case *group.Call:
			if op.Misdirected(e.Request, t.dir) == nil {
				t.calls = append(t.calls, e)
			} else {
				e.Reply(&slot.WrongGroup{Map: t.dir.Map})
			}
		case chat:
			if t.has(e.from) {
				t.chat(e)
			}
			for _, call := range t.calls {
				call.Reply(call.Request)
			}
			t.calls = nil
		}
	}
	if t.planner != nil {
		wake = t.planner.Tick()
	}
	return group.Sooner(wake, t.box.Flush())
}

func (*toy) Stop() {}
