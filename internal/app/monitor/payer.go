package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborlane.example/spliced/internal/contract/meter"
)

// collectPayer reports on the payments that a hub sends in parts.
func collectPayer(to chan<- prometheus.Metric, counted func(meter.Event) uint64) {
	relays := prometheus.NewDesc("spliced_trampoline_payments_total", "Trampoline payments of the hub's peers that ended.", []string{"outcome"}, nil)
	repriced := prometheus.NewDesc("spliced_trampoline_repriced_total", "Trampoline payments that had a route only at a higher price.", nil, nil)
	parts := prometheus.NewDesc("spliced_payment_parts_total", "HTLCs of trampoline payments, and of the hub's own into the network, that ended.", []string{"outcome"}, nil)
	counter := func(desc *prometheus.Desc, e meter.Event, labels ...string) {
		to <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(counted(e)), labels...)
	}
	counter(relays, meter.RelaySettled, "settled")
	counter(relays, meter.RelayFailed, "failed")
	counter(relays, meter.RelayRefused, "refused")
	counter(repriced, meter.RelayRepriced)
	counter(parts, meter.PartPaid, "settled")
	counter(parts, meter.PartFailed, "failed")
}
