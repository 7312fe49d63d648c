package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugATargetRestoredFromABackupBeforeItsCopyLosesTheMovedRows(t *testing.T) {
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
	owned := h.owned(neighbour)
	openbugs.Expect(t, "moves-1", h.doubted >= owned, "every channel of the target has a stored state", h.doubted, owned)
}
