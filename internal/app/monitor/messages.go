package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborlane.example/spliced/internal/network/messenger"
)

func collectOnionMessages(to gauges, c messenger.Counts) {
	desc := prometheus.NewDesc("spliced_onion_messages_total", "Onion messages that peers have sent this machine.", []string{"outcome"}, nil)
	for outcome, n := range map[string]uint64{"forwarded": c.Forwarded, "received": c.Received, "limited": c.Limited, "invalid": c.Invalid, "undeliverable": c.Undeliverable} {
		to <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), outcome)
	}
}
