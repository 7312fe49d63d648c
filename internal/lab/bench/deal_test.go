package bench

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/workload"
)

func TestEachWorkerOfThePeersGetsALikeShareOfThePayments(t *testing.T) {
	const processes, workers = 2, 3
	data, err := os.ReadFile("../../../workloads/benchmark/rush.toml")
	require.NoError(t, err)
	w, err := workload.Parse(data)
	require.NoError(t, err)
	b, err := New(w, Options{Shape: Shape{Scale: 0.3, Load: 1, PeerProcesses: processes}})
	require.NoError(t, err)
	workerOf, ends := map[int]int{}, make([]int, processes*workers)
	for i, h := range newCrowd(b, 0).hands {
		require.True(t, slices.IsSorted(h.peers))
		for tenant, peer := range b.Plan.Part(h.peers).ByTraffic {
			workerOf[peer] = i*workers + tenant%workers
		}
	}
	require.Len(t, workerOf, len(b.Plan.Peers))
	for p := range b.Plan.Payments() {
		ends[workerOf[b.Plan.Channels[p.From].Peer]]++
		ends[workerOf[b.Plan.Channels[p.To].Peer]]++
	}
	require.Less(t, float64(slices.Max(ends)*len(ends))/float64(2*b.Plan.Count), 1.1, ends)
}
