package audit

import (
	"time"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// outcome is how a payment went for its payer.
type outcome struct {
	*workload.Payment
	attempts []record.Call
	class    Class
	// latency is Forever unless it succeeded.
	end, latency time.Duration
	// waking says that it had to wait for a phone, whatever its class.
	waking bool
}

func (p *outcome) failed() bool { return p.latency == workload.Forever }

// Outcomes sums up some payments, with no excuse for a fault.
type Outcomes struct {
	Payments int `json:"payments"`
	Failed   int `json:"failed"`
	// The rest are of those that succeeded, and did not wait for a phone.
	Over1s  int    `json:"over_1_s"`
	Over5s  int    `json:"over_5_s"`
	Slowest Millis `json:"slowest_ms"`
}

func (o *Outcomes) add(p *outcome) {
	o.Payments++
	if p.failed() {
		o.Failed++
		return
	}
	if p.waking {
		return
	}
	o.Slowest = max(o.Slowest, Millis(p.latency))
	if p.latency > time.Second {
		o.Over1s++
	}
	if p.latency > 5*time.Second {
		o.Over5s++
	}
}

// countWindows books a payment under each fault window, and each return of a machine, that found it unfinished.
func (a *auditor) countWindows(p *outcome) {
	life := span{Start: p.At, End: p.end}
	for i := range a.result.Outages {
		o := &a.result.Outages[i]
		if a.windows[i].Overlaps(life) {
			o.Window.add(p)
		}
		if life.Overlaps(span{Start: o.down.End, End: o.down.End + grace}) {
			o.Return.add(p)
		}
	}
}

func (a *auditor) reportWindows() {
	for i := range a.result.Outages {
		o := &a.result.Outages[i]
		o.WindowEnd, o.Recovery = a.windows[i].End.Seconds(), a.recovery(a.recoveries[i])
		o.Goodput = a.goodput(span{Start: o.down.Start, End: min(o.down.End, a.plan.Duration)})
		if limit := a.plan.Limits.ZoneResume; o.Zone && limit != workload.Forever && (o.Window.Failed > 0 || o.Window.Slowest > Millis(limit)) {
			a.fail("After the loss of a zone at %.1f s, %d payments failed and the slowest took %v; none may fail, or take over %v",
				o.Start, o.Window.Failed, o.Window.Slowest, Millis(limit))
		}
	}
}
