// Package monitor serves one machine's Prometheus metrics, health and readiness. It never waits long for a
// group, so it answers when the node cannot.
package monitor

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/app/release"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
)

// Metrics counts a node's events, and reads the rest from the node at each scrape.
type Metrics struct {
	splices, settlements, payments *prometheus.CounterVec
	wakes                          prometheus.Counter
	pauses                         prometheus.Histogram
	unchosen                       prometheus.Gauge
}

// NewMetrics comes before the node starts, so that Observe misses nothing.
func NewMetrics() *Metrics {
	byStatus := func(name, help string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"status"})
	}
	var buckets []float64
	for _, bound := range meter.Bounds {
		buckets = append(buckets, bound.Seconds())
	}
	return &Metrics{
		splices:     byStatus("spliced_splices_total", "Times that one of this node's splice requests reached a status."),
		settlements: byStatus("spliced_settlements_total", "Settlements that ended."),
		payments:    byStatus("spliced_payments_total", "Times that one of this node's own payments reached a status."),
		wakes:       prometheus.NewCounter(prometheus.CounterOpts{Name: "spliced_wakes_total", Help: "Wake events, for any reason."}),
		unchosen: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "spliced_services_unchosen", Help: "How many of a vault and a tower a node on mainnet has neither named nor declined.",
		}),
		pauses: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "spliced_pause_seconds", Help: "How long splices paused channels.", Buckets: buckets,
		}),
	}
}

// NoteUnchosen says how many services the settings neither name nor decline.
func (m *Metrics) NoteUnchosen(services int) { m.unchosen.Set(float64(services)) }

// Observe is an op.Observer.
func (m *Metrics) Observe(event any) {
	switch e := event.(type) {
	case *op.Splice:
		m.splices.WithLabelValues(string(e.Status)).Inc()
	case *op.Settlement:
		// Any change of an open settlement is reported, so its steps cannot be counted.
		if e.Status == op.SettlementLocked || e.Status == op.SettlementAbandoned {
			m.settlements.WithLabelValues(string(e.Status)).Inc()
		}
	case *op.Payment:
		m.payments.WithLabelValues(string(e.Status)).Inc()
	case *op.Wake:
		m.wakes.Inc()
	case *op.Pause:
		m.pauses.Observe(e.End.Sub(e.Start).Seconds())
	}
}

// Handler serves the metrics.
func (m *Metrics) Handler(n *node.Node, certificate Certificate) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(m.splices, m.settlements, m.payments, m.wakes, m.pauses, m.unchosen, scraper{n}, &censor{node: n}, upkeep{n, certificate},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

// scraper is the prometheus.Collector of what the node keeps count of itself.
type scraper struct{ node *node.Node }

func (s scraper) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, to) }

func (s scraper) Collect(to chan<- prometheus.Metric) {
	gauge := func(name, help string, labels prometheus.Labels, value int) {
		gauges(to).set(name, help, labels, float64(value))
	}
	cluster := s.node.Cluster()
	roles := map[core.Role]int{core.Leader: 0, core.Follower: 0, core.Waiting: 0, core.Copying: 0, core.Elsewhere: 0}
	leaderless, blocked, sidelining, damaged, backfilling := 0, 0, 0, 0, 0
	for _, g := range cluster.Groups {
		roles[g.Role]++
		leaderless += count(g.Leader < 0)
		blocked += count(g.Blocked)
		damaged += count(g.Damaged)
		backfilling += count(g.LacksHistory)
		sidelining += count(g.Membership.Sidelined() != core.Nobody)
	}
	for role, n := range roles {
		gauge("spliced_groups", "Groups, by this machine's role in them.", prometheus.Labels{"role": string(role)}, n)
	}
	gauge("spliced_groups_without_leader", "Groups for which this machine knows no leader.", nil, leaderless)
	gauge("spliced_groups_blocked", "Groups that have no safe way on until a machine returns or the operator acts.", nil, blocked)
	gauge("spliced_groups_damaged", "Groups whose replica on this machine is damaged, and awaits repair.", nil, damaged)
	gauge("spliced_groups_backfilling", "Groups in which this machine votes, and has yet to copy the penalty history.", nil, backfilling)
	gauge("spliced_groups_with_sidelined", "Groups that have sidelined a silent machine.", nil, sidelining)
	gauge("spliced_cluster_replicas", "The replicas that each group should have.", nil, min(cluster.Replicas, len(cluster.Machines)))
	gauge("spliced_groups_under_replicated", "Groups with fewer replicas than the operator has asked for.", nil, cluster.Shortfall.UnderReplicated)
	gauge("spliced_groups_zone_majority", "Groups that have a majority in one zone.", nil, cluster.Shortfall.ZoneMajority)
	gauge("spliced_groups_zone_dependent", "Groups that would stop if one zone were lost.", nil, cluster.Shortfall.ZoneDependent)
	gauge("spliced_shards", "Shards that own slots.", nil, len(cluster.Map.Owners()))
	var oldest time.Duration
	for _, m := range cluster.Moves {
		oldest = max(oldest, time.Since(m.Began))
	}
	gauge("spliced_moves_open", "Splits of shards that are under way.", nil, len(cluster.Moves))
	gauge("spliced_oldest_move_seconds", "For how long the oldest of them has been.", nil, int(oldest.Seconds()))
	gauge("spliced_cluster_settled", "1 if a machine may be stopped.", nil, count(cluster.Unsettled == ""))
	gauge("spliced_cluster_format", "The format of what this machine stores and sends the others.", nil, int(cluster.Machines[cluster.Self].Version.Format))
	for _, stage := range []node.UpgradeStage{node.MixedReleases, node.Unfinalized, node.Migrating} {
		gauge("spliced_upgrade", "1 while a rolling upgrade is at that stage.", prometheus.Labels{"stage": string(stage)}, count(cluster.Upgrade() == stage))
	}
	for _, m := range cluster.Machines {
		if !m.Drained {
			gauge("spliced_machine_reachable", "1 if this machine has a link to that one.",
				prometheus.Labels{"machine": strconv.Itoa(m.Number)}, count(m.Reachable))
			gauge("spliced_machine_unfit", "1 if that machine says that it should not lead.",
				prometheus.Labels{"machine": strconv.Itoa(m.Number)}, count(m.Unfit != ""))
			for _, part := range balance.Parts {
				gauge("spliced_machine_slow", "1 while that machine gives up its leads because that part of it is slow.",
					prometheus.Labels{"machine": strconv.Itoa(m.Number), "part": string(part)}, count(m.Speed.Slow == part))
			}
			gauge("spliced_machine_handicap_percent", "How much of an even share of the leads that machine goes without.",
				prometheus.Labels{"machine": strconv.Itoa(m.Number)}, m.Speed.Handicap)
		}
	}
	collectLeads(to, s.node.Meter())
	gauge("spliced_block_height", "The chain server's tip.", nil, int(s.node.Info().Height))
	gauge("spliced_blocks_behind", "Blocks of the chain server's that a group which this machine leads has not read.", nil, int(s.node.Unread()))
	sight := s.node.Sight()
	for _, kind := range chain.UnsyncedCauses {
		gauge("spliced_chain_blind", "1 while this machine cannot see the chain for that reason, and takes no new payment.",
			prometheus.Labels{"reason": string(kind)}, count(sight.ChainUnsynced == kind))
	}
	collectMachine(to, s.node)
	collectMemory(to)
	collectFaults(to, s.node)
	collectOnionMessages(to, s.node.OnionMessages())
	if g, err := s.node.Graph(); err == nil {
		collectGraph(to, g.Status())
	}
	collectPayer(to, s.node.CountedHere)
	collectForwards(to, s.node.ForwardedHere())
	failures := prometheus.NewDesc("spliced_forward_failures_total", "Forwarded payments that failed.", []string{"cause"}, nil)
	for cause, n := range s.node.FailedHere() {
		to <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(n), string(cause))
	}
}

type gauges chan<- prometheus.Metric

func (to gauges) set(name, help string, labels prometheus.Labels, value float64) {
	to <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
}

func collectMachine(to gauges, n *node.Node) {
	space := n.Space()
	to.set("spliced_disk_size_bytes", "The size of the data directory's file system.", nil, float64(space.Size))
	to.set("spliced_disk_free_bytes", "What is free of it.", nil, float64(space.Free))
	to.set("spliced_disk_needed_bytes", "With less than this free, the machine takes no new payment.", nil, float64(space.Needed))
	if n.Info().Coordinator {
		to.set("spliced_disk_ballast_bytes", "What a hub's machine has set aside there, to start again if the disk fills.", nil, float64(space.Ballast))
	}
	to.set("spliced_short_of_disk", "1 while this machine refuses new payments for want of disk space.", nil, float64(count(n.ShortOfSpace())))
	to.set("spliced_remote_mark_failing", "1 while this machine cannot reach its freshness mark in the vault.", nil, float64(count(n.RemoteMarkFailing())))
	limit, refused := n.Admission()
	to.set("spliced_admission_limit", "The payments that this machine lets be in flight while it is overloaded, and otherwise 0.", nil, float64(limit))
	refusals := prometheus.NewDesc("spliced_admission_refusals_total", "Requests to pay that it refused because that limit was reached.", nil, nil)
	to <- prometheus.MustNewConstMetric(refusals, prometheus.CounterValue, float64(refused))
	labels := prometheus.Labels{"version": release.Version(), "format": strconv.Itoa(int(format.Newest))}
	to.set("spliced_build_info", "Always 1. Its labels are the program's version and the newest format that it knows.", labels, 1)
}

func collectLeads(to chan<- prometheus.Metric, m *core.Meter) {
	counter := func(name, help string, value int64) {
		to <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	counter("spliced_elections_total", "Leads that this machine won by an election.", m.Elections.Load())
	counter("spliced_handovers_total", "Leads that this machine began to hand over.", m.Handovers.Load())
	counter("spliced_slow_handovers_total", "Those of them that were because it is slower than the others.", m.SlowHandovers.Load())
}

func collectForwards(to chan<- prometheus.Metric, f meter.Forwards) {
	ended := prometheus.NewDesc("spliced_forwards_total", "Forwarded payments that ended.", []string{"outcome"}, nil)
	to <- prometheus.MustNewConstMetric(ended, prometheus.CounterValue, float64(f.Settled), "settled")
	to <- prometheus.MustNewConstMetric(ended, prometheus.CounterValue, float64(f.Failed), "failed")
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, bound := range meter.Bounds {
		within += f.Latency.Counts[i]
		buckets[bound.Seconds()] = within
	}
	latency := prometheus.NewDesc("spliced_forward_seconds", "Time from offering a forwarded payment to its preimage.", nil, nil)
	to <- prometheus.MustNewConstHistogram(latency, f.Latency.Count(), f.Latency.Seconds, buckets)
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
