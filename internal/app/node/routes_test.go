package node

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
)

// A hub of one shard is split twice. Group 2 gets its slots from group 1, and group 3 from group 2.
var (
	unsplitMap = slot.Founding(1)
	halvedMap  = unsplitMap.Move(slot.Set{{First: 32768, Last: 65535}}, 2)
	splitMap   = halvedMap.Move(slot.Set{{First: 49152, Last: 65535}}, 3)
)

// splitHub has groups that go by *truth, behind a machine that has heard of no split.
func splitHub(truth *atomic.Pointer[slot.Map], script func(group.Index, any) any) (*Node, *groups) {
	n, g := scripted(1, 1, script)
	n.cfg.Coordinator = true
	g.check = func(to group.Index, request any) any {
		m := truth.Load()
		if _, ok := request.(*move.GetPlan); ok {
			return &move.Plan{Map: m, Groups: []move.Group{{Index: 2, Used: true}}}
		}
		if s, ok := request.(*op.Scoped); ok && !s.Fits(m.Slots(to), m.Version) {
			return &slot.WrongGroup{Map: m}
		}
		return op.Misdirected(request, slot.NewDirectory(to, m))
	}
	return n, g
}

func truthOf(m *slot.Map) *atomic.Pointer[slot.Map] {
	truth := new(atomic.Pointer[slot.Map])
	truth.Store(m)
	return truth
}

func TestACallFollowsItsSlot(t *testing.T) {
	n, _ := splitHub(truthOf(splitMap), func(to group.Index, _ any) any { return &op.Payment{Amount: ln.Msat(to)} })
	for i := range byte(20) {
		hash := ln.Hash{i}
		p, err := n.GetPayment(t.Context(), &op.GetPayment{Hash: hash})
		require.NoError(t, err)
		require.EqualValues(t, splitMap.OwnerOfKey(hash[:]), p.Amount)
	}
}

func TestAPageHasEachChannelOnceThoughSlotsMoveMeanwhile(t *testing.T) {
	var all []op.Channel
	for s := 0; s < slot.Count; s += 4096 {
		all = append(all, op.Channel{Alias: slot.Slot(s).Alias(1)})
	}
	for movesAfter := range 4 {
		truth, answers := truthOf(halvedMap), 0
		n, _ := splitHub(truth, func(to group.Index, request any) any {
			r, answer := request.(*op.ListChannels), new(op.Channels)
			for _, c := range all {
				if s, _ := c.Alias.Slot(); truth.Load().Owner(slot.Slot(s)) == to && c.Alias > r.After && len(answer.Channels) < r.Limit {
					answer.Channels = append(answer.Channels, c)
				}
			}
			answers++
			if answers > movesAfter {
				truth.Store(halvedMap.Move(slot.Set{{First: 4096, Last: 61439}}, 3))
			}
			return answer
		})
		page, err := n.ListChannels(t.Context(), &op.ListChannels{Limit: 15})
		require.NoError(t, err)
		require.Equal(t, all[:15], page)
	}
}

func TestAnExportReadsAShardsRowsWhereverTheyHaveMoved(t *testing.T) {
	n, _ := splitHub(truthOf(splitMap), func(to group.Index, _ any) any { return &op.Rows{Rows: []op.Row{{Key: []byte{9 - byte(to)}}}} })
	source := booksSource{ctx: t.Context(), node: n, shards: halvedMap}
	rows, err := source.Ask(2, &op.ListRows{Table: op.PaymentTable, Limit: 5})
	require.NoError(t, err)
	require.Equal(t, &op.Rows{Rows: []op.Row{{Key: []byte{6}}, {Key: []byte{7}}}}, rows)
	sums, err := source.Ask(2, &op.ListRows{Table: op.ForwardTable, Limit: 5})
	require.NoError(t, err)
	require.Equal(t, &op.Rows{Rows: []op.Row{{Key: []byte{7}}}}, sums)
	_, err = source.Ask(2, &op.GetBooks{})
	require.ErrorAs(t, err, new(slotsMoved))
}

func TestEventsOfMovedSlotsKeepTheirOrder(t *testing.T) {
	const before, after = 30, 5
	logged := map[group.Index][2]int{1: {0, before}, 3: {before, before + after}}
	n, _ := splitHub(truthOf(splitMap), func(to group.Index, request any) any {
		first, end := logged[to][0], logged[to][1]
		r, ok := request.(*op.ReadEvents)
		if !ok {
			return &op.EventSpan{Next: uint64(end - first)}
		}
		if next := first + int(r.From); next < end {
			answer := &op.Events{Events: []op.Event{{At: time.Unix(int64(next), 0), Body: codec.Pack(&op.Wake{})}}, Left: 1}
			if next == before {
				answer.Origins = []op.EventOrigin{{Group: 1, Next: before}, {Group: 2}}
			}
			return answer
		}
		return &op.Events{}
	})
	// The first cursor is from before the splits, and the reader resumes after every event.
	cursor, enough := n.cursor(make([]place, 2)), errors.New("enough")
	for want := range before + after {
		var got []Event
		err := n.SubscribeEvents(t.Context(), Watch{Cursor: cursor}, func(events []Event, next []byte) error {
			n.routes.review(nil, func() []*slot.Map { return []*slot.Map{splitMap} })
			if len(got) == 0 {
				got, cursor = events, next
			}
			if len(got) == 0 {
				return nil
			}
			return enough
		})
		require.ErrorIs(t, err, enough)
		require.EqualValues(t, want, got[0].At.Unix())
	}
}

func TestTheViewFollowsGroupsBackToAnOlderMap(t *testing.T) {
	var r routes
	leads := func(g group.Index) bool { return g == 1 }
	r.note(3, splitMap)
	r.note(1, halvedMap)
	r.review(leads, func() []*slot.Map { return []*slot.Map{splitMap} })
	require.Equal(t, splitMap, r.current.Load().Map)
	r.review(leads, func() []*slot.Map { return []*slot.Map{unsplitMap} })
	require.Equal(t, halvedMap, r.current.Load().Map)
}

func FuzzCursor(f *testing.F) {
	n, _ := scripted(1, 2, nil)
	f.Add(n.cursor([]place{{1, 2}, {3, 4}, {5, 6}}))
	f.Add(n.cursor([]place{{1, 2}, {3, 4}, {5, 6}, {}, {1 << 40, 7}}))
	f.Fuzz(func(t *testing.T, cursor []byte) {
		if places, err := n.parseCursor(cursor); err == nil {
			again, err := n.parseCursor(n.cursor(places))
			require.NoError(t, err)
			require.Equal(t, places, again)
		}
	})
}

func TestReadersDoNotWaitForEachOtherInACircle(t *testing.T) {
	s := &stream{next: make([]place, 3), waiting: map[group.Index]op.EventOrigin{}}
	require.True(t, s.wait(2, op.EventOrigin{Group: 1, Next: 5}))
	require.False(t, s.wait(1, op.EventOrigin{Group: 2, Next: 5}))
}

func TestAnEmptiedShardIsReadThoughTheOwnersAreTheFoundingOnesAgain(t *testing.T) {
	n, _ := splitHub(truthOf(halvedMap.Move(slot.All(), 1)), func(group.Index, any) any { return &op.EventSpan{Next: 4} })
	next, err := n.startOf(t.Context(), Watch{})
	require.NoError(t, err)
	require.Equal(t, []place{{number: 4}, {number: 4}, {number: 4}}, next)
}
