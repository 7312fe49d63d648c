package audit

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// Class says which limit a payment's latency is held to.
type Class string

// The classes.
const (
	Disturbed Class = "disturbed"
	Waking    Class = "waking"
	Paused    Class = "paused"
	Backlog   Class = "backlog"
	Splicing  Class = "splicing"
	Clear     Class = "clear"
)

// Classes lists them in the order in which they are tried.
var Classes = []Class{Disturbed, Waking, Paused, Backlog, Splicing, Clear}

const (
	// leastJudged is the smallest class whose latency is held to a limit.
	leastJudged = 200
	// backlogFor is how long the backlog class lasts, and besideBacklog how long the others are watched apart.
	backlogFor    = 10 * time.Second
	besideBacklog = 5 * time.Second
)

// tallies adds up the payments.
type tallies struct {
	inside, outside *tally
	besideBacklogs  []histogram
	lags, unexcused histogram
	dust            int
}

// tally adds up the payments inside the hub, or the others.
type tally struct {
	latencies                              map[Class]*histogram
	undisturbed, succeeded, measured, held int
}

func newTally() *tally {
	t := &tally{latencies: map[Class]*histogram{}}
	for _, class := range Classes {
		t.latencies[class] = new(histogram)
	}
	return t
}

func (a *auditor) judgePayments(pages iter.Seq[record.Page]) {
	for _, b := range a.plan.Backlogs {
		for _, n := range b.Channels {
			a.channels[n].backlogs = append(a.channels[n].backlogs, span{Start: b.At, End: b.At + backlogFor})
		}
	}
	t := &tallies{inside: newTally(), outside: newTally(), besideBacklogs: make([]histogram, len(a.plan.Backlogs))}
	seen := 0
	for page := range pages {
		a.judgePage(t, page, seen)
		seen += len(page.Scheduled)
	}
	if seen != a.plan.Count {
		a.fail("The audit saw %d of the %d payments", seen, a.plan.Count)
	}
	a.judgeTallies(t)
	a.reportBystanders()
	a.reportAdded()
	a.reportOverload()
	a.reportWindows()
}

// judgePage takes the payments from number first on.
func (a *auditor) judgePage(t *tallies, page record.Page, first int) {
	belongs := func(n int) bool {
		if n < first || n >= first+len(page.Scheduled) {
			a.fail("Payment %d has a record where the schedule has none", n)
			return false
		}
		return true
	}
	sent := make([]*record.Sent, len(page.Scheduled))
	for i := range page.Sent {
		if s := &page.Sent[i]; belongs(s.Number) {
			if sent[s.Number-first] != nil {
				a.fail("Payment %d has two outcomes at its payer", s.Number)
			}
			sent[s.Number-first] = s
		}
	}
	received := make([]record.Received, len(page.Scheduled))
	for _, r := range page.Received {
		if belongs(r.Number) {
			received[r.Number-first] = r
		}
	}
	for i := range page.Scheduled {
		if pay := &page.Scheduled[i]; sent[i] == nil || len(sent[i].Attempts) == 0 {
			a.fail("Payment %d was never started", pay.Number)
		} else {
			a.count(t, pay, sent[i], a.checkOutcome(pay, sent[i], received[i]))
		}
	}
}

// checkOutcome compares the two ends of a payment, and books it if it was paid. It reports whether
// the payer got the answer that the schedule called for.
func (a *auditor) checkOutcome(pay *workload.Payment, sent *record.Sent, got record.Received) (answered bool) {
	n, last := pay.Number, sent.Attempts[len(sent.Attempts)-1]
	paid, amount := last.Code == "", pay.Amount.Msat()
	cost, fee := a.fees(pay)
	rejected := last.Code == op.Rejected && pay.Reject && got.Stored == op.InvoiceCancelled
	switch {
	case last.Code == record.Undecided || sent.Stored == op.PaymentPending || got.Stored == op.InvoiceHeld,
		sent.Stored == op.PaymentUnknown || got.Stored == op.InvoiceReversed:
		a.fail("Payment %d was left in flight", n)
	case paid != (sent.Stored == op.PaymentSucceeded):
		a.fail("Payment %d is stored as %q at its payer, who was answered otherwise", n, sent.Stored)
	case paid != (got.Stored == op.InvoicePaid):
		a.fail("Payment %d is %q at its payer but %q at its payee", n, sent.Stored, got.Stored)
	case !paid && !rejected && !last.Code.Retryable():
		a.fail("Payment %d was refused for good, with %s: %q", n, last.Code, sent.Reason)
	case paid && pay.Reject:
		a.fail("Payment %d was paid although its payee turned it down", n)
	case paid && sent.Preimage != record.Preimage(a.plan.Seed, n):
		a.fail("Payment %d succeeded without its proof of payment", n)
	case paid && got.Amount != amount:
		a.fail("Payment %d brought its payee %d msat, not %d", n, got.Amount, amount)
	case paid && sent.Fee != cost:
		a.fail("Payment %d cost a fee of %d msat, not %d", n, sent.Fee, cost)
	}

	// The hub may have used another channel of the payee than the schedule's.
	from, to := &a.channels[pay.From], &a.channels[pay.To]
	to = cmp.Or(a.byAlias[peerAlias{to.Peer, got.Channel}], to)
	if paid {
		from.peerGain, from.hubGain = from.peerGain-amount-fee, from.hubGain+amount+fee
		to.peerGain, to.hubGain = to.peerGain+amount, to.hubGain-amount
		a.result.HubForwardingIncome += int64(fee)
		a.bookOutside(pay)
		if a.run.Unfinished != "" && last.End > a.run.Drained { // An end may have been read before it.
			a.doubt(from, to, -amount, -fee)
		}
	} else if last.Code == record.Undecided {
		a.doubt(from, to, amount, fee)
	}
	if !last.Code.Retryable() && slices.ContainsFunc(from.pauses, func(p record.Pause) bool {
		return !p.Hub && p.Start < last.Start && last.End < p.End
	}) {
		a.fail("Payment %d was sent during a pause of channel %d, and not refused as retryable", n, pay.From)
	}
	return paid && !pay.Reject || rejected
}

// suspendedFor reports whether the end of a period online caught the payment unfinished, with time left, on
// one of its channels. The duration is for how much of the rest of its life an end was then suspended.
func (a *auditor) suspendedFor(pay *workload.Payment, end time.Duration) (lost time.Duration, caught bool) {
	if len(a.suspensions) == 0 {
		return 0, false
	}
	both := slices.Concat(a.suspensions[a.channels[pay.From].Peer], a.suspensions[a.channels[pay.To].Peer])
	slices.SortFunc(both, func(x, y record.Sleep) int { return cmp.Compare(x.Start, y.Start) })
	var counted time.Duration
	for _, s := range both {
		if s.Start < pay.At || s.Start >= min(end, pay.Deadline()+lost) || !caught && !s.Abrupt {
			continue
		}
		from := max(s.Start, counted)
		counted = max(counted, min(s.End, end))
		lost, caught = lost+max(0, counted-from), true
	}
	return lost, caught
}

// classify returns a payment's class and when its clock starts.
func (a *auditor) classify(pay *workload.Payment, attempts []record.Call) (Class, time.Duration) {
	life := span{Start: pay.At, End: attempts[len(attempts)-1].End}
	if anyOverlaps(a.windows, life) {
		return Disturbed, pay.At
	}
	class, start := Clear, pay.At
	fits := func(c Class) {
		if slices.Index(Classes, c) < slices.Index(Classes, class) {
			class = c
		}
	}
	for _, c := range []*channel{&a.channels[pay.From], &a.channels[pay.To]} {
		if anyOverlaps(c.disturbed, life) {
			return Disturbed, pay.At
		}
		for _, n := range c.naps {
			if n.delays(pay.At) {
				fits(Waking)
				start = max(start, n.End)
			}
		}
		for _, attempt := range attempts {
			if attempt.Code.Retryable() && slices.ContainsFunc(c.pauses, func(p record.Pause) bool { return p.Overlaps(attempt.Span) }) {
				fits(Paused)
			}
		}
		if slices.ContainsFunc(c.backlogs, func(b span) bool { return b.Contains(pay.At) }) {
			fits(Backlog)
		}
		for _, s := range c.splices {
			if a.plan.Waves[s.Wave].At <= pay.At && pay.At < finishedAt(s) {
				fits(Splicing)
			}
		}
	}
	return class, start
}

// waitsForPhone reports whether an end was offline or still connecting when the payment was due.
func (a *auditor) waitsForPhone(pay *workload.Payment) bool {
	delays := func(n nap) bool { return n.delays(pay.At) }
	return slices.ContainsFunc(a.channels[pay.From].naps, delays) || slices.ContainsFunc(a.channels[pay.To].naps, delays)
}

// names matches what differs between two refusals for one reason: ids and amounts.
var names = regexp.MustCompile(`\w*\d\w*`)

func (a *auditor) count(t *tallies, pay *workload.Payment, sent *record.Sent, answered bool) {
	end := sent.Attempts[len(sent.Attempts)-1].End
	class, start := a.classify(pay, sent.Attempts)
	lost, caught := a.suspendedFor(pay, end)
	if caught {
		class, start = Disturbed, pay.At
	}
	succeeded := answered && end <= pay.Deadline()+lost

	a.result.Retries += len(sent.Attempts) - 1
	for _, attempt := range sent.Attempts {
		if attempt.Code != "" {
			a.result.Refusals[attempt.Code]++
		}
	}
	if !answered {
		a.result.GaveUp[names.ReplaceAllString(sent.Reason, "N")]++
	}
	t.lags.add(sent.Attempts[0].Start - pay.At)
	if pay.Amount < workload.DustLimitSat {
		t.dust++
	}
	own := t.inside
	if a.isOutside(pay) {
		own = t.outside
	}
	if answered && pay.Hold > 0 {
		own.held++
	}
	if class != Disturbed && !a.mayShed(pay) {
		own.undisturbed++
		if succeeded {
			own.succeeded++
		}
	}
	if s := a.second(end); s != nil && answered && !pay.Reject {
		s.Payments++
	}
	latency := workload.Forever
	if succeeded {
		latency = max(0, end-start-pay.Hold)
	}
	p := &outcome{Payment: pay, attempts: sent.Attempts, class: class, end: end, latency: latency, waking: caught || a.waitsForPhone(pay)}
	a.result.Outcomes.add(p)
	a.countOverload(p)
	a.countWindows(p)
	a.countAdded(p)
	if pay.At < a.plan.Warmup {
		return
	}
	if !p.waking {
		t.unexcused.add(latency)
	}
	if succeeded && !pay.Reject {
		own.measured++
	}
	own.latencies[class].add(latency)
	if own == t.outside {
		return
	}
	a.countBystander(pay, latency)
	for i, b := range a.plan.Backlogs {
		if class == Clear && b.At <= pay.At && pay.At < b.At+besideBacklog {
			t.besideBacklogs[i].add(latency)
		}
	}
}

func (a *auditor) judgeLatency(name string, latencies *histogram, limit time.Duration) {
	if p99 := latencies.percentile(99); latencies.count >= leastJudged && p99 > Millis(limit) {
		a.fail("The p99 latency of "+name+" is %v, over the limit of %v", p99, Millis(limit))
	}
}

// judgeClasses holds the clear and the splicing payments to the given limit, and the rest to their own.
func (a *auditor) judgeClasses(t *tally, kind string, promptly time.Duration) (counts map[Class]int, p50, p99 map[Class]Millis) {
	counts, p50, p99 = map[Class]int{}, map[Class]Millis{}, map[Class]Millis{}
	for _, class := range Classes {
		latencies := t.latencies[class]
		if latencies.count == 0 {
			continue
		}
		limit := a.plan.Limits.SlowP99
		switch class {
		case Disturbed:
			limit = workload.Forever
		case Splicing, Clear:
			limit = promptly
		}
		a.judgeLatency(string(class)+" "+kind, latencies, limit)
		counts[class], p50[class], p99[class] = latencies.count, latencies.percentile(50), latencies.percentile(99)
	}
	return counts, p50, p99
}

func (a *auditor) judgeShare(t *tally, kind string) float64 {
	if t.undisturbed == 0 {
		return 1
	}
	share := float64(t.succeeded) / float64(t.undisturbed)
	if share < a.plan.Limits.SettledShare {
		a.fail("Only %d of %d undisturbed "+kind+" succeeded, under the share of %g", t.succeeded, t.undisturbed, a.plan.Limits.SettledShare)
	}
	return share
}

func (a *auditor) judgeTallies(t *tallies) {
	r := a.result
	r.ClassPayments, r.P50, r.P99 = a.judgeClasses(t.inside, "payments", a.plan.Limits.P99)
	for i := range t.besideBacklogs {
		a.judgeLatency("clear payments just after a backlog", &t.besideBacklogs[i], a.plan.Limits.P99)
	}
	r.P99Unexcused = t.unexcused.percentile(99)
	r.SettledShare = a.judgeShare(t.inside, "payments")
	a.judgeOutside(t.outside)

	r.Payments = t.inside.measured + t.outside.measured
	r.PaymentsPerS = float64(r.Payments) / (a.plan.Duration - a.plan.Warmup).Seconds()
	r.PaymentsPerCoreS = r.PaymentsPerS / float64(r.HubCores)
	if t.lags.count > 0 {
		r.DustShare = float64(t.dust) / float64(t.lags.count)
		r.P99Lag, r.MaxLag = t.lags.percentile(99), t.lags.percentile(100)
	}
}
