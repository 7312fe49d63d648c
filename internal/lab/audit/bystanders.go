package audit

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/lab/workload"
)

// besideOutage is how long before and after a machine fails the payments of the other machines are compared.
const besideOutage = 5 * time.Second

// bystanders has the latencies of payments between channels that an outage of one machine did not hit.
// They are reported and not judged, since those after it are disturbed.
type bystanders struct {
	at time.Duration
	// spared is by channel.
	spared        []bool
	before, after histogram
	outage        int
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
		if (pay.At-b.at).Abs() >= besideOutage || !b.spared[pay.From] || !b.spared[pay.To] {
			continue
		}
		if slices.ContainsFunc(slices.Concat(a.channels[pay.From].naps, a.channels[pay.To].naps), func(n nap) bool { return n.delays(pay.At) }) {
			return
		}
		if pay.At < b.at {
			b.before.add(latency)
		} else {
			b.after.add(latency)
		}
	}
}

func (a *auditor) reportBystanders() {
	for _, b := range a.bystanders {
		o := &a.result.Outages[b.outage]
		o.SparedBefore, o.SparedAfter = b.before.percentile(99), b.after.percentile(99)
	}
}
