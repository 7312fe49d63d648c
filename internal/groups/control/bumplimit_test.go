package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// fundingIsBumped opens a channel with that fee limit just before fees rise.
func fundingIsBumped(t *testing.T, limit ln.Sat) bool {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	call := hub.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: phones[0].ID, Capacity: 1_000_000}}, FeeLimit: limit})
	w.Advance(time.Minute)
	rig.Answer[op.Opened](w, call)
	w.Chain.SetFeeRate(20 * w.Chain.FeeRate())
	w.Mine(6)
	return len(w.Chain.Mempool()) == 0
}

func TestAnOpeningsFeeLimitBoundsItsBumps(t *testing.T) {
	require.False(t, fundingIsBumped(t, 5_000))
	require.True(t, fundingIsBumped(t, 500_000))
	require.True(t, fundingIsBumped(t, 0))
}

func TestAFeeLimitHoldsBeforeTheUpgradeIsFinalized(t *testing.T) {
	rig.InOwnProcess(t, func() {
		format.Activate(format.Oldest)
		require.False(t, fundingIsBumped(t, 5_000))
		require.True(t, fundingIsBumped(t, 0))
	})
}
