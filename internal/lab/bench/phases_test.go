package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/phases"
)

func TestRealPaymentsAreFollowedThroughTheirMessages(t *testing.T) {
	takeTurn(t)
	b, err := newBench(t, `
seed = 6
duration_s = 5
warmup_s = 0
phones = {count = 12, capacity_sat = 2_000_000, rtt_ms = 20}
merchants = {count = 2, capacity_sat = 9_000_000, rtt_ms = 10}
flow = [{from = "phones", to = "merchants", rate = 30, amount_sat = 1000}]
`, Options{Shape: Shape{HubShards: 3, PeerProcesses: 2}, Phases: true})
	require.NoError(t, err)
	require.Empty(t, b.Run(t.Context()).Failures)
	require.Len(t, b.Tables, 1)
	table, sum := b.Tables[0], 0.0
	for _, ms := range table.Typical.Phases {
		sum += ms
	}
	require.InDelta(t, table.Typical.All, sum, 0.001)
	for _, phase := range []phases.Phase{phases.Network, phases.Computing, phases.Gate, phases.PeersStep} {
		require.Positive(t, table.Typical.Phases[phase], phase)
	}
	require.Len(t, table.Machines, 3)
}
