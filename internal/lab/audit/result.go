package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// Result is a run's verdict and figures. docs/internals/lab.md describes the keys.
type Result struct {
	Pass     bool     `json:"pass"`
	Failures []string `json:"failures"`

	Scale         float64 `json:"scale"`
	Load          float64 `json:"load"`
	HubMachines   int     `json:"hub_machines"`
	HubCores      int     `json:"hub_cores"`
	OwnCores      bool    `json:"own_cores"`
	HubShards     int     `json:"hub_shards"`
	HubWorkers    int     `json:"hub_workers"`
	Channels      int     `json:"channels"`
	PeerProcesses int     `json:"peer_processes"`
	LonePeers     int     `json:"lone_peers"`
	Hosts         int     `json:"hosts"`
	Replicas      int     `json:"replicas"`
	FileSystem    string  `json:"file_system"`
	OnionBytes    int     `json:"onion_bytes"`
	Curve         string  `json:"curve"`
	Connections   int     `json:"connections"`
	Opening       float64 `json:"open_s"`

	Scheduled        int              `json:"payments_scheduled"`
	Payments         int              `json:"payments_measured"`
	PaymentsPerS     float64          `json:"payments_per_s"`
	PaymentsPerCoreS float64          `json:"payments_per_s_per_core"`
	SettledShare     float64          `json:"settled_share"`
	DustShare        float64          `json:"dust_share"`
	Retries          int              `json:"retries"`
	Refusals         map[op.Code]int  `json:"refusals"`
	GaveUp           map[string]int   `json:"gave_up"`
	ClassPayments    map[Class]int    `json:"class_payments"`
	P50              map[Class]Millis `json:"p50_ms"`
	P99              map[Class]Millis `json:"p99_ms"`
	P50Added         Millis           `json:"p50_added_ms"`
	P99Added         Millis           `json:"p99_added_ms"`
	P99Admitted      Millis           `json:"p99_admitted_ms"`
	P99Unexcused     Millis           `json:"p99_unexcused_ms"`
	LeastPerS        float64          `json:"least_payments_per_s"`
	P99Lag           Millis           `json:"p99_generator_lag_ms"`
	MaxLag           Millis           `json:"max_generator_lag_ms"`
	Outcomes         Outcomes         `json:"all_payments"`
	Surge            Surge            `json:"surge,omitzero"`

	HubCPUSeconds       float64 `json:"hub_cpu_s"`
	HubWaitSeconds      float64 `json:"hub_cpu_wait_s"`
	HubCPUPerPayment    float64 `json:"hub_cpu_us_per_payment"`
	HubBytesPerPayment  float64 `json:"hub_disk_bytes_per_payment"`
	HubRecordBytes      float64 `json:"hub_record_bytes_per_payment"`
	HubAllocations      float64 `json:"hub_allocations_per_payment"`
	HubAllocatedBytes   float64 `json:"hub_allocated_bytes_per_payment"`
	HubPeakRSS          int64   `json:"hub_peak_rss_bytes"`
	HubForwardingIncome int64   `json:"hub_forwarding_fees_msat"`
	PeerCPUPerPayment   float64 `json:"peer_cpu_us_per_payment"`
	LoneRSS             Sizes   `json:"lone_peer_rss_bytes,omitzero"`
	LonePrivate         Sizes   `json:"lone_peer_private_bytes,omitzero"`
	ClockDoubt          Millis  `json:"max_clock_error_ms"`

	MaxPause           Millis  `json:"max_pause_ms"`
	P99Pause           Millis  `json:"p99_pause_ms"`
	Pauses             int     `json:"pauses_judged"`
	MaxConverge        float64 `json:"max_converge_s"`
	Drain              float64 `json:"drain_s"`
	Settlements        int     `json:"settlements"`
	LargestSettlement  int     `json:"largest_settlement"`
	MaxCandidates      int     `json:"max_candidates"`
	Locked             int     `json:"splices_locked"`
	Misbehaviours      int     `json:"misbehaviours"`
	CommitmentsChecked int     `json:"commitments_checked"`

	Balances           Balances `json:"balances,omitzero"`
	UnfinishedChannels int      `json:"unfinished_channels"`
	UnfinishedWallets  int      `json:"unfinished_wallets"`

	Growth        Growth `json:"offline,omitzero"`
	SlowestScrape Millis `json:"slowest_scrape_ms"`

	Outside   Outside   `json:"outside,omitzero"`
	Newcomers Onboarded `json:"newcomers,omitzero"`

	Suspensions int `json:"suspensions"`
	Scrapes     int `json:"scrapes"`
	Events      int `json:"events"`
	Wakes       int `json:"wakes"`

	Leads

	Faults         int   `json:"faults"`
	Reorgs         int   `json:"reorgs"`
	Overrides      int   `json:"overrides"`
	UnflushedBytes int64 `json:"unflushed_bytes_lost"`
	Recounts       int   `json:"restarts_checked"`
	Reconnections  int   `json:"reconnections_checked"`
	Closed         int   `json:"channels_closed"`

	Machines   []Machine   `json:"machines"`
	Outages    []Outage    `json:"outages"`
	Broadcasts []Broadcast `json:"broadcasts"`
	Timeline   []Second    `json:"timeline"`

	SlowPeriods []SlowPeriod `json:"slow_periods,omitempty"`
	// PeersStalled says that most slow payments were in periods through which the peers stalled. It excuses none.
	PeersStalled bool `json:"peers_stalled"`
}

// Leads counts how groups changed their leaders. SlowMoves are among the Handovers.
type Leads struct {
	Elections int64 `json:"elections"`
	Handovers int64 `json:"handovers"`
	SlowMoves int64 `json:"moves_for_slowness"`
}

func leadsOf(c record.Counters) Leads { return Leads{c.Elections, c.Handovers, c.SlowHandovers} }

// Sizes sums up the memory of some processes.
type Sizes struct {
	Median int64 `json:"p50"`
	Max    int64 `json:"max"`
}

func sizes(all []record.Memory, of func(record.Memory) int64) Sizes {
	if len(all) == 0 {
		return Sizes{}
	}
	sorted := slices.SortedFunc(slices.Values(all), func(a, b record.Memory) int { return cmp.Compare(of(a), of(b)) })
	return Sizes{of(sorted[(len(all)-1)/2]), of(sorted[len(all)-1])}
}

// Outage is a fault that opened a fault window.
type Outage struct {
	Kind workload.FaultKind `json:"kind"`
	// Machine is nil for one that hit them all, and End for one that never ended.
	Machine *int     `json:"machine"`
	Outside bool     `json:"outside"`
	Start   float64  `json:"start_s"`
	End     *float64 `json:"end_s"`
	// Zone says that the other machines of its zone were hit with it.
	Zone bool `json:"zone,omitzero"`
	// Converge is the time until its last channel had converged.
	Converge float64 `json:"converge_s"`
	// Failover runs from the same moment until every shard had answered.
	Failover Millis `json:"failover_ms,omitzero"`
	// These are the p99 latencies of payments between the other machines' channels, just before and after it.
	SparedBefore Millis `json:"p99_spared_before_ms,omitzero"`
	SparedAfter  Millis `json:"p99_spared_after_ms,omitzero"`
	// These are the latencies of payments over its own channels that were due in its first second.
	HitP50 Millis `json:"p50_hit_ms,omitzero"`
	HitP99 Millis `json:"p99_hit_ms,omitzero"`
	// Window has the payments that were unfinished in its fault window, and Return those in the 10 s after its end.
	WindowEnd float64  `json:"window_end_s"`
	Window    Outcomes `json:"in_window"`
	Return    Outcomes `json:"at_return"`
	// Goodput is the successes a second while it lasted. Recovery runs from where Converge does until new payments were normal.
	Goodput  float64 `json:"goodput_per_s"`
	Recovery Millis  `json:"recovery_ms"`

	down span
}

// Broadcast is the time from an order until the chain had the transaction that it asked for.
type Broadcast struct {
	Settlement uint64 `json:"settlement"`
	// Round is 0 for the order to settle, and n for the nth bump.
	Round   int     `json:"round"`
	Ordered float64 `json:"ordered_s"`
	Members int     `json:"members"`
	Took    Millis  `json:"took_ms"`
}

// Second is what happened in the second from T.
type Second struct {
	T            int    `json:"t_s"`
	Payments     int    `json:"payments"`
	Late         int    `json:"late"`
	Offered      int    `json:"offered"`
	Refused      int    `json:"refused"`
	Failed       int    `json:"failed"`
	Slow         int    `json:"slow"`
	P50Added     Millis `json:"p50_added_ms"`
	P99Added     Millis `json:"p99_added_ms"`
	P99Admitted  Millis `json:"p99_admitted_ms"`
	HubCPU       int64  `json:"hub_cpu_us"`
	HubWait      int64  `json:"hub_cpu_wait_us"`
	HubDiskBytes int64  `json:"hub_disk_bytes"`
	HubRSS       int64  `json:"hub_rss_bytes"`
	HubHeap      int64  `json:"hub_heap_bytes"`
	HubLiveHeap  int64  `json:"hub_live_heap_bytes"`
	PeerCPU      int64  `json:"peer_cpu_us"`
	Leads
	Machines  []Machine `json:"machines,omitempty"`
	PeerHosts []Host    `json:"peers_hosts,omitempty"`
}

// Millis is a time that is written in milliseconds, or as null if it is infinite.
type Millis time.Duration

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if time.Duration(m) >= workload.Forever {
		return []byte("null"), nil
	}
	return json.Marshal(float64(time.Duration(m).Microseconds()) / 1000)
}

func (m Millis) String() string {
	if time.Duration(m) >= workload.Forever {
		return "infinite"
	}
	return fmt.Sprint(time.Duration(m).Milliseconds(), " ms")
}

// NewResult returns a result that has not passed and has no measurements.
func NewResult(plan *workload.Schedule, rig record.Rig) *Result {
	return &Result{
		Failures: []string{}, Scale: plan.Scale, Load: plan.Load, Channels: len(plan.Channels), Scheduled: plan.Count,
		HubMachines: rig.HubMachines, HubCores: rig.HubCores, HubShards: rig.HubShards, HubWorkers: rig.HubWorkers, PeerProcesses: rig.PeerProcesses,
		Replicas: rig.Replicas, FileSystem: rig.FileSystem, OnionBytes: rig.OnionBytes, Curve: rig.Curve,
		ClassPayments: map[Class]int{}, P50: map[Class]Millis{}, P99: map[Class]Millis{}, Timeline: []Second{},
		Refusals: map[op.Code]int{}, GaveUp: map[string]int{},
		Broadcasts: []Broadcast{}, Outages: []Outage{}, OwnCores: rig.OwnCores, Hosts: rig.Hosts, LonePeers: rig.LonePeers,
	}
}

// second returns the timeline's entry for time t, or nil if it has none.
func (a *auditor) second(t time.Duration) *Second {
	r, n := a.result, int(t/time.Second)
	if t < 0 || t > a.run.Drained {
		return nil
	}
	for len(r.Timeline) <= n {
		r.Timeline = append(r.Timeline, Second{T: len(r.Timeline)})
	}
	return &r.Timeline[n]
}

func (a *auditor) measureUsage() {
	r, usage := a.result, a.run.Usage
	r.HubPeakRSS, r.Drain = a.run.PeakRSS, (a.run.Drained - a.plan.Duration).Seconds()
	r.Opening, r.ClockDoubt = a.run.Opening.Seconds(), Millis(a.run.ClockDoubt)
	r.Scrapes, r.Events, r.Wakes = a.run.Scrapes, a.run.Events, a.run.Wakes
	r.Machines = a.machines(int(a.plan.Warmup/time.Second), int(a.plan.Duration/time.Second))
	r.LoneRSS = sizes(a.run.Lone, func(m record.Memory) int64 { return m.RSS })
	r.LonePrivate = sizes(a.run.Lone, func(m record.Memory) int64 { return m.Private })
	var bytes, peerSeconds, logged, allocations, allocated float64
	for i := 1; i < len(usage); i++ {
		cpu, written := usage[i].CPU-usage[i-1].CPU, usage[i].DiskBytes-usage[i-1].DiskBytes
		wait, start := usage[i].Wait-usage[i-1].Wait, time.Duration(i-1)*time.Second
		peerCPU := usage[i].PeerCPU - usage[i-1].PeerCPU
		counted := usage[i].Plus(-1, usage[i-1].Counters)
		r.Leads = leadsOf(usage[i].Plus(-1, usage[0].Counters))
		if s := a.second(start); s != nil {
			s.Leads, s.Machines, s.PeerHosts = leadsOf(counted), a.machines(s.T, s.T+1), a.peerHosts(s.T)
			s.HubRSS, s.HubHeap, s.HubLiveHeap, s.PeerCPU = usage[i].RSS, usage[i].Heap, usage[i].LiveHeap, peerCPU.Microseconds()
			s.HubCPU, s.HubWait, s.HubDiskBytes = cpu.Microseconds(), wait.Microseconds(), written
		}
		measured := max(0, min(start+time.Second, a.plan.Duration)-max(start, a.plan.Warmup)).Seconds()
		r.HubCPUSeconds += measured * cpu.Seconds()
		r.HubWaitSeconds += measured * wait.Seconds()
		bytes += measured * float64(written)
		peerSeconds += measured * peerCPU.Seconds()
		logged += measured * float64(counted.Logged)
		allocations += measured * float64(counted.Allocations)
		allocated += measured * float64(counted.Allocated)
	}
	if r.Payments > 0 {
		r.HubCPUPerPayment, r.HubBytesPerPayment = r.HubCPUSeconds*1e6/float64(r.Payments), bytes/float64(r.Payments)
		r.PeerCPUPerPayment = peerSeconds * 1e6 / float64(r.Payments)
		r.HubRecordBytes = logged / float64(r.Payments*max(1, r.Replicas))
		r.HubAllocations, r.HubAllocatedBytes = allocations/float64(r.Payments), allocated/float64(r.Payments)
	}

	type change struct {
		at time.Duration
		by int
	}
	var changes []change
	for _, c := range a.run.Connections {
		if c.End > 0 && c.Start <= a.run.Drained {
			changes = append(changes, change{c.Start, 1}, change{c.End, -1})
		}
	}
	slices.SortFunc(changes, func(x, y change) int { return cmp.Or(cmp.Compare(x.at, y.at), x.by-y.by) })
	open := 0
	for _, c := range changes {
		open += c.by
		r.Connections = max(r.Connections, open)
	}
}
