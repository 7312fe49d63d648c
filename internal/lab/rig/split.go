package rig

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
)

// Upgrade restarts a node with OldIDs as one that has none, and reconnects the peers that were connected.
func (n *Node) Upgrade() {
	if !n.shard.OldIDs {
		return
	}
	n.world.Run()
	wires := n.connected()
	n.shard.OldIDs = false
	n.Crash()
	reconnect(wires)
	n.world.Run()
}

func (n *Node) connected() []*Wire {
	return slices.DeleteFunc(slices.Clone(n.world.wires), func(x *Wire) bool { return x.From(n).from != n || !x.Up() })
}

// Split is one try of a scene in which a hub's slots change their owner at some turn.
type Split struct {
	// OldIDs must be given to the hub's Options.
	OldIDs bool
	// Merge gives the slots a shard of their own beforehand, and merges that into another from the turn on.
	Merge bool

	turn int
	// lateMail loses the mail between the source and the other groups from that turn until the handover.
	lateMail bool
	hub      *Node
	id       uint64
	struck   bool
	strike   func()
}

// SweepSplits plays a scene once for each of its turns, in three ways: on a new hub, on an upgraded one whose letters
// to and from the slots are still in the mail at the handover, and with a merge for the split. A scene calls Arm once, and then Finish.
func SweepSplits(t *testing.T, least int, scene func(*testing.T, *Split)) {
	t.Helper()
	for name, way := range map[string]Split{"prompt mail": {}, "late mail and old ids": {OldIDs: true, lateMail: true}, "a merge": {Merge: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Sweep(t, least, func(t *testing.T, turn int) bool {
				s := way
				s.turn = turn
				scene(t, &s)
				return s.struck
			})
		})
	}
}

// Arm copies some slots to a new group now, and has them handed over at the Split's turn from now. Peers that lose their
// connection by that come back at once.
func (s *Split) Arm(hub *Node, slots slot.Set) {
	w := hub.world
	w.T.Helper()
	hub.Upgrade()
	s.hub = hub
	if s.Merge {
		s.prepareMerge(slots)
	} else {
		s.prepare(slots)
	}
	w.AtTurn(s.turn, func() {
		s.struck = true
		s.strike()
	})
}

func (s *Split) prepareMerge(slots slot.Set) {
	hub, wires := s.hub, s.hub.connected()
	hub.BeginMove(slots)
	hub.world.Advance(time.Second)
	reconnect(wires)
	hub.world.Run()
	s.strike = func() {
		s.strike, wires = func() {}, hub.connected()
		s.id = hub.BeginMerge(hub.Slots().Owner(slots[0].First), group.Shard(s.turn%hub.Shards))
		hub.world.BeforeTurn = func() { reconnect(wires) }
	}
}

func reconnect(wires []*Wire) {
	for _, x := range wires {
		x.Connect()
	}
}

func (s *Split) prepare(slots slot.Set) {
	hub, w := s.hub, s.hub.world
	source := hub.Slots().Owner(slots[0].First)
	s.id = hub.BeginMove(slots)
	// The source hands over as soon as the target confirms that it is running.
	target := func() *grouptest.Group { return hub.Groups[len(hub.Groups)-1] }
	w.BeforeTurn = func() {
		if hub.MovePhase(s.id) == move.Switching && target().App() != nil {
			target().Stop()
		}
	}
	w.Run()
	w.Must(hub.MovePhase(s.id) == move.Switching && hub.Slots().Owner(slots[0].First) == source, "the move waits just before its handover")

	s.strike = func() {
		s.strike = func() {}
		wires, wait := hub.connected(), 0
		if s.lateMail {
			wait = lateTurns
			hub.Mail.Drop = func(from, to group.Index, _ any) bool {
				moving := hub.Groups[from] == target() || hub.Groups[to] == target()
				return !moving && (from == source || to == source) && hub.Slots().Owner(slots[0].First) == source
			}
		}
		resume, _ := countdown(wait, hub.Restart)
		w.BeforeTurn = func() {
			resume()
			if hub.MovePhase(s.id) == move.Switching {
				reconnect(wires)
			}
		}
		w.BeforeTurn()
	}
}

// lateTurns is enough for a payment to reach its next letter.
const lateTurns = 16

// Finish lets the move end. If the scene was over before the Split's turn, the slots are handed over now.
func (s *Split) Finish() {
	w := s.hub.world
	w.T.Helper()
	s.strike()
	s.hub.Restart()
	Equal(w, "the move", s.hub.AwaitMove(s.id), move.Done)
	w.BeforeTurn, s.hub.Mail.Drop = nil, nil
}
