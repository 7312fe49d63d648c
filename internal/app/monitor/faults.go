package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/groupkit/quarantine"
)

// collectFaults has the panics, the damage and the stopped shards that this machine has contained.
func collectFaults(to gauges, n *node.Node) {
	counter := func(name, help string, value int64) {
		to <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	m := n.Meter()
	counter("spliced_panics_total", "Panics that this machine has contained.", m.Panics.Load())
	counter("spliced_scrubbed_bytes_total", "Stored bytes that it has read to check them.", m.ScrubbedBytes.Load())
	counter("spliced_damage_found_total", "Times that it has found its stored data damaged.", m.DamageFound.Load())
	counter("spliced_replicas_repaired_total", "Damaged replicas that it has discarded, to copy them again.", m.Repairs.Load())
	counter("spliced_backfilled_bytes_total", "Penalty history that its replicas have copied after they joined.", m.BackfilledBytes.Load())
	counter("spliced_replicas_compared_total", "Times that one of its replicas has had the same rows as a majority.", m.Comparisons.Load())
	counter("spliced_replicas_diverged_total", "Times that one has not.", m.Divergences.Load())
	counter("spliced_penalty_histories_lost_total", "Groups that an override has had go on without their older penalty history.", m.HistoriesLost.Load())
	b := n.Breaches()
	to.set("spliced_shards_unattended", "Shards that are not reading the chain, and whose channels this machine watches from its own disk.", nil, float64(b.Shards.Load()))
	to.set("spliced_unattended_channels_unreadable", "Channels of theirs that it cannot decode, and so cannot watch.", nil, float64(b.Unreadable.Load()))
	counter("spliced_unattended_breaches_total", "Revoked commitments that it has punished for such shards.", b.Breaches.Load())
	for _, kind := range []quarantine.Kind{quarantine.Peer, quarantine.Mail, quarantine.Call} {
		to.set("spliced_quarantined", "Sources of input that this machine refuses, because they cause a panic.",
			prometheus.Labels{"kind": string(kind)}, float64(n.Quarantined(kind)))
	}
}
