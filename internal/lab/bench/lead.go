package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
)

const idleBlockEvery = 30 * time.Second

// lead runs the chain, says how far the run has come, and gathers and audits the records.
type lead struct {
	*host
	chain  *proc.Child
	rounds int
	result *audit.Result

	// The host's mutex guards the rest, the progress lines, and the parts of run that tasks share.
	run      record.Run
	machines []machineView
	crowds   []crowdView
	// used has what each second added to the totals.
	used []record.Usage
	cued []fault
	// isDrained ends the watch on silent hosts and on peak memory, and isFinal the taking of pulses.
	isDrained, isFinal bool
}

func newLead(b *Bench) *lead {
	settings := config.Default(config.Hub)
	return &lead{
		host: newHost(b, "the lead"), run: record.Run{Policy: settings.Policy(), Trampoline: settings.TrampolinePrice(), Funds: record.Funds{Peers: map[int]ln.Sat{}}},
		machines: make([]machineView, b.HubMachines), crowds: make([]crowdView, b.PeerHosts),
	}
}

func (l *lead) play(ctx context.Context) *audit.Result {
	defer l.board.Close()
	err := l.work(ctx, l.conduct, func(ctx context.Context) error {
		return troubles.Follow(ctx, l.board, errors.New)
	})
	if errors.Is(err, errOver) {
		l.Record = &l.run
	} else {
		l.result = brokenOff(audit.NewResult(l.Plan, l.run.Rig), err)
		l.result.Failures = append(l.result.Failures, l.lastSeen()...)
	}
	// A host that misses the verdict ends anyway, when it finds the board gone.
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), partingTime)
	defer cancel()
	_ = verdicts.Post(parting, l.board, only, verdict{l.result.Pass, l.result.Failures})
	_, _ = farewells.Gather(parting, l.board, l.HubMachines+l.PeerHosts)
	return l.result
}

// lastSeen says what was amiss after the drain, for a run whose hub then gave the audit no answer.
func (l *lead) lastSeen() (amiss []string) {
	if !l.isDrained || l.run.Unfinished == "" {
		return nil
	}
	amiss = append(amiss, fmt.Sprintf("The drain did not end: %s.", l.run.Unfinished))
	for n, m := range l.machines {
		if m.Behind != "" {
			amiss = append(amiss, fmt.Sprintf("Hub machine %d had not caught up: %s.", n, m.Behind))
		}
	}
	return amiss
}

func (l *lead) conduct(ctx context.Context) error {
	for _, phase := range []func(context.Context) error{l.setUp, l.begin, l.drain, l.tabulate, l.collect, l.closeSample, l.measureGrowth, l.judge} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	return errOver
}

// say writes a line of progress.
func (l *lead) say(format string, args ...any) {
	when := "set-up"
	if l.hasBegun() {
		when = fmt.Sprintf("%.0f s", max(0, l.clock.Now()).Seconds())
	}
	l.locked(func() { fmt.Fprintf(l.Progress, "%6s  %s\n", when, fmt.Sprintf(format, args...)) })
}

// patiently bounds a part of the run that the workload gives no limit for.
func (l *lead) patiently(ctx context.Context, what string) (context.Context, context.CancelFunc) {
	return l.within(ctx, 2*time.Minute, what)
}

// within allows for the size of the run on top of the least time.
func (l *lead) within(ctx context.Context, least time.Duration, what string) (context.Context, context.CancelFunc) {
	limit := least + time.Duration(len(l.Plan.Channels))*20*time.Millisecond + time.Duration(l.Plan.Count/l.PeerHosts)*200*time.Microsecond
	return context.WithTimeoutCause(ctx, limit, fmt.Errorf("%s took over %v", what, limit.Round(time.Second)))
}

// reach posts a milestone, and waits for every stock of it.
func (l *lead) reach(ctx context.Context, m milestone) (sum stock, err error) {
	round := l.rounds
	l.rounds++
	// The round must not be skipped, even if the caller's time is up.
	if err := milestones.Post(l.whole, l.board, round, m); err != nil {
		return sum, err
	}
	all, err := stocks.Of(round).Gather(ctx, l.board, l.PeerHosts+1)
	for _, s := range all {
		sum.add(s)
	}
	return sum, err
}

// bury makes final all that can be mined. The hosts take stock once every wallet has seen that.
func (l *lead) bury(ctx context.Context, at stage) (stock, error) {
	height, err := miner.Bury.Call(ctx, l.chain, proc.None{})
	if err != nil {
		return stock{}, err
	}
	return l.reach(ctx, milestone{Stage: at, Height: height})
}

// keepMining adds a block now and then until it is stopped. After a minute without one, nodes would take
// their chain server for stalled.
func (l *lead) keepMining() (stop func()) {
	ctx, stop := context.WithCancel(l.whole)
	l.spawn(func(whole context.Context) error {
		for sleep(ctx, idleBlockEvery); ctx.Err() == nil; sleep(ctx, idleBlockEvery) {
			if _, err := miner.Confirm.Call(whole, l.chain, nil); err != nil {
				return err
			}
		}
		return nil
	})
	return stop
}

// begin chooses time 0, and starts all that goes by the clock.
func (l *lead) begin(ctx context.Context) error {
	l.say("ready: %s over %v", count(l.Plan.Count, "payment"), l.Plan.Duration)
	// The margin is for every host to set its clock and tell its processes.
	margin := 300*time.Millisecond + time.Duration(l.run.Rig.PeerProcesses/l.PeerHosts)*time.Millisecond
	l.clock = record.Clock{Zero: time.Now().Add(peers.InvoiceLead + margin).Round(0)}
	close(l.begun)
	_, err := miner.Begin.Call(ctx, l.chain, miner.Timetable{Clock: l.clock, Seed: l.Plan.Seed, Chain: l.Plan.Chain, Splices: l.Plan.Splices})
	if err := cmp.Or(err, zero.Post(ctx, l.board, only, l.clock.Zero)); err != nil {
		return err
	}
	for _, task := range []func(context.Context) error{l.takePulses, l.takeTallies, l.keepTotals, l.tellOrders, l.allowReleases, l.profile} {
		l.spawn(task)
	}
	for n := range l.Plan.Faults {
		l.spawn(func(ctx context.Context) error { return l.cueFault(ctx, n) })
	}
	return nil
}

// drain waits, after the last arrival, until nothing is under way or the limit has passed.
func (l *lead) drain(ctx context.Context) error {
	if !l.clock.Until(ctx, l.Plan.Duration) {
		return context.Cause(ctx)
	}
	l.say("draining")
	limited, cancel := context.WithDeadline(ctx, l.clock.Zero.Add(l.Plan.Duration+l.Plan.Limits.Converge))
	defer cancel()
	l.run.Unfinished = "the processes did not answer"
	err := poll(limited, retryEvery, func() (bool, error) {
		left, err := l.unfinished(limited)
		if err == nil {
			l.run.Unfinished = left
		}
		return left == "", err
	})
	l.locked(func() { l.run.Drained, l.isDrained = l.clock.Now(), true })
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		l.say("the drain has not ended: %s", l.run.Unfinished)
		return nil
	}
	return err
}

// unfinished describes what is still under way, if anything.
func (l *lead) unfinished(ctx context.Context) (string, error) {
	p := l.progress()
	if left := int64(l.Plan.Count) - p.Paid - p.Unpaid; left > 0 || p.Splicing > 0 {
		return fmt.Sprintf("%s and %s unfinished", count(left, "payment"), count(p.Splicing, "splice")), nil
	}
	if p.Joining > 0 {
		return count(p.Joining, "new user") + " not yet paid", nil
	}
	for n, s := range l.statuses() {
		switch {
		case s.At < l.Plan.Duration:
			return fmt.Sprintf("hub machine %d has not answered", n), nil
		case s.Cued < len(l.Plan.Faults) || s.Faulty > 0:
			return count(len(l.Plan.Faults)-s.Cued+s.Faulty, "fault") + " not over", nil
		case s.Behind != "":
			return fmt.Sprintf("hub machine %d has not caught up: %s", n, s.Behind), nil
		}
	}
	s, err := l.reach(ctx, milestone{Stage: draining})
	if s.Settling > 0 {
		return count(s.Settling, "settlement") + " open", err
	} else if s.Busy > 0 {
		return fmt.Sprintf("%s not idle, such as that of %s", count(s.Busy, "channel end"), s.Example), err
	}
	return "", err
}
