package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

func TestALeaderThatNobodyCanReplaceOutlastsItsPartnersStall(t *testing.T) {
	w := running(t, 1, 1)
	w.machines[2].crash()
	w.sideline(2)
	w.machines[1].frozen = w.now.Add(5 * time.Second)
	w.run(4*time.Second, nil)
	require.Contains(t, w.machines[0].status().Reason, "nothing is committed")
	w.put(0)
	w.run(time.Second, nil)
	require.Equal(t, 1, w.seen["leaderships"])
	require.Empty(t, w.machines[0].status().Reason)

	w.machines[1].crash()
	require.True(t, w.run(8*time.Second, func() bool { return w.machines[0].status().Blocked }), "the alert does not wait for it to step down")
	w.run(15*time.Second, nil)
	require.Equal(t, core.Nobody, w.machines[0].status().Leader, "it does not wait for good")
}

func TestASurvivorThatStallsTakesNoLeadFromTheOther(t *testing.T) {
	for seed := range uint64(16) {
		w := running(t, seed, 6)
		w.machines[2].crash()
		w.run(15*time.Second, nil)
		stalled, healthy := w.machines[seed%2], w.machines[1-seed%2]
		stall, before := []time.Duration{3 * time.Second, 15 * time.Second}[seed/2%2], healthy.leads()
		w.load(stall+2*time.Second, 10)
		stalled.frozen = w.now.Add(stall)
		w.run(stall+5*time.Second, nil)
		require.GreaterOrEqual(t, healthy.leads(), before, "seed %d", seed)
		require.Equal(t, 6, healthy.leads()+stalled.leads(), "seed %d", seed)
	}
}

// underLoss cuts the leader off, after every machine has been told that the links to it lose packets.
func underLoss(t *testing.T, lossy bool) *world {
	w := running(t, 1, 1)
	for _, other := range []int{1, 2} {
		w.machines[0].life.core.SetLossy(other, lossy)
		w.machines[other].life.core.SetLossy(0, lossy)
	}
	w.isolate(0)
	return w
}

func TestASilenceThatLossMayExplainEndsALeadOnlyLate(t *testing.T) {
	for lossy, leaderships := range map[bool]int{true: 1, false: 2} {
		w := underLoss(t, lossy)
		w.run(5*time.Second, nil)
		require.Equal(t, lossy, w.machines[0].status().Role == core.Leader)
		clear(w.cut)
		w.run(time.Second, nil)
		w.put(0)
		require.Equal(t, leaderships, w.seen["leaderships"])
	}

	w := underLoss(t, true)
	w.run(10*time.Second, nil)
	w.put(1)
	require.NotEqual(t, core.Leader, w.machines[0].status().Role)
}

func TestLossDoesNotDelayTheHeirsOfAProcessThatHasEnded(t *testing.T) {
	w := underLoss(t, true)
	w.bereave()
	require.Equal(t, 2, w.seen["leaderships"])
}
