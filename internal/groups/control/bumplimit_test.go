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

func TestAFeeLimitFromBeforeTheUpgradeOutlastsARestart(t *testing.T) {
	rig.InOwnProcess(t, func() {
		format.Activate(format.Oldest)
		for _, c := range []struct {
			limit  ln.Sat
			rate   ln.FeeRate
			bumped bool
		}{{5_000, 0, false}, {500_000, 0, true}, {ln.MaxMoney, 0, true}, {500_000, 2 * ln.MinFeeRate, false}} {
			w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
			call := hub.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: phones[0].ID, Capacity: 1_000_000}}, FeeLimit: c.limit, FeeRate: c.rate})
			w.Advance(time.Minute)
			rig.Answer[op.Opened](w, call)
			hub.Crash()
			w.Advance(time.Minute)
			w.Chain.SetFeeRate(20 * w.Chain.FeeRate())
			w.Mine(6)
			require.Equal(t, c.bumped, len(w.Chain.Mempool()) == 0, c)
		}
	})
}

func TestOneCallersFeeLimitHoldsUpNoOthersBump(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{})
	ample := hub.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: phones[0].ID, Capacity: 1_000_000}}, FeeLimit: 500_000})
	tight := hub.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: phones[1].ID, Capacity: 1_000_000}}, FeeLimit: 5_000})
	w.Advance(time.Minute)
	funding := rig.Answer[op.Opened](w, ample).TxID
	rig.Answer[op.Opened](w, tight)
	w.Chain.SetFeeRate(20 * w.Chain.FeeRate())
	w.Mine(6)
	require.NotContains(t, w.Chain.Mempool(), funding)
}
