package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
)

const (
	// closeDelay is the blocks that a hub waits for its share of its own commitment. A phone waits less.
	closeDelay = 2016
	// closeRounds of a few blocks each are allowed before that wait, and again after it.
	closeRounds = 6
	// blockPatience is allowed for each block of the delay, which every node has to read.
	blockPatience = time.Second / 6
	// failedPatience is how long a turn's channels have to become idle once the run has failed anyway.
	failedPatience = 3 * time.Second
)

// collect stops the chain and gathers every record but those of payments.
func (l *lead) collect(ctx context.Context) error {
	ctx, cancel := l.patiently(ctx, "collecting the records")
	defer cancel()
	l.say("reading every channel, payment and wallet back")
	if _, err := l.reach(ctx, milestone{Stage: drained}); err != nil {
		return err
	}
	// The meters must have closed the last second of the measured interval.
	l.clock.Until(ctx, (l.Plan.Duration+time.Second-1).Truncate(time.Second)+pulseEvery)
	s, err := l.bury(ctx, final)
	if err != nil {
		return err
	}
	l.run.HubWallet, l.run.ClockDoubt = *s.HubWallet, s.Doubt
	if s.Onboarding != nil {
		l.run.Onboarding = *s.Onboarding
	}
	for _, gather := range []func(context.Context) error{l.readBack, l.awaitPulses, l.gatherReports, l.gatherOrders, l.gatherFaults, l.countEvents} {
		if err := gather(ctx); err != nil {
			return err
		}
	}
	l.run.Chain, err = miner.Collect.Call(ctx, l.chain, proc.None{})
	return err
}

// readBack runs the pipeline of turns that reads both ends of every channel. The channels of peers that return
// have converge_s to become idle, as in the drain.
func (l *lead) readBack(ctx context.Context) error {
	l.run.Finals = make([]record.Snapshot, 0, 2*len(l.Plan.Channels))
	if l.inTurns() {
		defer l.keepMining()()
	}
	var gatherers errgroup.Group
	for round := range l.turns() + toReport {
		m := milestone{Stage: readingBack, Round: round}
		if l.inTurns() && l.run.Unfinished == "" {
			m.Patience = l.Plan.Limits.Converge
		} else if l.inTurns() {
			m.Patience = failedPatience
		}
		s, err := l.reach(ctx, m)
		if err != nil {
			return cmp.Or(err, gatherers.Wait())
		}
		if l.inTurns() && s.Busy > 0 {
			l.run.Unfinished = cmp.Or(l.run.Unfinished, fmt.Sprintf("%s not idle in their turn, such as that of %s", count(s.Busy, "channel end"), s.Example))
		}
		if turn := round - toReport; turn >= 0 {
			gatherers.Go(func() error { return l.gatherTurn(ctx, turn) })
			l.sayTurn(turn, "have returned")
		}
	}
	if l.inTurns() {
		l.run.Returned = l.clock.Now()
	}
	return gatherers.Wait()
}

func (l *lead) gatherTurn(ctx context.Context, turn int) error {
	atHub, hubErr := hubFinals.Of(turn).All(ctx, l.board)
	atPeers, err := peerReports.Of(turn).Gather(ctx, l.board, l.run.Rig.PeerProcesses)
	l.locked(func() {
		for _, finals := range atHub {
			l.run.Finals = append(l.run.Finals, finals...)
		}
		for _, p := range atPeers {
			l.run.Clients.Add(p.Clients)
			l.run.Watched.Add(p.Watched)
			l.run.Finals = append(l.run.Finals, p.Finals...)
		}
	})
	return cmp.Or(hubErr, err, hubFinals.Of(turn).Drop(ctx, l.board), peerReports.Of(turn).Drop(ctx, l.board))
}

// awaitPulses waits for all that the hub's machines have seen until now, and takes no more.
func (l *lead) awaitPulses(ctx context.Context) error {
	now := l.clock.Now()
	defer l.locked(func() { l.isFinal = true })
	return poll(ctx, pulseEvery/4, func() (bool, error) {
		return !slices.ContainsFunc(slices.Collect(maps.Values(l.statuses())), func(s status) bool { return s.At < now+2*pulseEvery }), nil
	})
}

func (l *lead) gatherReports(ctx context.Context) error {
	all, reportsErr := reports.Gather(ctx, l.board, l.PeerHosts)
	sampled, samplesErr := samples.All(ctx, l.board)
	if err := cmp.Or(reportsErr, samplesErr); err != nil {
		return err
	}
	l.run.Samples, l.run.PeerHosts = slices.Concat(sampled...), make([]record.HostUsage, l.PeerHosts)
	for _, r := range all {
		l.use(r.Usage)
		l.run.PeerHosts[r.Host] = bySecond(r.Usage)
		l.run.Lone = append(l.run.Lone, r.Lone...)
	}
	var total record.Usage
	for _, second := range l.used {
		total.RSS, total.Heap, total.LiveHeap = 0, 0, 0
		total.Add(second)
		l.run.Usage = append(l.run.Usage, total)
	}
	for _, m := range l.machines {
		l.run.PeakRSS += m.peakRSS
		l.run.Machines = append(l.run.Machines, bySecond(m.used))
	}
	return nil
}

func (l *lead) countEvents(ctx context.Context) error {
	all, err := pushes.All(ctx, l.board)
	for _, p := range all {
		l.run.Events, l.run.Wakes = l.run.Events+p.Events, l.run.Wakes+len(p.Wakes)
	}
	return err
}

func (l *lead) gatherOrders(ctx context.Context) error {
	given, givenErr := intents.All(ctx, l.board)
	answered, answeredErr := outcomes.All(ctx, l.board)
	for _, o := range given {
		o.End, o.Code = l.run.Drained, record.Undecided
		if i := slices.IndexFunc(answered, func(a order) bool { return a.Key == o.Key }); i >= 0 {
			o = answered[i]
		}
		l.run.Orders = append(l.run.Orders, o.Order)
	}
	var err error
	l.run.Settlements, err = settlements.Await(ctx, l.board, only)
	return cmp.Or(givenErr, answeredErr, err)
}

func (l *lead) gatherFaults(ctx context.Context) error {
	for _, f := range l.cued {
		did, didErr := strikes.Of(f.number).All(ctx, l.board)
		answers, probesErr := probes.Of(f.number).All(ctx, l.board)
		back, err := stored.Has(ctx, l.board, f.number)
		if back {
			err = l.gatherRecount(ctx, f)
		}
		if err := errors.Join(didErr, probesErr, err); err != nil {
			return err
		}
		played := record.Fault{Kind: f.Kind, Zone: f.Zone, Span: f.span, Unflushed: sumOf(did).Unflushed}
		if len(answers) > 0 {
			played.Answered = slices.Min(answers)
		}
		for _, played.Machine = range f.victims() {
			l.run.Faults = append(l.run.Faults, played)
		}
	}
	var hosts []lives
	for _, m := range l.machines {
		hosts = append(hosts, m.lives)
	}
	l.run.Faults = append(l.run.Faults, outages(hosts, l.run.Drained)...)
	slices.SortStableFunc(l.run.Faults, func(a, b record.Fault) int { return cmp.Compare(a.Start, b.Start) })
	return nil
}

// gatherRecount sets what the hub came back with from a blackout beside what it had told its peers.
func (l *lead) gatherRecount(ctx context.Context, f fault) error {
	atHub, hubErr := stored.Await(ctx, l.board, f.number)
	parts, err := told.Of(f.number).Gather(ctx, l.board, l.PeerHosts)
	heard := map[ln.ChannelID]record.Position{}
	for _, part := range parts {
		maps.Copy(heard, part)
	}
	for _, c := range l.run.Channels {
		l.run.Recounts = append(l.run.Recounts, record.Recount{Channel: c.ID, Hub: true, At: atHub.At, Restarted: true, Told: heard[c.ID], Stored: atHub.Positions[c.ID]})
	}
	return cmp.Or(hubErr, err)
}

// closeSample has some channels force-closed, and mines until their money is back.
func (l *lead) closeSample(ctx context.Context) error {
	if l.Close == 0 || l.run.Unfinished != "" {
		return nil
	}
	ctx, cancel := l.within(ctx, closeDelay*blockPatience, "closing channels")
	defer cancel()
	picked := pickToClose(l.Plan, l.Close)
	l.say("force-closing %s", count(len(picked), "channel"))
	if _, err := miner.Rush.Call(ctx, l.chain, 0); err != nil {
		return err
	}
	s, err := l.reach(ctx, milestone{Stage: closesDue})
	for round := 0; err == nil && (round == 0 || s.Busy > 0 && round < 3*closeRounds); round++ {
		if round == closeRounds {
			_, err = miner.Rush.Call(ctx, l.chain, closeDelay)
		}
		if err == nil {
			s, err = l.bury(ctx, closing)
		}
	}
	if err != nil {
		return err
	}
	last, err := l.bury(ctx, closing)
	if err != nil {
		return err
	}
	l.run.Closing = &record.Closing{Channels: picked, Unfinished: s.Example, HubWallet: *last.HubWallet, Wallets: last.Wallets}
	l.run.Closing.Chain, err = miner.Collect.Call(ctx, l.chain, proc.None{})
	return err
}

// judge audits the run, while the peers hosts hand over the records of their payments.
func (l *lead) judge(ctx context.Context) (err error) {
	ctx, cancel := l.patiently(ctx, "the audit")
	defer cancel()
	l.say("auditing")
	fetch := func(ctx context.Context, n int) ([]record.Packed, error) {
		parts, err := packs.Of(n).Gather(ctx, l.board, l.PeerHosts)
		return parts, cmp.Or(err, packs.Of(n).Drop(ctx, l.board), unpacked.Post(ctx, l.board, n, n))
	}
	l.result = audit.Judge(l.Plan, &l.run, func(yield func(record.Page) bool) {
		for page := range pages(ctx, l.Plan, fetch, &err) {
			if l.Keep {
				l.run.Page.Add(page)
			}
			if !yield(page) {
				return
			}
		}
	})
	return err
}
