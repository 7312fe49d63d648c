package move_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groups/move"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugATargetOverriddenToBeforeItsCopyLosesTheMovedRows(t *testing.T) {
	h, row := newHub(1, 3), string(leaver.key(epochRow))
	before := h.groups[neighbour].Disk()
	h.control().Call(merge())
	h.settled(t)
	require.NotNil(t, h.groups[neighbour].Committed(row))

	h.override(h.groups[neighbour], before)
	h.groups[neighbour].Restart()
	h.doubted = 0
	require.Equal(t, neighbour, h.settled(t).Map.Owner(leaver.slot(founding)))

	// An actor that is loaded from its rows is doubted. One that has none starts afresh.
	owned := 0
	for _, owner := range h.owners {
		if owner == neighbour {
			owned++
		}
	}
	openbugs.Expect(t, "moves-1", h.doubted >= owned, "every channel of the target has a stored state", h.doubted, owned)
}

func TestOpenBugTwoGroupsServeTheSlotsOfAForgottenFirstMerge(t *testing.T) {
	h, slots := newHub(1, 2), slot.Founding(2).Slots(source)
	control, before := h.control().Disk(), h.groups[source].Disk()
	h.control().Call(&move.Request{ID: moveID, Slots: slots, To: neighbour})
	h.settled(t)
	require.NotContains(t, h.owners, source)

	h.groups[neighbour].Stop()
	h.override(h.control(), control)
	h.override(h.groups[source], before)
	h.control().Restart()
	h.groups[source].Restart()
	h.world.Advance(time.Minute)
	require.Equal(t, slots, move.Serves(committed{h.groups[neighbour]}, neighbour, 2).Intersect(slots))

	openbugs.Expect(t, "moves-2", !slices.Contains(h.owners[:], source), "only the target serves the merged slots", h.owners)
}
