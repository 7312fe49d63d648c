package audit

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// steadySeconds is the length of the spans whose successes are compared, and of the calm that counts as a recovery.
const steadySeconds = 5

// surgeRetries is for how long after a surge its payments may still be retried.
const surgeRetries = 30 * time.Second

// Surge is how the hub fared in the workload's surge, and after it.
type Surge struct {
	Start float64 `json:"start_s"`
	End   float64 `json:"end_s"`
	// Least is the goodput of its leanest five seconds.
	Offered float64 `json:"offered_per_s"`
	Goodput float64 `json:"goodput_per_s"`
	Least   float64 `json:"least_goodput_per_s"`
	// P99Admitted covers every attempt at the surge's payments, also the retries after its end.
	P99Admitted Millis `json:"p99_admitted_ms"`
	// Backlog runs from its end until the last of its payments had ended, and Recovery until new ones were normal.
	Backlog  Millis `json:"backlog_ms"`
	Recovery Millis `json:"recovery_ms"`
	Outcomes
}

// overload gathers the figures of a hub that may not be able to carry its load. It counts the warm-up too.
type overload struct {
	// surge is empty if the workload has none.
	surge      span
	backlogEnd time.Duration
	// These time the attempts that were not refused as busy, each from its own start.
	measured, inSurge histogram
	bySecond          map[int]*histogram
}

func (a *auditor) countOverload(p *outcome) {
	o := &a.overload
	inSurge := o.surge.Contains(p.At)
	if inSurge {
		a.result.Surge.add(p)
		o.backlogEnd = max(o.backlogEnd, p.end)
	}
	if s := a.second(p.At); s != nil {
		s.count(p, a.plan.Limits.P99)
	}
	if p.slow(a.plan.Limits.P99) {
		a.countSlow(p.Payment)
	}
	if p.waking {
		return
	}
	for _, attempt := range p.attempts {
		if attempt.Code == op.Busy {
			continue
		}
		took, second := max(0, attempt.Length()-p.Hold), int(attempt.Start/time.Second)
		if o.bySecond[second] == nil {
			o.bySecond[second] = &histogram{coarse: true}
		}
		o.bySecond[second].add(took)
		if inSurge {
			o.inSurge.add(took)
		}
		if p.At >= a.plan.Warmup && p.class != Disturbed {
			o.measured.add(took)
		}
	}
}

func (p *outcome) slow(limit time.Duration) bool {
	return p.latency > limit && !p.waking && p.class != Paused
}

func abnormal(s Second) bool { return 100*s.Slow > s.Offered }

// count takes a payment that was scheduled in this second.
func (s *Second) count(p *outcome, limit time.Duration) {
	s.Offered++
	if slices.ContainsFunc(p.attempts, func(c record.Call) bool { return c.Code == op.Busy }) {
		s.Refused++
	}
	if p.failed() {
		s.Failed++
	}
	if !p.slow(limit) {
		return
	}
	s.Slow++
	if p.class == Clear || p.class == Splicing {
		s.Late++
	}
}

// reportOverload gives the figures that say whether a hub that cannot carry its load is steady.
func (a *auditor) reportOverload() {
	r, o := a.result, &a.overload
	r.P99Admitted, r.LeastPerS = o.measured.percentile(99), a.leastGoodput(span{Start: a.plan.Warmup, End: a.plan.Duration})
	for n, admitted := range o.bySecond {
		if s := a.second(time.Duration(n) * time.Second); s != nil {
			s.P99Admitted = admitted.percentile(99)
		}
	}
	if o.surge.Length() == 0 {
		return
	}
	r.Surge = Surge{
		Start: o.surge.Start.Seconds(), End: o.surge.End.Seconds(), Outcomes: r.Surge.Outcomes,
		Offered: float64(r.Surge.Payments) / o.surge.Length().Seconds(), Goodput: a.goodput(o.surge), Least: a.leastGoodput(o.surge),
		P99Admitted: o.inSurge.percentile(99), Backlog: Millis(max(0, o.backlogEnd-o.surge.End)), Recovery: a.recovery(o.surge.End),
	}
	a.judgeSurge()
}

// mayShed reports whether the limit on goodput judges a payment, in place of the share that must succeed.
func (a *auditor) mayShed(pay *workload.Payment) bool {
	surge := a.overload.surge
	return a.plan.Limits.SurgeGoodput > 0 && surge.Start <= pay.At && pay.At <= surge.End+surgeRetries
}

func (a *auditor) judgeSurge() {
	s, limits := a.result.Surge, a.plan.Limits
	if least := limits.SurgeGoodput * a.plan.Scale * a.plan.Load; s.Least < least {
		a.fail("The leanest %d s of the surge had %.0f successes a second, under the limit of %.0f", steadySeconds, s.Least, least)
	}
	if limits.SurgeP99 > 0 && s.P99Admitted > Millis(limits.SurgeP99) {
		a.fail("The p99 latency of the surge's admitted attempts is %v, over the limit of %v", s.P99Admitted, Millis(limits.SurgeP99))
	}
}

// wholeSeconds returns the first second of the timeline that lies wholly within s, and the one after the last.
func wholeSeconds(s span) (first, end int) {
	return int((s.Start + time.Second - 1) / time.Second), int(s.End / time.Second)
}

// seconds returns as much of that part of the timeline as there is.
func (a *auditor) seconds(first, end int) []Second {
	all := a.result.Timeline
	return all[min(first, len(all)):min(end, len(all))]
}

// goodput is the successes a second that ended within s.
func (a *auditor) goodput(s span) float64 {
	first, end := wholeSeconds(s)
	if end <= first {
		return 0
	}
	paid := 0
	for _, second := range a.seconds(first, end) {
		paid += second.Payments
	}
	return float64(paid) / float64(end-first)
}

// leastGoodput is that of the leanest steadySeconds within s.
func (a *auditor) leastGoodput(s span) (least float64) {
	first, end := wholeSeconds(s)
	for from := first; from+steadySeconds <= end; from++ {
		start := time.Duration(from) * time.Second
		if rate := a.goodput(span{Start: start, End: start + steadySeconds*time.Second}); from == first || rate < least {
			least = rate
		}
	}
	return least
}

// recovery is the time from t until new payments were normal: at most 1% were slow, in each of steadySeconds
// in a row. It is infinite if the arrivals ended first.
func (a *auditor) recovery(t time.Duration) Millis {
	for from := int(t / time.Second); from+steadySeconds <= int(a.plan.Duration/time.Second); from++ {
		if !slices.ContainsFunc(a.seconds(from, from+steadySeconds), abnormal) {
			return Millis(max(0, time.Duration(from)*time.Second-t))
		}
	}
	return Millis(workload.Forever)
}
