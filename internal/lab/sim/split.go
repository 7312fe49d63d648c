package sim

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/move/movetest"
	"harborlane.example/spliced/internal/money/recovery"
	lnchannel "harborlane.example/spliced/internal/protocol/channel"
)

// splits is what a run knows of the moves of the hub's slots.
type splits struct {
	plan  move.Plan
	audit func(group.Env, *slot.Directory, move.Move)
	// filledAt is when each group last went from no slots to some.
	filledAt map[group.Index]time.Duration
	// One in so many of the records that take a move on kills one of its parties, or overrides it. Zero means none.
	killOdds, overrideOdds int
}

// spareGroups is how many groups the node runs without slots, for splits to fill. One hub in four has some.
func (n *node) spareGroups() int {
	if n.name == "hub" && n.has("split") && !n.corner.seedOnly && (n.corner.splits || n.ring.NodeID()[9]%4 == 0) {
		return 3
	}
	return 0
}

func (n *node) splitting() bool { return n.spareGroups() > 0 }

// followMoves stands in for the gossip by which a hub's machines learn the map.
func (l *life) followMoves() move.Config {
	if !l.splitting() {
		return move.Config{}
	}
	if l.splits.audit == nil {
		l.splits.audit, l.splits.filledAt = movetest.Audit(l.fail), map[group.Index]time.Duration{}
	}
	return move.Config{
		ChunkKeys: 20 + int(l.ring.NodeID()[10]), Audit: l.splits.audit, OnPlan: l.notePlan,
		Known: func() (all []group.Index) {
			for index := range l.groups() {
				all = append(all, index)
			}
			return all
		},
		OnMap: func(of group.Index, m *slot.Map) {
			// A group's word on its own slots also follows a restore, which takes the version back.
			if own := m.Slots(of); l.alive() && !l.replaced(of) && !l.slots.Slots(of).Covers(own) {
				if len(l.slots.Slots(of)) == 0 {
					l.splits.filledAt[of] = l.now
				}
				l.slots = l.slots.Move(own, of)
			}
		},
	}
}

func (l *life) notePlan(plan *move.Plan) {
	if !l.alive() {
		return
	}
	for _, s := range plan.Moves {
		if before := l.splits.plan.Find(s.ID); before == nil || before.Phase != s.Phase {
			l.say(l, "has the MOVE of %v from group %d to %d %v %s", s.Slots, s.From, s.To, s.Phase, s.Reason)
			if s.Phase.Over() {
				l.count(map[bool]string{false: "splits ", true: "merges "}[s.Merge] + s.Phase.String())
			}
		}
	}
	l.splits.plan = *plan
}

// redirect repeats a request at the owner of its slot. One that names none follows the slots of the group that it was for.
func (n *node) redirect(r *request, wrong *slot.WrongGroup) {
	at := wrong.Slot
	if _, named := op.SlotOf(r.body, &slot.Directory{Map: wrong.Map}); !named {
		if len(r.slots) == 0 {
			return
		}
		at = r.slots[0].First
	}
	n.count("calls redirected")
	r.to, r.done = wrong.Map.Owner(at), false
	n.after(n.upTo(50*ms), func() { n.send(r) })
}

func (w *world) splitOften(every time.Duration) {
	if !w.hub.splitting() {
		return
	}
	if w.has("crash") {
		w.splits.killOdds = pick(w, 0, 8, 30)
	}
	if w.corner.splits && w.has("override") {
		w.splits.overrideOdds = pick(w, 0, 20, 60)
	}
	var again func()
	again = func() {
		w.after(w.around(every), func() {
			if w.oneIn(3) {
				w.onLink(func(*link) { w.mergeAny() })
			} else {
				w.onLink(func(*link) { w.splitOff(pick(w, w.peers()...)) })
			}
			if w.storming {
				again()
			}
		})
	}
	again()
}

// splitOff moves a peer's slot, and a stretch of the others of its shard.
func (w *world) splitOff(peer *node) {
	plan, m := &w.splits.plan, w.hub.slots
	if !slices.ContainsFunc(plan.Groups, func(g move.Group) bool { return !g.Used && !plan.Busy(g.Index) }) {
		return
	}
	id := peer.ring.NodeID()
	at, a, b := m.Layout.OfKey(id[:]), slot.Slot(w.rand.Uint32()), slot.Slot(w.rand.Uint32())
	slots := m.Slots(m.Owner(at)).Intersect(slot.Set{{First: min(a, b), Last: max(a, b)}}).Union(slot.Only(at))
	w.requestMove(&move.Request{ID: w.rand.Uint64(), Slots: slots})
}

// mergeAny leaves out the runs in which a shard loses records. Only its own peers are kept away meanwhile.
func (w *world) mergeAny() {
	if w.network != nil && w.network.mayRewind {
		return
	}
	m := w.hub.slots
	from := w.hub.shardOfPeer(pick(w, w.peers()...))
	if others := where(m.Owners(), func(g group.Index) bool { return g != from }); len(others) > 0 {
		w.requestMove(&move.Request{ID: w.rand.Uint64(), Slots: m.Slots(from), To: pick(w, others...)})
	}
}

func (w *world) requestMove(request *move.Request) {
	w.hub.call(group.Control, request, func(answer any) {
		// No machine would found a group beyond the spare ones.
		if s, ok := answer.(*move.Status); ok && (s.To >= w.hub.groups() || w.oneIn(10)) {
			w.after(w.upTo(200*ms), func() { w.hub.call(group.Control, &move.Cancel{ID: s.ID}, nil) })
		}
	})
}

func writesMove(w *world, record []byte) (found bool) {
	w.must(store.EachWrite(record, func(key, _ []byte) {
		found = found || string(key) == keyspace.Placement || string(key) == keyspace.MovePlan
	}))
	return found
}

// noteMoveRecord may strike the source, the target, the control group or any other at a record that takes a move on:
// before it is flushed, or about when its effects leave.
func (l *life) noteMoveRecord(change *core.Change) {
	if !l.storming || !l.splits.plan.Open() || l.node != l.hub || !l.leads(change.Index) {
		return
	}
	for _, e := range change.Entries {
		if !writesMove(l.world, e.Data) {
			continue
		}
		s := pick(l.world, where(l.splits.plan.Moves, func(s move.Status) bool { return !s.Phase.Over() })...)
		party := l.rand.IntN(4)
		victim := []group.Index{s.From, s.To, group.Control, group.Index(l.rand.IntN(int(l.groups())))}[party]
		name := fmt.Sprintf("%s while %v", []string{"sources", "targets", "control groups", "other groups"}[party], s.Phase)
		switch odds := l.splits; {
		case odds.killOdds > 0 && l.oneIn(odds.killOdds):
			l.after(l.upTo(3*l.flush), func() { l.strikeGroup(victim, "killed "+name, false) })
		case odds.overrideOdds > 0 && l.oneIn(odds.overrideOdds):
			l.after(l.upTo(3*l.flush), func() { l.strikeGroup(victim, "overridden "+name, true) })
		}
	}
}

// strikeGroup kills a group's leader. An override here loses no record, so nothing excuses a loss, but the group
// cannot know that: it breaks off its moves, and doubts its channels.
func (w *world) strikeGroup(index group.Index, what string, override bool) {
	if !w.storming || override && (w.hub.backedUp || !w.hub.sound()) {
		return
	}
	w.say(w.hub, "has group %d STRUCK: %s", index, what)
	w.count(what)
	if override {
		w.rewinds[index], w.hub.evidence = append(w.rewinds[index], nil), recovery.Suspect
	}
	for _, m := range w.hub.machines {
		if m.life != nil && m.life.leads(index) {
			m.reboot()
		}
	}
}

// followOwnership checks that no slot has two owners on disk. It says which of a record's channels are the group's
// own, and not a copy, and lists those that the record adopts.
func (h *history) followOwnership(record []byte) (owned func(ln.ShortID) bool, adopted []ln.ShortID) {
	if !h.splitting() {
		return func(ln.ShortID) bool { return true }, nil
	}
	self, draft, before := group.Index(slices.Index(h.histories, h)), store.NewDraft(&h.state), h.owned
	h.owned = move.Serves(draft, self, h.shards)
	among := func(slots slot.Set) func(ln.ShortID) bool {
		return func(alias ln.ShortID) bool {
			at, _ := (&slot.Directory{Map: h.slots}).OfID(alias)
			return slots.Has(at)
		}
	}
	if gained := h.owned.Without(before); len(gained) > 0 {
		for other, o := range h.histories {
			if both := o.owned.Intersect(gained); o != h && len(both) > 0 {
				h.fail("groups %d and %d of %v both own slots %v", other, self, h.node, both)
			}
		}
		draft.Scan([]byte(keyspace.Channels), nil, func(key, _ []byte) bool {
			if alias, ok := lnchannel.AliasOfKey(key); ok && among(gained)(alias) {
				adopted = append(adopted, alias)
			}
			return true
		})
		adopted = slices.Compact(adopted)
	}
	return among(before.Union(h.owned)), adopted
}

func (w *world) awaitMoves() {
	if !w.hub.splitting() {
		return
	}
	w.await(convergeWithin, "every move must end, with one owner for each slot", func() string {
		plan := ask[move.Plan](w.hub, group.Control, &move.GetPlan{})
		for _, s := range where(plan.Moves, func(s move.Status) bool { return !s.Phase.Over() }) {
			if s.To < w.hub.groups() {
				return fmt.Sprintf("that of %v is %v", s.Slots, s.Phase)
			}
		}
		for index := range w.hub.groups() {
			if own := ask[move.GroupMap](w.hub, index, &move.GetMap{}).Map.Slots(index); !slices.Equal(own, plan.Map.Slots(index)) {
				return fmt.Sprintf("group %d has %v, and the control group says %v", index, own, plan.Map.Slots(index))
			}
		}
		return ""
	})
}

// emptied lists the groups that merges have left with only their history.
func (n *node) emptied() (groups []group.Index) {
	for index := group.Shard(0); index < n.groups(); index++ {
		if len(n.slots.Slots(index)) == 0 && store.NewDraft(&n.histories[index].state).Get([]byte(keyspace.BlockCursor)) != nil {
			groups = append(groups, index)
		}
	}
	return groups
}
