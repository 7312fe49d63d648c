package split

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
)

func founded(shards, machines int) Hub {
	return Hub{Plan: &move.Plan{Map: slot.Founding(shards)}, Machines: machines, Founders: 3, HasRoom: true}
}

// watch has the first shard report a load for some time, and the others none.
func watch(a *Adviser, hub Hub, length time.Duration, load op.Load) {
	const every = 5 * time.Second
	for range length / every {
		loads := make([]*op.Load, len(hub.Map.Owners()))
		for i := range loads {
			loads[i] = &op.Load{Span: every}
		}
		load.Span, loads[0] = every, &load
		a.Note(hub.Map, loads)
	}
}

func TestAGrownHubEndsWithEvenShards(t *testing.T) {
	for _, c := range []struct{ shards, machines, want int }{
		{1, 3, 1}, {6, 8, 24}, {12, 4, 12}, {48, 16, 48}, {48, 17, 96}, {12, 24, 96}, {2, 5, 16}, {5, 100, 320}, {3000, 100, 3000},
	} {
		hub, next := founded(c.shards, c.machines), c.shards
		for hub.Outgrown() {
			advice, disturbing := new(Adviser).Advise(hub), 0
			require.NotEmpty(t, advice)
			for _, a := range advice {
				disturbing += hub.Map.Slots(hub.Map.Owner(a.Slots[0].First)).Len()
				hub.Map, next = hub.Map.Move(a.Slots, group.Shard(next)), next+1
			}
			require.True(t, len(advice) == 1 || disturbing <= slot.Count/disturbed)
		}
		require.Empty(t, new(Adviser).Advise(hub))
		require.Len(t, hub.Map.Owners(), c.want, "%+v", c)
	}
}

func TestOpenMovesCountAsDisturbance(t *testing.T) {
	hub := founded(12, 24)
	hub.Moves = []move.Status{{Move: move.Move{From: 1, To: 13, Slots: Half(hub.Map.Slots(1))}, Phase: move.Copying}}
	require.Empty(t, new(Adviser).Advise(hub))
	hub.Moves[0].Phase = move.Cleaning
	require.Equal(t, Half(hub.Map.Slots(12)), new(Adviser).Advise(hub)[0].Slots)
}

func TestOnlyALastingLoadSplitsAShard(t *testing.T) {
	a, hub, busy := new(Adviser), founded(12, 3), op.Load{Busy: 3 * time.Second}
	watch(a, hub, 55*time.Second, busy)
	watch(a, hub, 5*time.Second, op.Load{Busy: 2 * time.Second})
	watch(a, hub, 55*time.Second, busy)
	require.Empty(t, a.Advise(hub))
	watch(a, hub, 5*time.Second, busy)
	half := Half(hub.Map.Slots(1))
	require.Equal(t, half, a.Advise(hub)[0].Slots)

	hub.HasRoom = false
	require.Empty(t, a.Advise(hub), "another thread would not help")
	hub.HasRoom, hub.Map = true, hub.Map.Move(half, 13)
	require.Empty(t, a.Advise(hub))
	watch(a, hub, 5*time.Second, busy)
	require.Empty(t, a.Advise(hub), "the load before the split says nothing")
}

func TestABusyPeerIsIsolatedOnce(t *testing.T) {
	a, hub, hot := new(Adviser), founded(12, 3), slot.Slot(9)
	watch(a, hub, time.Minute, op.Load{Busy: time.Second, Hot: &hot})
	require.Empty(t, a.Advise(hub))
	watch(a, hub, time.Minute, op.Load{Busy: 4 * time.Second, Hot: &hot})
	require.Equal(t, slot.Only(hot), a.Advise(hub)[0].Slots)
	hub.Map = hub.Map.Move(hub.Map.Slots(1).Without(slot.Only(hot)), 13)
	watch(a, hub, 2*time.Minute, op.Load{Busy: 4 * time.Second, Hot: &hot})
	require.Empty(t, a.Advise(hub))
}

func TestManyChannelsSplitAShard(t *testing.T) {
	a, hub := new(Adviser), founded(6, 3)
	watch(a, hub, time.Minute, op.Load{Channels: maxChannels})
	require.Empty(t, a.Advise(hub))
	watch(a, hub, time.Minute, op.Load{Channels: maxChannels + 1})
	require.Len(t, a.Advise(hub), 1)
}

func TestHalfOfScatteredSlots(t *testing.T) {
	require.Equal(t, slot.Of(7, 20), Half(slot.Of(1, 5, 6, 7, 20)))
	require.Equal(t, slot.Of(5, 6), Half(slot.Of(1, 2, 5, 6)))
	require.Empty(t, Half(slot.Only(3)))
}
