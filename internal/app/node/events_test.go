package node

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAStreamThatIsNotReadHoldsFewEvents(t *testing.T) {
	const shards, backlog = 48, 10_000
	var held atomic.Int64
	n, _ := scripted(1, shards, func(_ group.Index, request any) any {
		r, ok := request.(*op.ReadEvents)
		if !ok {
			return &op.EventSpan{Next: backlog}
		}
		count := cmp.Or(r.Most, 256)
		held.Add(int64(count))
		return &op.Events{Events: slices.Repeat([]op.Event{{Body: codec.Pack(&op.Wake{})}}, count), Left: backlog}
	})
	gone, deliveries, most, largest := errors.New("the reader has gone"), 0, int64(0), 0
	err := n.SubscribeEvents(t.Context(), Watch{FromStart: true}, func(events []Event, _ []byte) error {
		if deliveries++; deliveries > 4*shards {
			return gone
		}
		time.Sleep(time.Millisecond)
		most, largest = max(most, held.Load()), max(largest, len(events))
		held.Add(int64(-len(events)))
		return nil
	})
	require.ErrorIs(t, err, gone)
	require.LessOrEqual(t, most, int64((shards+1)*ownEvents+sharedEvents))
	require.Greater(t, largest, ownEvents)
}

func TestAStreamCanSpanLostEvents(t *testing.T) {
	const oldest = 70
	n, _ := scripted(1, 1, func(_ group.Index, request any) any {
		switch r, ok := request.(*op.ReadEvents); {
		case !ok:
			return &op.EventSpan{Oldest: oldest, Next: 2 * oldest}
		case r.From < oldest:
			return &op.Error{Code: op.NotFound, Field: "cursor"}
		}
		return &op.Events{Events: []op.Event{{Body: codec.Pack(&op.Wake{})}}}
	})
	var seen []Event
	enough, watch := errors.New("enough"), Watch{Cursor: n.cursor(make([]place, 2))}
	deliver := func(events []Event, _ []byte) error {
		seen = append(seen, slices.DeleteFunc(events, func(e Event) bool { return e.Group != group.Shard(0) })...)
		if len(seen) >= 2 {
			return enough
		}
		return nil
	}
	require.True(t, hasCode(n.SubscribeEvents(t.Context(), watch, deliver), op.NotFound))
	watch.SpanGaps = true
	require.ErrorIs(t, n.SubscribeEvents(t.Context(), watch, deliver), enough)
	require.IsType(t, &Gap{}, seen[0].Body)
	require.IsType(t, &op.Wake{}, seen[1].Body)
	require.EqualValues(t, oldest, seen[1].Number)
}

func TestAnEventOfAPrunedInvoiceIsDelivered(t *testing.T) {
	n, _ := scripted(1, 1, func(group.Index, any) any { return op.Errorf(op.Conflict, "its record has been pruned") })
	n.cfg.Coordinator = true
	require.NoError(t, n.completeInvoice(t.Context(), &op.Invoice{}))
}

func TestACursorThatFollowsTheEventsOfALostShardIsRefused(t *testing.T) {
	n, _ := scripted(1, 1, func(group.Index, any) any { return &op.EventSpan{} })
	enough, watch := errors.New("enough"), Watch{Cursor: n.cursor([]place{{}, {}, {10, 1}})}
	var seen []Event
	deliver := func(events []Event, _ []byte) error {
		seen = events
		return enough
	}
	require.True(t, hasCode(n.SubscribeEvents(t.Context(), watch, deliver), op.Invalid))
	watch.SpanGaps = true
	require.ErrorIs(t, n.SubscribeEvents(t.Context(), watch, deliver), enough)
	require.Len(t, seen, 1)
	require.IsType(t, &Gap{}, seen[0].Body)
}

func TestADeletionWhoseAnswerWasLostIsDone(t *testing.T) {
	n, _ := scripted(1, 1, func(_ group.Index, request any) any {
		if _, ok := request.(*op.GetWebhooks); ok {
			return &op.Webhooks{Webhooks: []op.Webhook{{Name: "books"}}}
		}
		return op.Errorf(op.NotFound, "is not that of a webhook")
	})
	require.NoError(t, errOf(n.DeleteWebhook(t.Context(), &op.DeleteWebhook{Name: "books"})))
	require.True(t, hasCode(errOf(n.DeleteWebhook(t.Context(), &op.DeleteWebhook{Name: "typo"})), op.NotFound))
}
