package bench

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// sparse has phones that stay offline throughout, that are woken, and that come and go. Its routing peer stays.
const sparse = `
seed = 7
duration_s = 16
warmup_s = 1
phones = {count = 120, capacity_sat = 2_000_000, rtt_ms = 10, session_s = [2, 40], wake_s = 0.2}
merchants = {count = 3, channels = 2, capacity_sat = 9_000_000}
routing_peers = {count = 1, capacity_sat = 9_000_000}
flow = [
  {from = "all", to = "merchants", rate = 8, amount_sat = [500, 20_000, 50_000]},
  {from = "all", to = "phones", rate = 2, amount_sat = 700},
  {from = "outside", to = "merchants", rate = 1, amount_sat = 5000},
]
splice = [{at_s = 1.5, requests = 4}]
fault = [{at_s = 8, kind = "kill", for_s = 3}]
chain = {block_s = 0.4}
limits = {pause_ms = 60_000, extra_txs = 9}
`

func TestPeersThatComeInTurnsAreAllAudited(t *testing.T) {
	takeTurn(t)
	f := newFarm(t, sparse, Shape{HubShards: 3, PeerHosts: 2, PeerProcesses: 3, TurnSize: 16, Close: 6})
	f.options.Keep = true
	for role, hosts := range map[Role]int{Hub: 3, Peers: 2} {
		for index := range hosts {
			f.start(t.Context(), f.host(role, index, t.TempDir()))
		}
	}
	b := f.host(Lead, 0, t.TempDir())
	result := b.Run(t.Context())
	require.Empty(t, result.Failures)
	require.Equal(t, audit.Exact, result.Balances)
	require.Len(t, b.Record.Finals, 2*len(b.Plan.Channels))
	require.Len(t, b.Record.Wallets, len(b.Plan.Peers))
	require.GreaterOrEqual(t, result.Reconnections, 2*len(b.Plan.Channels), "every channel was reestablished")
	require.Less(t, result.Connections, len(b.Plan.Peers)/2)
	require.Equal(t, 6, result.Closed)
	require.Positive(t, result.Outside.Received)
	require.Positive(t, result.Outages[0].Failover)
	require.Positive(t, result.Growth.Balance)
	require.Zero(t, result.Growth.InMemory)

	// The audit is as strict with a phone that was not seen between its two turns.
	absent := find(b.Record.Sleeps, func(s record.Sleep) bool { return s.Start == 0 && s.End > b.Record.Drained }).Peer
	id := b.Record.Channels[b.Plan.Peers[absent].Channels[0]].ID
	itsOwn := func(s record.Snapshot) bool { return s.Channel.ID == id && !s.Hub }
	judge := judgeOfCopies(t, b)
	for want, doctor := range map[string]func(*record.Run){
		"has balances of":    func(r *record.Run) { find(r.Finals, itsOwn).Channel.Local++ },
		"missing at one end": func(r *record.Run) { r.Finals = slices.DeleteFunc(r.Finals, itsOwn) },
		"to converge": func(r *record.Run) {
			r.Returned += time.Minute
			r.States = slices.DeleteFunc(r.States, func(s record.State) bool { return s.Channel == id })
		},
	} {
		require.Contains(t, strings.Join(judge(doctor).Failures, "\n"), want)
	}
}

func benchmarkFile(t *testing.T, name string) *workload.Workload {
	data, err := os.ReadFile("../../../workloads/benchmark/" + name)
	require.NoError(t, err)
	w, err := workload.Parse(data)
	require.NoError(t, err)
	return w
}

func TestTheDefaultHubHasRoomForThePeersThatAreOnline(t *testing.T) {
	for _, c := range []struct {
		file            string
		load            float64
		machines, turns int
	}{{"million.toml", 0.15, 4, 84}, {"million.toml", 1, 5, 84}, {"harbor.toml", 1, 3, 1}} {
		l, err := Options{Shape: Shape{Scale: 1, Load: c.load}}.spread(benchmarkFile(t, c.file))
		require.NoError(t, err)
		require.Equal(t, []int{c.machines, c.turns}, []int{l.HubMachines, l.turns()}, c)
	}
}

func TestHubMachinesHaveTheirOwnCoresIfOneMayStop(t *testing.T) {
	if runtime.NumCPU() < 3 {
		t.Skip("needs a core for each of three machines")
	}
	for file, want := range map[string]int{"peak-loss.toml": 1, "harbor.toml": 3} {
		l, err := Options{Shape: Shape{Scale: 1, Load: 1, HubCores: 3}}.spread(benchmarkFile(t, file))
		require.NoError(t, err)
		require.Len(t, l.cpusOf(2), want, file)
		require.Subset(t, slices.Concat(l.cpusOf(0), l.cpusOf(1), l.cpusOf(2)), l.hubCPUs, file)
	}
}
