package monitor

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
)

// Certificate is the API's.
type Certificate interface {
	// Expiry is zero if the API has no TLS.
	Expiry() time.Time
	// Trouble says why the files cannot be used, if they cannot.
	Trouble() error
}

// upkeep is the collector of what goes wrong when the operator's own jobs stop.
type upkeep struct {
	node        *node.Node
	certificate Certificate
}

func (u upkeep) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(u, to) }

func (u upkeep) Collect(to chan<- prometheus.Metric) {
	left := math.Inf(1)
	if expiry := u.certificate.Expiry(); !expiry.IsZero() {
		left = time.Until(expiry).Seconds()
	}
	gauges(to).set("spliced_certificate_left_seconds", "How long the API's certificate is still good for.", nil, left)
	gauges(to).set("spliced_certificate_unusable", "1 while the certificate's files cannot be used, so that the next start would fail.", nil, float64(count(u.certificate.Trouble() != nil)))
	gauges(to).set("spliced_last_backup_timestamp_seconds", "When this process last sent a whole backup, or 0.", nil, float64(u.node.LastBackup()))
}

func collectWebhooks(to gauges, hooks []op.Webhook) {
	var longest time.Duration
	for _, w := range hooks {
		if w.Progress.Failure != "" {
			longest = max(longest, time.Since(w.Progress.FailingSince))
		}
	}
	to.set("spliced_webhook_failing_seconds", "The longest that a webhook's deliveries have been failing, or 0.", nil, longest.Seconds())
}
