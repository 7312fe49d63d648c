package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/money/recovery"
)

// restart loads a Guard as it was stored, on a disk with an imprint.
func restart(g recovery.Guard, imprint uint64) (*recovery.Guard, *recovery.Trust) {
	trust := recovery.Assess(recovery.Evidence{Disk: recovery.Disk{Alone: true, Vaulted: true, Imprint: imprint}}, recovery.History{})
	g.Load(trust)
	g.CountOverlap()
	return &g, trust
}

func TestNoCommitmentOfTheOverlapIsPublishedOnThePeersWord(t *testing.T) {
	g, _ := restart(recovery.Guard{}, 0)
	require.Zero(t, g.Overlap, "a restart, or a sealed restore, is no sign")

	for range recovery.Window { // Each run is short, and revokes one.
		var trust *recovery.Trust
		g, trust = restart(*g, 1)
		require.True(t, g.Hear(recovery.Agrees, false))
		require.ErrorIs(t, g.CheckOrder(false, false), recovery.ErrAtRisk)
		frozen := *g
		frozen.Freeze(100, 0)
		frozen.Hear(recovery.Agrees, false)
		frozen.Urge()
		frozen.Reach(10_000)
		require.False(t, frozen.MayPublish())
		frozen.AcceptRisk()
		require.True(t, frozen.MayPublish())
		g.Revoked()
		g.Stamp(trust)
	}
	g, _ = restart(*g, 1)
	require.NoError(t, g.CheckOrder(false, false))
	require.Equal(t, recovery.Unverified, g.Freshness())
}
