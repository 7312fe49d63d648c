package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// Watch says where a stream of events begins: at Cursor, at the oldest event kept, or else now.
type Watch struct {
	Cursor    []byte
	FromStart bool
	// SpanGaps has the stream go on where it would fail because a group lacks the events after the cursor. It
	// then delivers a Gap, and that group's events from the oldest kept.
	SpanGaps bool
}

// Event is a change that is durable. Body is one of the types that op.Event lists.
type Event struct {
	At   time.Time
	Body any
	// Group and Number are its place among the node's events. A restored node uses numbers again.
	Group  group.Index
	Number uint64
}

// Gap is the Body of an Event that stands for some that are lost.
type Gap struct{}

const (
	// readGap lets a busy group's events gather, since each read costs it a record.
	readGap = 20 * time.Millisecond
	// A stream that is not read holds the events that it has fetched. So it asks each group for only ownEvents, and
	// the groups that have more take turns at sharedEvents.
	ownEvents, sharedEvents = 4, 128
	// A read that waits for an event looks the same at a machine that is cut off. So a cluster's groups are asked for
	// a sign of life every probeEvery, and the stream ends if one gives none for probePatience, which outlasts a failover.
	probeEvery, probePatience = 5 * time.Second, 10 * time.Second
)

// SubscribeEvents calls deliver, one call at a time, until ctx ends or something fails. The first call
// has no events but Gaps. Each has the cursor that resumes after its events, on any machine. Events of one
// channel, invoice, payment or settlement come in order; others may not.
func (n *Node) SubscribeEvents(ctx context.Context, w Watch, deliver func(events []Event, cursor []byte) error) error {
	next, err := n.startOf(ctx, w)
	if err != nil {
		return err
	}
	gaps, err := n.dropLostGroups(ctx, next)
	if err == nil && gaps != nil && !w.SpanGaps {
		err = op.BadField("cursor", "follows events that a restore has lost; read the lists, and subscribe without it")
	}
	if err != nil {
		return err
	}
	if err := deliver(gaps, n.cursor(next)); err != nil {
		return err
	}
	readers, ctx := errgroup.WithContext(ctx)
	s := &stream{node: n, spanGaps: w.SpanGaps, deliver: deliver, readers: readers, shared: semaphore.NewWeighted(sharedEvents), next: next, followed: map[group.Index]bool{}, waiting: map[group.Index]op.EventOrigin{}}
	if n.clustered {
		readers.Go(func() error { return n.watchGroups(ctx) })
	}
	readers.Go(func() error { return s.followAll(ctx) })
	return readers.Wait()
}

// stream has a reader for each group.
type stream struct {
	node     *Node
	deliver  func(events []Event, cursor []byte) error
	readers  *errgroup.Group
	shared   *semaphore.Weighted
	spanGaps bool

	// turn is held for each delivery, and guards the rest.
	turn     sync.Mutex
	next     []place
	followed map[group.Index]bool
	// waiting has what each group's reader waits for, if it does.
	waiting map[group.Index]op.EventOrigin
}

// followAll starts the readers, and another whenever a shard is added.
func (s *stream) followAll(ctx context.Context) error {
	for {
		changed := s.node.routes.nextChange()
		groups, err := s.node.withHistory(ctx, s.node.slots().Map)
		if err != nil {
			return err
		}
		s.follow(ctx, groups...)
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// follow starts a reader for each of the groups that has none.
func (s *stream) follow(ctx context.Context, groups ...group.Index) {
	s.turn.Lock()
	defer s.turn.Unlock()
	for _, g := range groups {
		if !s.followed[g] {
			s.followed[g], s.next = true, reaching(s.next, g)
			from := s.next[g]
			s.readers.Go(func() error { return s.read(ctx, g, from) })
		}
	}
}

func (s *stream) read(ctx context.Context, g group.Index, at place) error {
	for left := 0; ; {
		extra := min(max(left-ownEvents, 0), sharedEvents)
		for extra > 0 && !s.shared.TryAcquire(int64(extra)) {
			extra /= 2
		}
		events, more, err := s.fetch(ctx, g, &op.ReadEvents{From: at.number, After: at.after, Most: ownEvents + extra})
		if err == nil && len(events) > 0 {
			at = place{at.number + uint64(len(events)), op.Stamp(events[len(events)-1].At)}
			err = s.deliverUpTo(g, at, events)
		} else if failure, ok := errors.AsType[*op.Error](err); ok && failure.Field == "cursor" && s.spanGaps {
			at, err = s.spanGap(ctx, g)
		}
		s.shared.Release(int64(extra))
		if err != nil {
			return err
		}
		left = more
		if left == 0 {
			time.Sleep(readGap)
		}
	}
}

func (s *stream) deliverUpTo(g group.Index, next place, events []Event) error {
	s.turn.Lock()
	defer s.turn.Unlock()
	s.next[g] = next
	return s.deliver(events, s.node.cursor(s.next))
}

// spanGap delivers a Gap, and returns the place of a group's oldest event.
func (s *stream) spanGap(ctx context.Context, g group.Index) (place, error) {
	span, err := callOccupied[op.EventSpan](ctx, s.node, g, &op.GetEventSpan{})
	if err != nil {
		return place{}, err
	}
	oldest := place{number: span.Oldest}
	return oldest, s.deliverUpTo(g, oldest, []Event{{At: time.Now(), Body: &Gap{}, Group: g, Number: span.Oldest}})
}

// awaitOrigin keeps the events of moved slots in order. It holds a group's back until those from before the move have been delivered.
func (s *stream) awaitOrigin(ctx context.Context, g group.Index, origin op.EventOrigin) error {
	s.follow(ctx, origin.Group)
	source, err := callOccupied[op.EventSpan](ctx, s.node, origin.Group, &op.GetEventSpan{})
	if err != nil {
		return err
	}
	origin.Next = min(origin.Next, source.Next) // A restore may have cost the source its last events.
	for s.wait(g, origin) {
		select {
		case <-time.After(readGap):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// wait notes whether a group's reader must wait for an origin. It never waits in a circle, which only a restore can make.
func (s *stream) wait(g group.Index, origin op.EventOrigin) bool {
	s.turn.Lock()
	defer s.turn.Unlock()
	unread := func(o op.EventOrigin) bool { return s.next[o.Group].number < o.Next }
	delete(s.waiting, g)
	for o := origin; unread(o); o = s.waiting[o.Group] {
		if o.Group == g {
			return false
		}
	}
	s.waiting[g] = origin
	return unread(origin)
}

// callOccupied is call for a request that is about a group itself. It waits while that has yet to adopt its slots.
func callOccupied[A any](ctx context.Context, n *Node, to group.Index, request op.Request) (*A, error) {
	return onOneMap(ctx, n, func(*slot.Map) (*A, error) { return call[A](ctx, n, to, request) })
}

// watchGroups returns once a group is out of reach.
func (n *Node) watchGroups(ctx context.Context) error {
	for {
		select {
		case <-time.After(probeEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
		if last := n.groupsHeard.Load(); last != nil && time.Since(*last) < probeEvery {
			continue // Another stream has asked.
		}
		if _, err := n.eventSpans(ctx); err != nil {
			return err
		}
	}
}

func (n *Node) eventSpans(ctx context.Context) (spans map[group.Index]*op.EventSpan, err error) {
	read := func(ctx context.Context) (map[group.Index]*op.EventSpan, error) {
		return onOneMap(ctx, n, func(m *slot.Map) (map[group.Index]*op.EventSpan, error) {
			groups, err := n.withHistory(ctx, m)
			if err != nil {
				return nil, err
			}
			byGroup := map[group.Index]*op.EventSpan{}
			answers, err := fanOut(ctx, groups, func(ctx context.Context, to group.Index) (*op.EventSpan, error) {
				return callScoped[op.EventSpan](ctx, n, m, to, &op.GetEventSpan{})
			})
			for i, span := range answers {
				byGroup[groups[i]] = span
			}
			return byGroup, err
		})
	}
	if !n.clustered {
		return read(ctx)
	}
	spans, err = promptly(ctx, probePatience, read)
	if err == nil {
		n.groupsHeard.Store(new(time.Now()))
	}
	return spans, err
}

// fetch returns a group's next events, once they may be delivered.
func (s *stream) fetch(ctx context.Context, from group.Index, r *op.ReadEvents) (events []Event, left int, err error) {
	answer, err := callOccupied[op.Events](ctx, s.node, from, r)
	if err != nil {
		return nil, 0, err
	}
	for _, origin := range answer.Origins {
		if err := s.awaitOrigin(ctx, from, origin); err != nil {
			return nil, 0, err
		}
	}
	events = make([]Event, len(answer.Events))
	for i, e := range answer.Events {
		events[i] = Event{At: e.At, Group: from, Number: r.From + uint64(i)}
		events[i].Body, err = codec.Unpack(e.Body)
		if invoice, ok := events[i].Body.(*op.Invoice); ok && err == nil {
			err = s.node.completeInvoice(ctx, invoice)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return events, answer.Left, nil
}

// completeInvoice fetches the text of an event's invoice if that has moved to another shard, since events do not store it.
func (n *Node) completeInvoice(ctx context.Context, invoice *op.Invoice) error {
	if invoice.Text != "" || invoice.Keysend || !n.cfg.Coordinator {
		return nil
	}
	stored, err := n.GetInvoice(ctx, &op.GetInvoice{Hash: invoice.Hash})
	switch {
	case err == nil:
		invoice.Text = stored.Text
	case !hasCode(err, op.NotFound) && !hasCode(err, op.Conflict) && !hasCode(err, op.OutcomeUnknown): // Those say that it was pruned or lost.
		return err
	}
	return nil
}
