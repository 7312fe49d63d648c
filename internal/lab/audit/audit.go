// Package audit judges a run. It is a pure function of the schedule and of what was recorded: it
// works out for itself what every balance and outcome must be, and takes no node's word for a fact
// that the chain or the other end can confirm.
package audit

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

type span = workload.Span

// auditor holds the records, sorted by what they concern.
type auditor struct {
	plan   *workload.Schedule
	run    *record.Run
	result *Result

	ledger   *ledger
	channels []channel
	byID     map[ln.ChannelID]*channel
	// byAlias goes by the aliases that the peers gave.
	byAlias map[peerAlias]*channel
	// fundings has every output that is, was or might have become a channel's funding.
	fundings map[wire.OutPoint]bool
	sleeps   map[int][]span
	episodes map[int][]span
	// suspensions has those of the sleeps in which the phone did not run.
	suspensions map[int][]record.Sleep
	// amounts has each scheduled splice, by wave and channel.
	amounts map[[2]int]ln.Sat
	// windows are the fault windows, and recoveries has for each the time from which convergence counts.
	windows    []span
	recoveries []time.Duration
	bystanders []*bystanders
	overload   overload
	slowness   slowness
	added      added
	// firstPayments is what the merchants paid to new users.
	firstPayments ln.Msat
	// remotes has one for each public channel.
	remotes []remote

	mu       sync.Mutex
	breaches []*breach
}

// channel is what was seen of one channel.
type channel struct {
	number int
	workload.Channel
	opened record.Channel
	states []record.State
	pauses []record.Pause
	steps  []record.Step
	debts  []record.Debt
	// splices is in order of wave.
	splices   []*record.Splice
	peer, hub *op.Channel
	// peerRead and hubRead are when those were read.
	peerRead, hubRead span

	// disturbed has the times excused by the peer's own stalls and absences.
	disturbed []span
	naps      []nap
	backlogs  []span
	// peerGain and hubGain are what settled payments moved.
	peerGain, hubGain ln.Msat
	// These are what the payments without an outcome may have moved.
	peerLeeway, hubLeeway leeway
}

type peerAlias struct {
	peer  int
	alias ln.ShortID
}

// Judge audits a run and measures it. It reads the payments once, in order, and keeps none.
func Judge(plan *workload.Schedule, run *record.Run, pages iter.Seq[record.Page]) *Result {
	a := &auditor{plan: plan, run: run, result: NewResult(plan, run.Rig), ledger: newLedger(run.Chain)}
	a.overload = overload{surge: plan.Surge(), bySecond: map[int]*histogram{}}
	a.added = added{bySecond: map[int]*histogram{}}
	a.sort()
	for _, e := range run.Errors {
		a.fail("A call that should have worked failed: %s", e)
	}
	if run.Unfinished != "" {
		a.fail("The drain did not end within %v: %s", plan.Limits.Converge, run.Unfinished)
	}
	a.measureConvergence()
	a.measurePauses()
	a.judgePayments(pages)
	a.checkNewcomers()
	a.checkCommitments()
	a.checkBalances()
	a.checkHistories()
	a.checkRecounts()
	a.checkSettlements()
	a.checkClosing()
	a.measureUsage()
	a.reportSlowPeriods()
	a.reportGrowth()

	for _, b := range a.breaches {
		if b.others > 0 {
			b.first += fmt.Sprintf(" (and %d more of the kind)", b.others)
		}
		a.result.Failures = append(a.result.Failures, b.first+".")
	}
	a.result.Pass = len(a.breaches) == 0
	return a.result
}

// breach is all the failures that share a format.
type breach struct {
	format, first string
	others        int
}

// fail notes a failure. Those with the same format make one sentence.
func (a *auditor) fail(format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := slices.IndexFunc(a.breaches, func(b *breach) bool { return b.format == format }); i >= 0 {
		a.breaches[i].others++
		return
	}
	a.breaches = append(a.breaches, &breach{format: format, first: fmt.Sprintf(format, args...)})
}

func (a *auditor) sort() {
	a.channels = make([]channel, len(a.plan.Channels))
	a.remotes = make([]remote, a.plan.PublicChannels)
	a.byID, a.fundings = map[ln.ChannelID]*channel{}, map[wire.OutPoint]bool{}
	for i, opened := range a.run.Channels {
		a.channels[i] = channel{number: i, Channel: a.plan.Channels[i], opened: opened}
		a.byID[opened.ID], a.fundings[opened.Funding] = &a.channels[i], true
	}
	// An end that is still opening may report a channel under its temporary id, which matches none.
	for _, s := range a.run.States {
		if c := a.byID[s.Channel]; c != nil {
			c.states = append(c.states, s)
			for _, candidate := range s.Candidates {
				a.fundings[candidate.Funding] = true
			}
		}
	}
	for _, p := range a.run.Pauses {
		if c := a.byID[p.Channel]; c != nil {
			c.pauses = append(c.pauses, p)
		}
	}
	for _, s := range a.run.Steps {
		if c := a.byID[s.Channel]; c != nil {
			c.steps = append(c.steps, s)
		}
	}
	for _, d := range a.run.Debts {
		if c := a.byID[d.Channel]; c != nil {
			c.debts = append(c.debts, d)
		}
	}
	for i := range a.run.Splices {
		c := &a.channels[a.run.Splices[i].Channel]
		c.splices = append(c.splices, &a.run.Splices[i])
	}
	a.byAlias = map[peerAlias]*channel{}
	for i := range a.run.Finals {
		s := &a.run.Finals[i]
		if c := a.byID[s.Channel.ID]; c != nil && s.Hub {
			c.hub, c.hubRead = &s.Channel, s.Span
		} else if c != nil {
			c.peer, c.peerRead = &s.Channel, s.Span
			a.byAlias[peerAlias{c.Peer, s.Channel.Alias}] = c
		}
	}
	for i := range a.channels {
		c := &a.channels[i]
		slices.SortStableFunc(c.states, func(x, y record.State) int { return cmp.Compare(x.At, y.At) })
		slices.SortStableFunc(c.steps, func(x, y record.Step) int { return cmp.Compare(x.At, y.At) })
		slices.SortFunc(c.pauses, func(x, y record.Pause) int { return cmp.Compare(x.Start, y.Start) })
		slices.SortFunc(c.splices, func(x, y *record.Splice) int { return cmp.Compare(x.Wave, y.Wave) })
	}
	a.amounts = map[[2]int]ln.Sat{}
	for i, w := range a.plan.Waves {
		for _, m := range w.Members {
			a.amounts[[2]int{i, m.Channel}] = m.Amount
		}
	}
	a.sleeps, a.episodes, a.suspensions = map[int][]span{}, map[int][]span{}, map[int][]record.Sleep{}
	for _, s := range a.run.Sleeps {
		a.sleeps[s.Peer] = append(a.sleeps[s.Peer], s.Span)
		if s.Suspended {
			a.suspensions[s.Peer] = append(a.suspensions[s.Peer], s)
			a.result.Suspensions++
		}
	}
	for _, e := range a.run.Episodes {
		a.episodes[e.Peer] = append(a.episodes[e.Peer], e.Span)
		if e.Act != record.Dropped {
			a.result.Misbehaviours++
		}
	}
	a.result.Misbehaviours += len(a.run.DoubleSpends)
	a.result.Faults, a.result.Reorgs, a.result.Overrides = len(a.run.Faults), len(a.run.Chain.Reorgs), a.run.Overrides
	for _, f := range a.run.Faults {
		a.result.UnflushedBytes += f.Unflushed
	}
}

func anyOverlaps(spans []span, s span) bool { return slices.ContainsFunc(spans, s.Overlaps) }

func endName(hub bool) string {
	if hub {
		return "hub"
	}
	return "peer"
}
