package audit

import (
	"time"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/op"
)

// steadySeconds is the length of the spans whose successes are compared.
const steadySeconds = 5

// countAdmitted times the attempts that were not refused as busy, each from its own start.
func (t *tally) countAdmitted(pay *workload.Payment, class Class, attempts []record.Call) {
	if class == Disturbed || class == Waking {
		return
	}
	for _, attempt := range attempts {
		if attempt.Code != op.Busy {
			t.admitted.add(max(0, attempt.Length()-pay.Hold))
		}
	}
}

// reportOverload gives the figures that say whether a hub that cannot carry its load is steady.
func (a *auditor) reportOverload(t *tally) {
	r := a.result
	if t.admitted.count > 0 {
		r.P99Admitted = t.admitted.percentile(99)
	}
	first := int((a.plan.Warmup + time.Second - 1) / time.Second)
	for from := first; from+steadySeconds <= int(a.plan.Duration/time.Second); from++ {
		paid := 0
		for n := from; n < min(from+steadySeconds, len(r.Timeline)); n++ {
			paid += r.Timeline[n].Payments
		}
		if rate := float64(paid) / steadySeconds; from == first || rate < r.LeastPerS {
			r.LeastPerS = rate
		}
	}
}
