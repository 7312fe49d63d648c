package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/op"
)

// Watch says where a stream of events begins: at Cursor, at the oldest event kept, or else now.
type Watch struct {
	Cursor    []byte
	FromStart bool
}

// Event is a change that is durable. Body is one of the types that op.Event lists.
type Event struct {
	At   time.Time
	Body any
}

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
// has no events. Each has the cursor that resumes after its events, on any machine. Events of one
// channel, invoice, payment or settlement come in order; others may not.
func (n *Node) SubscribeEvents(ctx context.Context, w Watch, deliver func(events []Event, cursor []byte) error) error {
	next, err := n.startOf(ctx, w)
	if err != nil {
		return err
	}
	if err := deliver(nil, n.cursor(next)); err != nil {
		return err
	}
	var turn sync.Mutex
	shared := semaphore.NewWeighted(sharedEvents)
	readers, ctx := errgroup.WithContext(ctx)
	if n.clustered {
		readers.Go(func() error { return n.watchGroups(ctx) })
	}
	for i := range next {
		readers.Go(func() error {
			for left := 0; ; {
				extra := min(max(left-ownEvents, 0), sharedEvents)
				for extra > 0 && !shared.TryAcquire(int64(extra)) {
					extra /= 2
				}
				events, more, err := n.readEvents(ctx, group.Index(i), &op.ReadEvents{From: next[i].number, After: next[i].after, Most: ownEvents + extra})
				if err == nil && len(events) > 0 {
					turn.Lock()
					next[i] = place{next[i].number + uint64(len(events)), op.Stamp(events[len(events)-1].At)}
					err = deliver(events, n.cursor(next))
					turn.Unlock()
				}
				shared.Release(int64(extra))
				if err != nil {
					return err
				}
				if left = more; left == 0 {
					time.Sleep(readGap)
				}
			}
		})
	}
	return readers.Wait()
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

func (n *Node) eventSpans(ctx context.Context) ([]*op.EventSpan, error) {
	spans, err := fanOut(ctx, group.Control, group.Shard(n.cfg.Shards), func(ctx context.Context, to group.Index) (*op.EventSpan, error) {
		span := func(ctx context.Context) (*op.EventSpan, error) {
			return call[op.EventSpan](ctx, n, to, &op.GetEventSpan{})
		}
		if !n.clustered {
			return span(ctx)
		}
		return promptly(ctx, probePatience, span)
	})
	if err == nil {
		n.groupsHeard.Store(new(time.Now()))
	}
	return spans, err
}

func (n *Node) readEvents(ctx context.Context, from group.Index, r *op.ReadEvents) (events []Event, left int, err error) {
	answer, err := call[op.Events](ctx, n, from, r)
	if err != nil {
		return nil, 0, err
	}
	events = make([]Event, len(answer.Events))
	for i, e := range answer.Events {
		events[i].At = e.At
		events[i].Body, err = codec.Unpack(e.Body)
		if err != nil {
			return nil, 0, err
		}
	}
	return events, answer.Left, nil
}

// place is the number of the next event wanted from a group, and the op.Stamp of the one before, or zero.
type place struct {
	number uint64
	after  uint32
}

// startOf returns a place for each group.
func (n *Node) startOf(ctx context.Context, w Watch) ([]place, error) {
	switch {
	case len(w.Cursor) > 0 && w.FromStart:
		return nil, op.BadField("from_start", "cannot be given together with a cursor")
	case len(w.Cursor) > 0:
		return n.parseCursor(w.Cursor)
	}
	spans, err := n.eventSpans(ctx)
	next := make([]place, len(spans))
	for i, span := range spans {
		next[i] = place{span.Next, span.Last}
		if w.FromStart {
			next[i] = place{number: span.Oldest}
		}
	}
	return next, err
}

// A cursor begins with some of the node's id, so that another node's is refused. Then come the numbers, and then the stamps.
func (n *Node) cursor(next []place) []byte {
	id := n.ID()
	cursor := bytes.Clone(id[1:5])
	for _, p := range next {
		cursor = binary.AppendUvarint(cursor, p.number)
	}
	for _, p := range next {
		cursor = binary.BigEndian.AppendUint32(cursor, p.after)
	}
	return cursor
}

func (n *Node) parseCursor(cursor []byte) ([]place, error) {
	next := make([]place, 1+n.cfg.Shards)
	rest, ok := bytes.CutPrefix(cursor, n.cursor(nil))
	for i := 0; ok && i < len(next); i++ {
		number, size := binary.Uvarint(rest)
		next[i].number, rest, ok = number, rest[max(0, size):], size > 0
	}
	if !ok || len(rest) != 4*len(next) {
		return nil, op.BadField("cursor", "is not one that this node gave")
	}
	for i := range next {
		next[i].after = binary.BigEndian.Uint32(rest[4*i:])
	}
	return next, nil
}
