package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/op"
)

// readsAtOnce is how many channels are read at once for the audit.
const readsAtOnce = 128

var errDrained = errors.New("the drain is over")

// play runs from time 0 to the end of the drain.
func (b *Bench) play(ctx context.Context) error {
	b.say("ready: %s over %v", count(len(b.Plan.Payments), "payment"), b.Plan.Duration)
	// The margin is for handing every process the list of channels.
	margin := 200*time.Millisecond + time.Duration(len(b.Plan.Channels)*len(b.peers))*2*time.Microsecond
	b.locked(func() { b.clock = record.Clock{Zero: time.Now().Add(peers.InvoiceLead + margin).Round(0)} })
	if _, err := miner.Begin.Call(ctx, b.chain, miner.Timetable{Clock: b.clock, Seed: b.Plan.Seed, Chain: b.Plan.Chain, Splices: b.Plan.Splices}); err != nil {
		return err
	}
	if _, err := askPeers(ctx, b, peers.Begin, peers.Orders{Clock: b.clock, Channels: b.run.Channels}); err != nil {
		return err
	}

	g, during := errgroup.WithContext(ctx)
	operator := newOperator(b, g)
	for _, task := range []func(context.Context) error{b.meter, b.follow, b.profile, operator.work} {
		g.Go(func() error { return task(during) })
	}
	b.faultsLeft.Store(int64(len(b.Plan.Faults)))
	for n := range b.Plan.Faults {
		g.Go(func() error { return b.inject(during, n) })
	}
	g.Go(func() error { return cmp.Or(b.drain(during), errDrained) })
	if err := g.Wait(); !errors.Is(err, errDrained) {
		return err
	}
	ctx, cancel := b.patiently(ctx, "listing the settlements")
	defer cancel()
	return operator.finish(ctx)
}

// meter reads the hub's use of the machine at each whole second.
func (b *Bench) meter(ctx context.Context) error {
	for at := time.Duration(0); b.clock.Until(ctx, at); at += time.Second {
		b.run.Usage = append(b.run.Usage, b.measure())
	}
	b.run.Usage = append(b.run.Usage, b.measure())
	return nil
}

func (b *Bench) profile(ctx context.Context) error {
	if !b.Profile {
		return nil
	}
	for _, at := range []time.Duration{b.Plan.Warmup, b.Plan.Duration} {
		b.clock.Until(ctx, at)
		for child, name := range b.running() {
			path := ""
			if at == b.Plan.Warmup {
				path = filepath.Join(b.Dir, name+".pprof")
			}
			if _, err := proc.Profile.Call(context.WithoutCancel(ctx), child, path); err != nil {
				b.say("no profile of %s: %v", name, err)
			}
		}
	}
	return nil
}

func (b *Bench) pollPeers(ctx context.Context) (sum peers.Progress, err error) {
	all, err := askPeers(ctx, b, peers.Poll, proc.None{})
	for _, p := range all {
		sum.Paid, sum.Unpaid = sum.Paid+p.Paid, sum.Unpaid+p.Unpaid
		sum.Splicing, sum.Waiting, sum.Locked = sum.Splicing+p.Splicing, sum.Waiting+p.Waiting, sum.Locked+p.Locked
		sum.Connections, sum.Episodes = sum.Connections+p.Connections, append(sum.Episodes, p.Episodes...)
	}
	return sum, err
}

// follow gathers the hub's events each second, and reports progress.
func (b *Bench) follow(ctx context.Context) error {
	every := max(5, int(b.Plan.Duration.Seconds())/30)
	told := map[record.Episode]bool{}
	for second := 1; b.clock.Until(ctx, time.Duration(second)*time.Second); second++ {
		b.watchHub(ctx)
		p, err := b.pollPeers(ctx)
		if err != nil {
			return err
		}
		for _, e := range p.Episodes {
			if !told[e] && e.Act != record.Dropped {
				told[e] = true
				b.say("peer %d misbehaves: %s before %s, for %.0f s", e.Peer, e.Act, e.Step, e.Length().Seconds())
			}
		}
		if second%every == 0 {
			b.say("%d paid, %d not; %d peers connected; %d splices open, %d locked", p.Paid, p.Unpaid, p.Connections, p.Splicing, p.Locked)
		}
	}
	return nil
}

// drain waits, after the last arrival, until nothing is under way or the limit has passed.
func (b *Bench) drain(ctx context.Context) error {
	if !b.clock.Until(ctx, b.Plan.Duration) {
		return context.Cause(ctx)
	}
	b.say("draining")
	limited, cancel := context.WithDeadline(ctx, b.clock.Zero.Add(b.Plan.Duration+b.Plan.Limits.Converge))
	defer cancel()
	b.run.Unfinished = "the processes did not answer"
	err := poll(limited, 500*time.Millisecond, func() (bool, error) {
		left, err := b.unfinished(limited)
		if err == nil {
			b.run.Unfinished = left
		}
		return left == "", err
	})
	b.run.Drained = b.clock.Now()
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil
	}
	return err
}

// unfinished describes what is still under way, if anything.
func (b *Bench) unfinished(ctx context.Context) (string, error) {
	p, err := b.pollPeers(ctx)
	if err != nil || p.Paid+p.Unpaid < int64(len(b.Plan.Payments)) || p.Splicing > 0 {
		return fmt.Sprintf("%s and %s unfinished", count(int64(len(b.Plan.Payments))-p.Paid-p.Unpaid, "payment"), count(p.Splicing, "splice")), err
	}
	if left := b.faultsLeft.Load(); left > 0 {
		return count(left, "fault") + " not over", nil
	}
	for _, l := range b.usable() {
		if why, err := ask(ctx, l, hub.Behind, proc.None{}); err != nil || why != "" {
			return fmt.Sprintf("hub machine %d has not caught up: %s", l.number, why), err
		}
	}
	open, err := askHub(ctx, b, hub.ListSettlements, &op.ListSettlements{OpenOnly: true})
	if err != nil {
		return "", err
	} else if len(open.Settlements) > 0 {
		return count(len(open.Settlements), "settlement") + " open", nil
	}
	_, busy, err := b.survey(ctx)
	return busy, err
}

// collect stops the chain and gathers every record.
func (b *Bench) collect(ctx context.Context) error {
	ctx, cancel := b.patiently(ctx, "collecting the records")
	defer cancel()
	b.say("reading every channel, payment and wallet back")
	var err error
	if b.run.HubWallet, err = b.bury(ctx); err != nil {
		return err
	}
	finals := make([][]record.Snapshot, len(b.run.Channels))
	err = inParallel(ctx, len(finals), readsAtOnce, func(ctx context.Context, i int) (err error) {
		finals[i], err = b.snapshots(ctx, i)
		return err
	})
	if err != nil {
		return err
	}
	b.run.Finals = slices.Concat(finals...)
	reports, err := askPeers(ctx, b, peers.Collect, proc.None{})
	if err != nil {
		return err
	}
	b.watchHub(ctx)
	for _, r := range reports {
		b.run.Clients.Add(r.Clients)
		b.run.Watched.Add(r.Watched)
	}
	b.run.Chain, err = miner.Collect.Call(ctx, b.chain, proc.None{})
	return err
}

// snapshots reads a channel's stored commitments at both ends.
func (b *Bench) snapshots(ctx context.Context, channel int) ([]record.Snapshot, error) {
	var both []record.Snapshot
	for _, atHub := range []bool{false, true} {
		var held *op.Commitments
		call, err := b.clock.Time(func() (err error) {
			if atHub {
				held, err = askHub(ctx, b, hub.ReadCommitments, &op.ReadCommitments{Channel: b.run.Channels[channel].Hint.Channel})
			} else {
				held, err = peers.ReadCommitments.Call(ctx, b.processOf(b.Plan.Channels[channel].Peer), channel)
			}
			return err
		})
		if call.Code == op.NotFound || call.Code == op.Conflict {
			continue // It is closing or closed, which is for the audit to judge.
		} else if err != nil {
			return nil, fmt.Errorf("channel %d: %w", channel, err)
		}
		both = append(both, record.Snapshot{Hub: atHub, Span: call.Span, Commitments: *held})
	}
	return both, nil
}
