package rig

import (
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/move/movetest"
	"harborlane.example/spliced/internal/groups/shard"
)

// routing stands in for what a hub's machines know of its slots.
type routing struct {
	slots   *slot.Map
	plan    *move.Plan
	began   time.Time
	watched *atomic.Int32
	process uint64
	// calls may yet be sent on to another group.
	calls []*grouptest.Call
}

func (n *Node) followMoves() move.Config {
	r := &n.routing
	r.slots = slot.Founding(n.Shards)
	return move.Config{
		ChunkKeys: 16, Audit: movetest.Audit(n.world.T.Errorf),
		Known: func() (all []group.Index) {
			for i := range n.Groups {
				all = append(all, group.Index(i))
			}
			return all
		},
		OnMap: func(_ group.Index, m *slot.Map) {
			if m.Version >= r.slots.Version {
				r.slots = m
			}
		},
		OnPlan: func(p *move.Plan) {
			r.plan = p
			for _, g := range p.Groups {
				for int(g.Index) >= len(n.Groups) {
					n.addShard()
				}
			}
		},
	}
}

func (n *Node) addShard() {
	again := false
	start := func(env group.Env) group.App {
		// Any restart stands for that of the whole process.
		if again || n.routing.process == 0 {
			n.routing.process, n.routing.began, n.routing.watched = n.routing.process+1, env.Now(), new(atomic.Int32)
		}
		again = true
		cfg := n.shard
		if n.Hub && n.Alone {
			cfg.Disk.Process, cfg.Disk.Began, cfg.Disk.Watched = n.routing.process, n.routing.began, n.routing.watched
		}
		return shard.Start(cfg)(env)
	}
	n.Groups = append(n.Groups, n.Mail.Add(group.Index(len(n.Groups)), start))
}

// Slots says which group owns what.
func (n *Node) Slots() *slot.Directory {
	return &slot.Directory{Map: n.routing.slots, ReadOldIDs: func(shard int) slot.OldIDs { return n.Control().Committed(string(keyspace.OldIDsKey(shard))) }}
}

// SlotsOf returns the slots of some peers.
func (n *Node) SlotsOf(peers ...*Node) (slots slot.Set) {
	for _, p := range peers {
		slots = slots.Union(slot.Only(n.Slots().OfKey(p.ID[:])))
	}
	return slots
}

// BeginMove asks a hub to move some slots to a new group, and returns the move's id. It runs nothing.
func (n *Node) BeginMove(slots slot.Set) uint64 {
	id := n.world.Sim.Rand.Uint64()
	n.Control().Call(&move.Request{ID: id, Slots: slots})
	return id
}

// BeginMerge is BeginMove for all of one shard's slots, to another shard.
func (n *Node) BeginMerge(from, to group.Index) uint64 {
	id := n.world.Sim.Rand.Uint64()
	n.Control().Call(&move.Request{ID: id, Slots: n.Slots().Slots(from), To: to})
	return id
}

// Merge moves all of one shard's slots to another.
func (n *Node) Merge(from, to group.Index) {
	n.world.T.Helper()
	Equal(n.world, "the merge", n.AwaitMove(n.BeginMerge(from, to)), move.Done)
}

// MovePhase is zero for a move that the control group has not opened.
func (n *Node) MovePhase(id uint64) move.Phase {
	if s := n.routing.plan.Find(id); s != nil {
		return s.Phase
	}
	return 0
}

// AwaitMove lets time pass until a move is over, and returns how it ended. It reconnects the hub's peers.
func (n *Node) AwaitMove(id uint64) move.Phase {
	w := n.world
	w.T.Helper()
	end := w.Now().Add(time.Minute)
	for w.Run(); ; w.Advance(25 * time.Millisecond) {
		for _, x := range w.wires {
			if x.From(n).from == n {
				x.Connect()
			}
		}
		w.Run()
		if n.MovePhase(id).Over() {
			return n.MovePhase(id)
		}
		w.Must(w.Now().Before(end), "the move ends", n.routing.plan.Moves)
	}
}

// Move moves some of a hub's slots to a new group, which it returns.
func (n *Node) Move(slots slot.Set) *grouptest.Group {
	n.world.T.Helper()
	Equal(n.world, "the move", n.AwaitMove(n.BeginMove(slots)), move.Done)
	return n.Groups[n.Slots().Owner(slots[0].First)]
}

func (n *Node) follow(call *grouptest.Call) *grouptest.Call {
	if n.Hub {
		n.routing.calls = append(n.routing.calls, call)
	}
	return call
}

// redirect repeats at the owner each call that has reached the wrong group, and reports whether there was any.
func (w *World) redirect() (repeated bool) {
	for _, n := range w.nodes {
		calls := n.routing.calls
		n.routing.calls = nil
		for _, call := range calls {
			if wrong, ok := call.Answer.(*slot.WrongGroup); ok {
				n.Groups[wrong.Map.Owner(wrong.Slot)].Repeat(call)
				repeated = true
			}
			if call.Answer == nil {
				n.follow(call)
			}
		}
	}
	return repeated
}
