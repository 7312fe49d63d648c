package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// readsAtOnce is how many channels the hub is asked for in one call.
const readsAtOnce = 1024

var errDrained = errors.New("the drain is over")

// play runs from time 0 to the end of the drain.
func (b *Bench) play(ctx context.Context) error {
	b.say("ready: %s over %v", count(b.Plan.Count, "payment"), b.Plan.Duration)
	// The margin is for handing every process the list of channels.
	margin := 200*time.Millisecond + time.Duration(len(b.Plan.Channels)*len(b.peers))*2*time.Microsecond
	b.locked(func() { b.clock = record.Clock{Zero: time.Now().Add(peers.InvoiceLead + margin).Round(0)} })
	if _, err := miner.Begin.Call(ctx, b.chain, miner.Timetable{Clock: b.clock, Seed: b.Plan.Seed, Chain: b.Plan.Chain, Splices: b.Plan.Splices}); err != nil {
		return err
	}
	err := inParallel(ctx, len(b.peers), len(b.peers), func(ctx context.Context, i int) error {
		_, err := peers.Begin.Call(ctx, b.peers[i].child, peers.Orders{Clock: b.clock, Channels: b.peers[i].channels(b.run.Channels)})
		return err
	})
	if err != nil {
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
		var all sync.WaitGroup
		for child, name := range b.running() {
			method, path := proc.StartProfile, name+".pprof"
			if at == b.Plan.Duration {
				method, path = proc.EndProfile, name+".heap.pprof"
			}
			all.Go(func() {
				if _, err := method.Call(context.WithoutCancel(ctx), child, filepath.Join(b.Dir, path)); err != nil {
					b.say("no profile of %s: %v", name, err)
				}
			})
		}
		all.Wait()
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
	if err != nil || p.Paid+p.Unpaid < int64(b.Plan.Count) || p.Splicing > 0 {
		return fmt.Sprintf("%s and %s unfinished", count(int64(b.Plan.Count)-p.Paid-p.Unpaid, "payment"), count(p.Splicing, "splice")), err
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
	batches := slices.Collect(slices.Chunk(b.run.Channels, readsAtOnce))
	err = inParallel(ctx, len(batches), 2*b.HubMachines, func(ctx context.Context, i int) error {
		reading := hub.Reading{Clock: b.clock}
		for _, c := range batches[i] {
			reading.Channels = append(reading.Channels, c.Hint.Channel)
		}
		finals, err := askHub(ctx, b, hub.Snapshots, reading)
		b.locked(func() { b.run.Finals = append(b.run.Finals, finals...) })
		return err
	})
	if err != nil {
		return err
	}
	reports, err := askPeers(ctx, b, peers.Collect, proc.None{})
	if err != nil {
		return err
	}
	b.watchHub(ctx)
	for _, r := range reports {
		b.run.Clients.Add(r.Clients)
		b.run.Watched.Add(r.Watched)
		b.run.Finals = append(b.run.Finals, r.Finals...)
	}
	b.run.Chain, err = miner.Collect.Call(ctx, b.chain, proc.None{})
	return err
}

// snapshots reads a channel's stored commitments at both ends.
func (b *Bench) snapshots(ctx context.Context, channel int) ([]record.Snapshot, error) {
	atPeer, err := peers.Snapshots.Call(ctx, b.processOf(b.Plan.Channels[channel].Peer), []int{channel})
	if err != nil {
		return nil, err
	}
	atHub, err := askHub(ctx, b, hub.Snapshots, hub.Reading{Clock: b.clock, Channels: []ln.ShortID{b.run.Channels[channel].Hint.Channel}})
	return append(atPeer, atHub...), err
}

// judge audits the run, while the peers' processes still hold the records of their payments.
func (b *Bench) judge(ctx context.Context) (err error) {
	b.say("auditing")
	fetch := func(ctx context.Context, n int) ([]record.Packed, error) { return askPeers(ctx, b, peers.TakePage, n) }
	b.result = audit.Judge(b.Plan, &b.run, func(yield func(record.Page) bool) {
		for page := range pages(ctx, b.Plan, fetch, &err) {
			if b.Keep {
				b.run.Page.Add(page)
			}
			if !yield(page) {
				return
			}
		}
	})
	return err
}
