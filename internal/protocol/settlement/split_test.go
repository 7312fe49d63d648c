package settlement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
)

// busyPair is a harbor of one shard, whose two phones wait to splice and have a payment open.
func busyPair(t *testing.T, split *rig.Split) (h *harbor, held *rig.Payment) {
	t.Helper()
	h = newHarbor(t, 2, rig.Options{OldIDs: split.OldIDs})
	h.request(h.phones...)
	held = h.phones[0].Hold(h.phones[1], some)
	h.Run()
	return h, held
}

func TestASplitAtEveryTurnOfASettlement(t *testing.T) {
	t.Parallel()
	rig.SweepSplits(t, 40, func(t *testing.T, split *rig.Split) {
		h, held := busyPair(t, split)
		split.Arm(h.hub, h.hub.SlotsOf(h.phones[0].Node))
		h.settle(brief)
		split.Finish()
		h.Advance(long)
		require.Len(t, h.list().Settlements, 1, "each member is mustered once")
		h.released(2)
		h.bump(2*market, long)
		h.released(2, 2)
		h.Mine(3)
		held.Settle()
		h.finish()
		held.Succeeds()
		h.phones[1].Far.Owns(half - some)
		h.civil()
	})
}

func TestASplitAtEveryTurnOfAReorg(t *testing.T) {
	t.Parallel()
	rig.SweepSplits(t, 30, func(t *testing.T, split *rig.Split) {
		h, held := busyPair(t, split)
		h.settle(brief)
		h.bump(2*market, brief)
		ids := h.released(2, 2)
		h.Mine(1)
		split.Arm(h.hub, h.hub.SlotsOf(h.phones[0].Node))
		h.Mine(1)
		first, _ := h.Chain.Lookup(ids[0])
		require.NoError(t, h.Chain.Reorg(h.Now(), 2, first.Tx))
		h.Mine(2)
		split.Finish()
		held.Settle()
		h.Advance(long)
		held.Succeeds()
		h.locked(h.phones...)
		require.Equal(t, ids[0], h.last().Confirmed)
	})
}
