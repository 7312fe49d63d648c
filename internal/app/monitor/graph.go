package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborlane.example/spliced/internal/network/graph"
)

func collectGraph(to gauges, s graph.Status) {
	to.set("spliced_graph_synced", "1 once this machine has had a routing peer's whole graph.", nil, float64(count(s.Synced)))
	to.set("spliced_graph_channels", "Public channels in this machine's graph.", nil, float64(s.Channels))
	to.set("spliced_graph_nodes", "Nodes in this machine's graph.", nil, float64(s.Nodes))
	to.set("spliced_gossip_waiting", "Gossip messages that have yet to be verified, or checked on chain.", nil, float64(s.Waiting))
	to.set("spliced_gossip_muted_peers", "Routing peers whose gossip is ignored, because too much of it was false.", nil, float64(len(s.Muted)))

	counter := func(name, help string, labels prometheus.Labels, value float64) {
		to <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.CounterValue, value)
	}
	for outcome, n := range map[string]uint64{"accepted": s.Accepted, "ignored": s.Ignored, "invalid": s.Invalid, "dropped": s.Dropped} {
		counter("spliced_gossip_messages_total", "Announcements and updates that this machine has been sent.", prometheus.Labels{"outcome": outcome}, float64(n))
	}
	counter("spliced_graph_evictions_total", "Channels removed because the graph was full.", nil, float64(s.Evicted))
	counter("spliced_graph_lookup_failures_total", "Look-ups of public channels' fundings that the chain server failed.", nil, float64(s.FailedLookups))
	for outcome, n := range map[string]uint64{"found": s.RoutesFound, "no_route": s.RoutesNotFound, "refused": s.SearchesRefused} {
		counter("spliced_route_searches_total", "Route searches on this machine.", prometheus.Labels{"outcome": outcome}, float64(n))
	}
	counter("spliced_route_search_seconds_total", "The time that they took.", nil, s.SearchTime.Seconds())
}
