package electrum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/ln"
)

func TestARateThatNoServerRepeatsBecomesUnknown(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		require.False(w, w.sight().Unpriced)
		w.sim.SetFeeRate(0)
		w.mine(6)
		require.True(w, w.sight().Unpriced)
		w.sim.SetFeeRate(ln.SatPerVByte(5))
		w.mine(1)
		require.False(w, w.sight().Unpriced)
	})
}

func TestAStalledServersEstimateHasNoSay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.Servers[hubs].Independent = true
		w.start()
		w.fronts[hubs].Tell(simchain.Stall)
		w.sim.SetFeeRate(ln.SatPerVByte(60))
		w.mine(5)
		require.Equal(w, ln.SatPerVByte(60), w.client.FeeRate())
	})
}

func TestASpikesRateIsForgottenAfterADayWithNoEstimate(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sim.SetFeeRate(ln.SatPerVByte(300))
		w.start()
		w.sim.SetFeeRate(0)
		w.mine(rateMemory + 1)
		require.Equal(w, ln.SatPerVByte(10), w.client.FeeRate())
	})
}
