package move

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/groupkit/upgrade"
)

// StartShard builds a shard from its rows. It never gains a slot, and loses some only if it is a Releaser. dir.Map is
// replaced when slots move. It must pass each group.Message to box.Receive, and end each Step with box.Flush.
type StartShard func(env group.Env, box *mail.Box, dir *slot.Directory) group.App

// Shard returns the state machine of a group that can own slots.
func Shard(node Node, start StartShard) group.Start {
	return func(env group.Env) group.App {
		m := newMember(node, env, mail.Open(env))
		if !node.Hub {
			return start(env, m.box, m.dir)
		}
		h := &host{member: m, source: source{member: m}, target: target{m}, start: start}
		m.box.Route(m.dir, h)
		if m.overridden() {
			h.breakOffMoves()
		}
		if !m.Survey.Open {
			h.resume()
		}
		return h
	}
}

// host runs a group's shard, and replaces it whenever the group's slots change.
type host struct {
	*member
	source source
	target target
	start  StartShard
	// tenant is nil while the group is idle, and during a survey.
	tenant *tenant
	// queue has the events for the shard's next Step.
	queue []any
	// founding says that this leader has yet to tell the control group that a vacant group runs, and firstRecord what it waits for.
	founding    bool
	firstRecord uint64
}

// resume takes up the group's work, once it knows its slots.
func (h *host) resume() {
	h.react()
	h.founding = h.Vacant
	if h.idle() {
		h.box.BlankStubs()
		h.remind()
	} else {
		h.startTenant()
	}
}

// reportFounded waits until every founder has stored something, since no empty disk may found the group after that word.
// If a second then lost its disk, the group would have to wait for the operator. It returns when it is next due, or the zero time.
func (h *host) reportFounded() (wake time.Time) {
	if !h.founding {
		return wake
	}
	if !h.used() && !h.flushedEverywhere(&h.firstRecord) {
		return h.env.Now().Add(replicasEvery)
	}
	h.founding = false
	h.box.Send(group.Control, &founded{Used: h.used()})
	return wake
}

// idle reports whether the group must run no shard. The target of a merge waits for its own last letters to the
// slots to come back from the source, since a shard would now deliver the next ones at once.
func (h *host) idle() bool {
	return len(h.working().of(h.self)) == 0 || h.In != nil && slices.Contains(h.In.Awaited, h.self)
}

// between reports whether a group without a shard is about to have one, or may be. Calls and peers then wait.
func (h *host) between() bool {
	return !h.idle() || h.In != nil && h.In.Imminent || h.Out != nil && h.Out.Stage < published
}

func (h *host) startTenant() {
	h.dir = keyspace.NewDirectory(h.env, h.working().asMap(h.Shards))
	h.box.Route(h.dir, h)
	h.box.Pause(false)
	t := &tenant{view: &view{Env: h.env, source: &h.source, slots: h.dir.Mine(), epoch: h.epoch()}, calls: map[uint64]*group.Call{}}
	t.view.watchful, h.dir.Merging = h.watchful(), h.merging()
	t.app, h.tenant = h.start(t.view, h.box, h.dir), t
	h.remind()
}

func (h *host) watchful() bool {
	return h.Out != nil || h.In != nil || h.Sweep != nil || h.Audit != nil
}

func (h *host) merging() bool {
	return h.Out != nil && h.Out.Move.Merge || h.In != nil && h.In.Proposal.Move.Merge
}

func (h *host) remind() {
	if m := h.box.Reminder(); m != nil {
		h.queue = slices.Insert(h.queue, 0, any(m)) // No other event may cause a letter that overtakes those.
	}
}

func (h *host) serving() bool { return h.tenant != nil && !h.tenant.ending }

// Step implements group.App.
func (h *host) Step(events []any) (wake time.Time) {
	for _, event := range events {
		h.sort(event)
	}
	if h.Survey.Open {
		wake = h.endSurvey()
	}
	if h.Survey.Open {
		wake = group.Sooner(wake, h.ask())
		h.save()
		return wake
	}
	if h.tenant == nil && !h.idle() {
		h.startTenant()
	}
	if h.dirty {
		h.react()
	}
	if h.serving() {
		wake = h.stepTenant()
	} else if h.tenant == nil {
		h.standIn()
	}
	wake = group.Sooner(wake, h.expireCopies())
	if h.dirty || !h.serving() || h.Out != nil || h.In != nil || h.Sweep != nil || len(h.Survey.Silent) > 0 {
		wake = group.Sooner(wake, h.advance())
	}
	h.save()
	return wake
}

// sort handles an event or queues it for the shard.
func (h *host) sort(event any) {
	switch e := event.(type) {
	case drained:
		h.queue, h.tenant = append(h.tenant.stop(), h.queue...), nil
		h.box.AskAgain() // for the packets that the shard had queued
		return
	case *group.Call:
		if _, ok := e.Request.(*GetMap); ok && !h.Survey.Open {
			e.Reply(&GroupMap{Map: h.working().asMap(h.Shards)})
			return
		}
	case *group.Message:
		switch body := e.Body.(type) {
		case *question:
			h.questioned(e.From, body)
			return
		case *answer:
			h.hear(e.From, body)
			return
		case *fetch:
			h.lend(e.From, body)
			return
		case *fetched:
			h.takeChunk(body)
			return
		}
		if h.Survey.Open { // Mail is repeated.
			return
		}
	}
	h.queue = append(h.queue, event)
}

func (h *host) stepTenant() time.Time {
	events := h.queue[:0]
	for _, event := range h.queue {
		if call, ok := event.(*group.Call); ok && h.outOfScope(call.Request) {
			call.Reply(&slot.WrongGroup{Map: h.dir.Map})
		} else if admitted := h.tenant.admit(event); admitted != nil {
			events = append(events, admitted)
		}
	}
	wake := h.tenant.app.Step(events)
	h.queue = slices.Delete(h.queue, 0, len(h.queue))
	return wake
}

func (h *host) outOfScope(request any) bool {
	s, ok := request.(*op.Scoped)
	return ok && (!s.Fits(h.tenant.view.slots, h.dir.Version) || s.Steady && !h.steady())
}

// standIn takes the events of a group that has no shard.
func (h *host) standIn() {
	h.queue = slices.DeleteFunc(h.queue, func(event any) bool {
		m, ok := event.(*group.Message)
		return ok && h.box.Receive(m, func(group.Index, any) {}) // All letters for slots are held or relayed.
	})
	if h.between() {
		return
	}
	for _, event := range h.queue {
		if call, ok := event.(*group.Call); ok {
			h.answerWithoutShard(call)
		}
		drop(event)
	}
	h.queue = nil
}

func (h *host) answerWithoutShard(call *group.Call) {
	if _, ok := call.Request.(*upgrade.Rewrite); ok {
		call.Reply(upgrade.Advance(h.env))
	} else if _, ok := call.Request.(*forwards.GetHead); ok {
		call.Reply(forwards.StoredHead(h.env))
	} else if !h.readHistory(call) {
		at, _ := op.SlotOf(call.Request, h.dir)
		call.Reply(&slot.WrongGroup{Slot: at, Map: h.dir.Map})
	}
}

// readHistory answers a call for what stays with a group that a merge has emptied: its events and its sums.
func (h *host) readHistory(call *group.Call) bool {
	if h.Out != nil {
		return false
	}
	switch r := call.Request.(type) {
	case *op.GetBooks:
		call.Reply(feed.Open(h.env).Books(h.box.LatestEra()))
		return true
	case *op.ListRows:
		return !feed.Moves(r.Table) && feed.Open(h.env).Call(call)
	case *op.ReadEvents: // One that waits here would not be told of a later shard's events.
		return !h.Vacant && feed.Open(h.env).Call(call)
	}
	return feed.Open(h.env).Call(call)
}

// advance does the work of moves, after the shard's own.
func (h *host) advance() (wake time.Time) {
	wake = group.Sooner(h.reportFounded(), h.source.advance(h.prepareHandover))
	wake = group.Sooner(wake, h.target.advance())
	if h.dirty {
		h.react()
		h.remind()
	}
	if h.serving() && h.dirty && h.outdated() {
		h.box.StoreInFull()
		h.useMap()
		released := h.release()
		if released {
			wake = h.env.Now()
		} else {
			h.tenant.end()
		}
	}
	if h.serving() || h.tenant == nil && h.idle() { // A scan must not delay the record of a handover.
		wake = group.Sooner(wake, h.sweepSome())
	}
	if h.serving() {
		h.tenant.view.watchful = h.watchful()
	}
	if h.tenant == nil && !h.idle() || (h.serving() || !h.between()) && len(h.queue) > 0 {
		wake = h.env.Now()
	}
	return group.Sooner(group.Sooner(wake, h.ask()), h.box.Flush())
}

// outdated reports whether the shard was started for other slots than the group has now, or in another epoch.
func (h *host) outdated() bool {
	v := h.tenant.view
	return !slices.Equal(v.slots, h.working().of(h.self).slots()) || v.epoch != h.epoch()
}

// react brings the mail into line with the placement. The very next letter may depend on it.
func (h *host) react() {
	h.holdLetters()
	switch {
	case h.tenant == nil:
		// A vacant group is sent letters only if it has lost a handover, which its source then repeats.
		h.box.Pause(h.Vacant || h.between())
		h.useMap()
		return
	case h.outdated():
		h.box.Pause(true)
		if !h.mine().Covers(h.tenant.view.slots) {
			h.startSweep()
		}
	default:
		h.box.Pause(h.In != nil && h.In.handover != nil)
		h.useMap()
	}
	h.tenant.view.watchful, h.dir.Merging = h.watchful(), h.merging()
}

// Priority implements group.Prioritized.
func (h *host) Priority() group.Priority {
	if !h.serving() && h.between() {
		return group.Urgent // slots are out of service
	}
	if h.serving() {
		if app, ok := h.tenant.app.(group.Prioritized); ok {
			return app.Priority()
		}
	}
	return group.Normal
}

// Stop implements group.App.
func (h *host) Stop() {
	if h.tenant != nil {
		h.tenant.app.Stop()
	}
	for _, event := range h.queue {
		drop(event)
	}
}
