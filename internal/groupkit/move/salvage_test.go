package move_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/move"
)

// salvages is the log of a hub. It notes when a group has gone on from an older copy of forgotten slots.
type salvages struct {
	slog.Handler
	any *bool
}

func (salvages) Enabled(context.Context, slog.Level) bool { return true }

func (s salvages) Handle(_ context.Context, r slog.Record) error {
	r.Attrs(func(a slog.Attr) bool {
		*s.any = *s.any || a.Equal(slog.Bool("has_older_copy", true))
		return true
	})
	return nil
}

// forget carries out a move, lets the hub run on, and takes the target back to before it. It leaves that stopped.
func (h *hub) forget(t *testing.T, request *move.Request, to group.Index) {
	t.Helper()
	var before grouptest.Disk
	if int(to) < len(h.groups) {
		before = h.groups[to].Disk()
	}
	h.height++
	h.busyTurns(200)
	h.control().Call(request)
	h.settled(t)
	h.height++
	h.busyTurns(200)
	h.override(h.groups[to], before)
	h.doubted = 0
}

// requireRows sees that each of a group's actors was loaded from rows, and so is doubted. One that has none starts afresh.
func (h *hub) requireRows(t *testing.T, of group.Index) {
	t.Helper()
	require.Equal(t, of, h.settled(t).Map.Owner(leaver.slot(founding)))
	require.GreaterOrEqual(t, h.doubted, h.owned(of))
}

func TestATargetThatIsRestoredFromBeforeAMoveGetsTheSourcesCopy(t *testing.T) {
	for to, request := range map[group.Index]*move.Request{fresh: split(), neighbour: merge()} {
		h := newHub(1, 3)
		h.forget(t, request, to)
		h.requireRows(t, to)
	}
}

func TestEitherEndCrashesAtEveryTurnOfASalvage(t *testing.T) {
	t.Parallel()
	for _, party := range []group.Index{source, neighbour} {
		turn := 0
		for salvaging := true; salvaging; turn++ {
			h := newHub(1, 3)
			h.forget(t, merge(), neighbour)
			h.groups[neighbour].Restart()
			h.busyTurns(turn)
			salvaging = !h.salvaged
			h.groups[party].CrashMidFlush()
			h.requireRows(t, neighbour)
		}
		require.Greater(t, turn, 20)
	}
}

func TestATargetWaitsForTheOnlyCopyOfSlotsThatItHasForgotten(t *testing.T) {
	h := newHub(1, 3)
	h.forget(t, split(), fresh)
	h.groups[source].Stop()
	h.groups[fresh].Restart()
	h.world.Advance(time.Minute)
	h.requireRows(t, fresh)
}

func TestAMergesTargetUsesItsOwnCopyFromAnotherBlock(t *testing.T) {
	h := newHub(1, 3)
	target := h.groups[neighbour]
	h.control().Call(merge())
	target.Lagging = true
	h.world.Advance(time.Second)
	for h.height++; target.Committed(keyspace.BlockCursor) == nil; h.world.Run() {
		target.Submit(chat{from: conductor})
	}
	require.Nil(t, h.groups[source].Committed(keyspace.BlockCursor), "the source has read no block")
	ahead := target.Disk()
	target.Lagging = false
	h.busyTurns(200)
	require.Equal(t, move.Done, h.settled(t).Find(moveID).Phase)
	h.world.Advance(31 * 24 * time.Hour)
	h.override(target, ahead)
	h.requireRows(t, neighbour)
}

func TestASourceDropsItsCopyAfterAMonthOrACancelledMove(t *testing.T) {
	h := newHub(1, 3)
	target := h.groups[neighbour]
	target.Lagging = true
	h.control().Call(merge())
	h.world.Advance(time.Second)
	require.NotEmpty(t, h.groups[source].Keys(keyspace.KeptRows))
	h.control().Call(&move.Cancel{ID: moveID})
	h.settled(t)
	require.Empty(t, h.groups[source].Keys(keyspace.KeptRows))

	target.Lagging = false
	h.control().Call(&move.Request{ID: 2, Slots: founding.Slots(source), To: neighbour})
	h.settled(t)
	h.world.Advance(29 * 24 * time.Hour)
	require.NotEmpty(t, h.groups[source].Keys(keyspace.KeptRows))
	h.world.Advance(2 * 24 * time.Hour)
	require.Empty(t, h.groups[source].Keys(keyspace.KeptRows))
}
