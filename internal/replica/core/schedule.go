package core

import (
	"container/heap"
	"slices"
	"time"

	"harborlane.example/spliced/internal/group"
)

const (
	// An App gets no Step while this much of what it has done is not committed.
	maxBacklogSteps = 1024
	maxBacklogBytes = 16 << 20
	// maxInbox is how many events may wait before those that can be refused or lost are.
	maxInbox = 1 << 16
	// A Step gets this many events at most, and a turn takes on no further App once it has as many,
	// so that acknowledgements and heartbeats never wait long.
	maxTurnEvents = 512
)

// Submit queues an event for a group's App if it leads here, and drops it otherwise.
func (c *Core) Submit(id GroupID, event any) {
	if r := c.groups[id]; r != nil && r.reign != nil {
		r.deliver(event)
	} else {
		Drop(event)
	}
}

func (r *replica) deliver(event any) {
	g := r.reign
	if len(g.inbox) >= maxInbox {
		// Any other event ends something that the App began or accepted, which bounds their number.
		switch event.(type) {
		case *group.Message, group.Droppable:
			Drop(event)
			return
		}
	}
	g.inbox = append(g.inbox, event)
	r.schedule()
}

func (r *replica) wantsStep() bool {
	g := r.reign
	return g != nil && g.ready && (g.due || len(g.inbox) > 0) && g.backlogBytes < maxBacklogBytes &&
		g.proposed-r.committed() < maxBacklogSteps && len(g.gate.held) < maxBacklogSteps
}

func (r *replica) schedule() {
	if !r.queued && r.wantsStep() {
		r.queued = true
		r.core.runnable = append(r.core.runnable, r)
	}
}

// stepApps gives a Step to the Apps that have waited longest, all inside one curve batch.
func (c *Core) stepApps() {
	if c.Resting() {
		return
	}
	for len(c.alarms) > 0 && !c.alarms[0].wake.After(c.now) {
		g := c.alarms[0]
		c.alarms.set(g, time.Time{})
		g.due = true
		g.replica.schedule()
	}
	if c.unflushed >= maxUnflushed {
		c.stalled, c.runnable = append(c.stalled, c.runnable...), nil
	}
	var turn []*reign
	events := 0
	for load := 0; len(c.runnable) > 0 && load < maxTurnEvents; c.runnable = c.runnable[1:] {
		r := c.runnable[0]
		if r.queued = false; !r.wantsStep() {
			continue
		}
		turn = append(turn, r.reign)
		load += max(1, len(r.reign.inbox))
		events += min(len(r.reign.inbox), maxTurnEvents)
		if r.reign.app == nil && r.seat != nil {
			load = maxTurnEvents // Loading a shard is slow, and several in a row could cost an election.
		}
	}
	if len(turn) == 0 || c.Err() != nil {
		return
	}
	c.curve.Each(len(turn), func(i int) { turn[i].step() })
	if c.Err() != nil {
		return // An App may have been told that a key is absent when it could not be read.
	}
	for _, g := range turn {
		g.finishStep()
	}
	c.pace.took(c.now, events)
	if len(c.runnable) > 0 || slices.ContainsFunc(turn, (*reign).hasMore) {
		c.pace.rest = 0 // The turn was full.
	}
}

// hasMore reports whether the App's last Step asked for the next at once.
func (g *reign) hasMore() bool { return !g.next.IsZero() && !g.next.After(g.Now()) }

func (g *reign) step() {
	if r := g.replica; g.app == nil {
		g.app = r.start(g)
		r.core.Outside.SetLeader(r.id, r.core.Self)
	}
	events := g.inbox
	if g.inbox = nil; len(events) > maxTurnEvents {
		events, g.inbox = events[:maxTurnEvents:maxTurnEvents], events[maxTurnEvents:]
	}
	g.due = false
	g.next = g.app.Step(events)
}

// alarms is a heap of the Apps that want to be woken.
type alarms []*reign

func (a *alarms) set(g *reign, wake time.Time) {
	if wake.Equal(g.wake) {
		return
	}
	if !g.wake.IsZero() {
		heap.Remove(a, g.alarm)
	}
	if g.wake = wake; !wake.IsZero() {
		heap.Push(a, g)
	}
}

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].wake.Before(a[j].wake) }

func (a alarms) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].alarm, a[j].alarm = i, j
}

func (a *alarms) Push(x any) {
	g := x.(*reign)
	g.alarm, *a = len(*a), append(*a, g)
}

func (a *alarms) Pop() any {
	last := len(*a) - 1
	g := (*a)[last]
	(*a)[last], *a = nil, (*a)[:last]
	return g
}
