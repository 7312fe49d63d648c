package bench

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// spread has a settlement with a bump, and no limit that a busy machine could break.
const spread = `
seed = 6
duration_s = 14
warmup_s = 1
phones = {count = 9, capacity_sat = 2_000_000, rtt_ms = 10}
merchants = {count = 2, channels = 2, capacity_sat = 9_000_000}
flow = [{from = "all", to = "all", rate = 10, amount_sat = [500, 20_000, 50_000]}]
splice = [{at_s = 1.5, requests = 6, bumps_s = [2.5], mine_s = 9}]
chain = {block_s = 0.4}
limits = {pause_ms = 60_000, extra_txs = 9}
`

// farm is the hosts of one run, all on loopback.
type farm struct {
	*testing.T
	file    string
	options Options
	running sync.WaitGroup
}

func newFarm(t *testing.T, file string, shape Shape) *farm {
	port, err := proc.ReservePort()
	require.NoError(t, err)
	f := &farm{T: t, file: file, options: Options{Shape: shape, Lead: port.Addr}}
	t.Cleanup(func() {
		f.running.Wait()
		port.Close()
	})
	return f
}

// host is what a command line would make.
func (f *farm) host(role Role, index int, dir string) *Bench {
	o := f.options
	o.Role, o.Index, o.Dir = role, index, dir
	b, err := newBench(f.T, f.file, o)
	require.NoError(f, err)
	return b
}

// start runs a host, and returns what waits for its result.
func (f *farm) start(ctx context.Context, b *Bench) func() *audit.Result {
	result := make(chan *audit.Result, 1)
	f.running.Go(func() { result <- b.Run(ctx) })
	return func() *audit.Result { return <-result }
}

func TestHostsPlayOneWorkloadAndItsFaults(t *testing.T) {
	takeTurn(t)
	f := newFarm(t, spread+`fault = [
  {at_s = 1.5, step = "input_sig", kind = "kill", target = "settler", for_s = 1},
  {at_s = 8, kind = "kill", target = "all", for_s = 1},
  {at_s = 12, kind = "drop", share = 1, for_s = 1},
]`, Shape{PeerHosts: 2, LonePeers: 3, Close: 4})
	var others []func() *audit.Result
	for role, hosts := range map[Role]int{Hub: 3, Peers: 2} {
		for index := range hosts {
			others = append(others, f.start(t.Context(), f.host(role, index, t.TempDir())))
		}
	}
	lead := f.host(Lead, 0, t.TempDir())
	r := lead.Run(t.Context())
	require.Empty(t, r.Failures)
	require.Equal(t, []int{6, 3, 6, 3, 13, 4}, []int{r.Hosts, r.LonePeers, r.Locked, r.Faults, len(lead.Record.Channels), r.Closed})
	require.GreaterOrEqual(t, r.Recounts, len(lead.Record.Channels))
	require.Len(t, lead.Record.Lone, 3)
	require.Positive(t, r.Payments)
	require.Positive(t, r.HubCPUPerPayment)
	require.Positive(t, r.PeerCPUPerPayment)
	for _, result := range others {
		require.True(t, result().Pass)
	}
}

func TestHubHostsFailedFromOutsideAreRecordedAndAudited(t *testing.T) {
	takeTurn(t)
	f := newFarm(t, spread, Shape{Outside: true})
	f.start(t.Context(), f.host(Peers, 0, t.TempDir()))
	var dirs [3]string
	var stops [3]func()
	boot := func(n int) {
		ctx, stop := context.WithCancel(t.Context())
		result := f.start(ctx, f.host(Hub, n, dirs[n]))
		stops[n] = func() { stop(); result() }
	}
	for n := range dirs {
		dirs[n] = t.TempDir()
		boot(n)
	}
	lead := f.host(Lead, 0, t.TempDir())
	running, ended := context.WithCancel(t.Context())
	// line returns what waits for a line of progress, or for the end of a run that never writes it.
	line := func(word string) (await func()) {
		written, see := context.WithCancel(running)
		lead.Progress = io.MultiWriter(lead.Progress, onLine{word, see})
		return func() { <-written.Done() }
	}
	released, ending := line("is out"), line("10 s ")
	caughtUp := []func(){line("machine 0 has caught up"), line("machine 1 has caught up"), line("machine 2 has caught up")}
	var r *audit.Result
	f.running.Go(func() {
		defer ended()
		r = lead.Run(t.Context())
	})

	released()
	for _, stop := range stops {
		stop()
	}
	for n := range dirs {
		boot(n)
	}
	// After a blackout each machine needs both others. One that is lost before then rightly leaves the hub waiting.
	for _, await := range caughtUp {
		await()
	}
	ending()
	stops[1]()

	<-running.Done()
	require.Empty(t, r.Failures)
	require.Equal(t, 6, r.Locked)
	require.Positive(t, r.Reconnections)
	// A busy machine may freeze a host as well.
	kills := slices.DeleteFunc(r.Outages, func(o audit.Outage) bool { return o.Kind != workload.Kill })
	require.Len(t, kills, 2)
	require.True(t, kills[0].Outside && kills[0].Machine == nil && kills[0].End != nil, kills[0])
	require.True(t, *kills[1].Machine == 1 && kills[1].End == nil, kills[1])
}

func TestHostOfAnotherRunOrWithATakenIndexIsTurnedAway(t *testing.T) {
	takeTurn(t)
	f := newFarm(t, spread, Shape{})
	lead := f.start(t.Context(), f.host(Lead, 0, t.TempDir()))
	f.options.Close = 1
	require.Contains(t, f.host(Peers, 0, t.TempDir()).Run(t.Context()).Failures[0], "other options")
	f.options.Close = 0
	for range 2 {
		f.start(t.Context(), f.host(Peers, 0, t.TempDir()))
	}
	require.Contains(t, lead().Failures[0], "has been started before")
}

func TestOutagesAreWorkedOutFromBeats(t *testing.T) {
	const s = time.Second
	// beats runs from one time to another, and hears nobody in the span.
	beats := func(from, to time.Duration, deaf workload.Span) (all []beat) {
		for at := from; at <= to; at += pulseEvery {
			if all = append(all, beat{at, at}); deaf.Contains(at) {
				all[len(all)-1].Heard = deaf.Start
			}
		}
		return all
	}
	var never workload.Span
	fault := func(kind workload.FaultKind, machine int, from, to time.Duration) record.Fault {
		return record.Fault{Kind: kind, Machine: machine, Span: workload.Span{Start: from, End: to}, Outside: true}
	}
	require.Equal(t, []record.Fault{
		fault(workload.Kill, 0, 10*s, 15*s),
		fault(workload.Pause, 1, 20*s, 25*s),
		fault(workload.Partition, 2, 30*s, 35*s-pulseEvery),
		fault(workload.Kill, record.Every, 40*s, 45*s),
		fault(workload.Kill, 2, 60*s, workload.Forever),
	}, outages([]lives{
		// It is alone for 3 s after the blackout, which is no partition.
		{beats(0, 10*s, never), nil, beats(15*s, 41*s, never), beats(45*s, 101*s, workload.Span{Start: 45 * s, End: 48 * s})},
		{append(beats(0, 20*s, never), beats(25*s, 40*s, never)...), beats(48*s, 101*s, never)},
		{beats(0, 42*s, workload.Span{Start: 30 * s, End: 35 * s}), beats(48*s, 60*s, never)},
	}, 100*s))
}

func TestWakesCrossHostsAndOutliveTheMachineThatReadThem(t *testing.T) {
	takeTurn(t)
	f := newFarm(t, `
seed = 7
duration_s = 30
warmup_s = 1
phones = {count = 8, capacity_sat = 2_000_000, rtt_ms = 10, wake_s = 0.5}
merchants = {count = 2, capacity_sat = 9_000_000}
flow = [{from = "merchants", to = "merchants", rate = 2, amount_sat = 500}]
splice = [{at_s = 4, requests = 10, asleep_share = 1, bumps_s = [6], mine_s = 14}]
fault = [{at_s = 4, step = "broadcast", kind = "kill", target = "settler", for_s = 1}]
chain = {block_s = 1}
limits = {pause_ms = 60_000, extra_txs = 9}
`, Shape{PeerHosts: 2, HubShards: 6, FullOnions: true})
	for role, hosts := range map[Role]int{Hub: 3, Peers: 2} {
		for index := range hosts {
			f.start(t.Context(), f.host(role, index, t.TempDir()))
		}
	}
	lead := f.host(Lead, 0, t.TempDir())
	r := lead.Run(t.Context())
	require.Empty(t, r.Failures)
	require.Equal(t, 1366, r.OnionBytes)
	// Nobody pays the phones, so only the hub's events can have brought them after the failover.
	woken := map[int]bool{}
	for _, s := range lead.Record.Sleeps {
		if s.End > lead.Record.Faults[0].Start && s.End < lead.Plan.Duration {
			woken[s.Peer] = true
		}
	}
	require.Len(t, woken, 8)
}
