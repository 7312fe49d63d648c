package node

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/op"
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
