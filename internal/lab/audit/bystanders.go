package audit

import (
	"time"

	"harborlane.example/spliced/internal/lab/workload"
)

// besideOutage is how long before and after a machine fails the payments of the other machines are compared.
const besideOutage = 5 * time.Second

// intoOutage is how soon after a machine fails a payment over one of its channels has to wait for the failover.
const intoOutage = time.Second

// bystanders has the latencies of payments around an outage of one machine, by whether it hit their channels.
// Those after it are disturbed, so only hit_p99_ms judges any.
type bystanders struct {
	at time.Duration
	// spared is by channel.
	spared             []bool
	before, after, hit histogram
	outage             int
}

func (a *auditor) watchBystanders(outage, machine int, at time.Duration) {
	b := &bystanders{at: at, spared: make([]bool, len(a.channels)), outage: outage}
	for i := range a.channels {
		e, _ := a.channels[i].at(at)
		b.spared[i] = e.hub.Machine != machine
	}
	a.bystanders = append(a.bystanders, b)
}

// countBystander leaves out a payment that had to wake a phone, whose latency is the phone's.
func (a *auditor) countBystander(pay *workload.Payment, latency time.Duration) {
	for _, b := range a.bystanders {
		since, spared := pay.At-b.at, b.spared[pay.From] && b.spared[pay.To]
		if since.Abs() >= besideOutage || !spared && (since < 0 || since >= intoOutage) {
			continue
		}
		if a.waitsForPhone(pay) {
			return
		}
		switch {
		case !spared:
			b.hit.add(latency)
		case since < 0:
			b.before.add(latency)
		default:
			b.after.add(latency)
		}
	}
}

func (a *auditor) reportBystanders() {
	for _, b := range a.bystanders {
		o := &a.result.Outages[b.outage]
		o.SparedBefore, o.SparedAfter = b.before.percentile(99), b.after.percentile(99)
		o.HitP50, o.HitP99 = b.hit.percentile(50), b.hit.percentile(99)
		limit := Millis(a.plan.Limits.HitP99)
		if o.Kind != workload.Wipe && o.Kind != workload.Rollback && b.hit.count >= leastJudged && o.HitP99 > limit {
			a.fail("The p99 latency of the payments that the %s at %.1f s hit is %v, over the limit of %v", o.Kind, o.Start, o.HitP99, limit)
		}
	}
}
