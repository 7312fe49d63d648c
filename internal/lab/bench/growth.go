package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	// The cost of a block is the median of gaugeTrials. Each compares gaugeSpan without blocks to one with gaugeBlocks.
	gaugeTrials = 3
	gaugeBlocks = 5
	gaugeSpan   = time.Second
)

// keepGauging adds this machine's reading at each milestone that asks for one. A machine that is down reads zero.
func (m *machine) keepGauging(ctx context.Context) error {
	round := -1
	return milestones.Follow(ctx, m.board, func(at milestone) (err error) {
		round++
		if at.Stage != weighing && at.Stage != metering {
			return nil
		}
		var reading int64
		if child := m.awake(); child != nil && at.Stage == weighing {
			reading, err = hub.LiveHeap.Call(ctx, child, proc.None{})
		} else if child != nil {
			reading, err = hub.CPU.Call(ctx, child, proc.None{})
		}
		return cmp.Or(err, gauges.Of(round).Post(ctx, m.board, m.number, reading))
	})
}

// gauge sums the machines' readings.
func (l *lead) gauge(ctx context.Context, what stage) (sum int64, err error) {
	if _, err := l.reach(ctx, milestone{Stage: what}); err != nil {
		return 0, err
	}
	all, err := gauges.Of(l.rounds-1).Gather(ctx, l.board, l.HubMachines)
	for _, reading := range all {
		sum += reading
	}
	return sum, err
}

// gaugesGrowth reports whether the run ends with no peer connected, and with every hub host there to answer.
func (l *layout) gaugesGrowth() bool { return l.inTurns() && !l.Outside }

// measureGrowth finds what the hub pays for channels that are all offline.
func (l *lead) measureGrowth(ctx context.Context) error {
	if !l.gaugesGrowth() {
		return nil
	}
	ctx, cancel := l.patiently(ctx, "measuring the idle hub")
	defer cancel()
	l.say("measuring the hub with every channel offline")
	g := &l.run.Growth
	var idle, perBlock []time.Duration
	for range gaugeTrials {
		calm, calmFor, calmErr := l.cpuFor(ctx, 0)
		busy, busyFor, err := l.cpuFor(ctx, gaugeBlocks)
		if err := cmp.Or(calmErr, err); err != nil {
			return err
		}
		rate := float64(calm) / calmFor.Seconds()
		idle, perBlock = append(idle, time.Duration(rate)), append(perBlock, max(0, busy-time.Duration(rate*busyFor.Seconds()))/gaugeBlocks)
	}
	g.IdleCPU, g.BlockCPU = median(idle), median(perBlock)
	s, err := l.reach(ctx, milestone{Stage: balancing})
	if err != nil {
		return err
	}
	g.Balance = s.Balance
	g.FullHeap, err = l.gauge(ctx, weighing)
	return err
}

// cpuFor returns what the hub uses until it has read so many new blocks, and how long that takes: at least gaugeSpan.
func (l *lead) cpuFor(ctx context.Context, blocks int) (used, took time.Duration, err error) {
	before, beforeErr := l.gauge(ctx, metering)
	began := time.Now()
	height, err := miner.Rush.Call(ctx, l.chain, blocks)
	if err := cmp.Or(beforeErr, err); err != nil {
		return 0, 0, err
	}
	sleep(ctx, gaugeSpan)
	_, readErr := l.reach(ctx, milestone{Stage: reading, Height: height})
	after, err := l.gauge(ctx, metering)
	return time.Duration(after - before), time.Since(began), cmp.Or(readErr, err)
}

func median(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }

// timeBalance times GetBalance through the API.
func (o *operator) timeBalance(ctx context.Context) (time.Duration, error) {
	var access hub.Access
	o.locked(func() { access = o.access })
	client, times := access.Client(), make([]time.Duration, gaugeTrials)
	for i := range times {
		began := time.Now()
		if _, err := client.GetBalance(ctx, &pb.GetBalanceRequest{}); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	return median(times), nil
}

// probe posts when every group first answered this machine after a fault, unless the machine fails first.
func (m *machine) probe(ctx context.Context, f fault) error {
	struck := len(f.victims())
	if f.machine == record.Every {
		struck = m.HubMachines
	}
	if _, err := strikes.Of(f.number).Gather(ctx, m.board, struck); err != nil {
		return err
	}
	var child *proc.Child
	if err := poll(ctx, officePoll, func() (usable bool, _ error) {
		m.locked(func() { child, usable = m.child, m.usable() })
		return usable, nil
	}); err != nil {
		return err
	}
	if _, err := ask(ctx, child, hub.Ready, proc.None{}); err != nil {
		return nil //nolint:nilerr // A later fault has hit this machine, and the others report.
	}
	return probes.Of(f.number).Post(ctx, m.board, m.number, m.clock.Now())
}
