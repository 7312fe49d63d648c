// Package drive is the clients and the faults of a run. It knows the nodes only by their public API.
package drive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Config describes a run.
type Config struct {
	Bin, Dir string
	Seed     uint64
	Phones   int
	Rate     float64 // payments a second
	Rounds   int
	Round    time.Duration // of load and faults, after which the nodes must converge
	Progress io.Writer
}

type run struct {
	config Config
	rig    *rig.Rig
	http   *http.Client
	began  time.Time
	ctx    context.Context
	stop   context.CancelCauseFunc

	// Fixed once the nodes are set up.
	ids   map[string]string
	first map[*rig.Node]*pb.Channel // each phone's first channel, which is never closed under load
	old   []string                  // each hub machine's oldest backup

	deck    []func(victim) // the hub's faults to come
	joining sync.Map       // the keys of splices that wait for the peer's

	mu       sync.Mutex
	record   record.Record
	names    map[string]int
	payments []payment
	open     map[*rig.Node][]string // each phone's open channels, as last seen
}

// Run plays one run and returns its record. An error means that there is nothing to judge.
func Run(ctx context.Context, config Config) (*record.Record, error) {
	r := &run{
		config: config, began: time.Now(), http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
		ids: map[string]string{}, first: map[*rig.Node]*pb.Channel{}, names: map[string]int{}, open: map[*rig.Node][]string{},
	}
	r.record = record.Record{Seed: config.Seed, Cores: runtime.NumCPU(), Nodes: r.ids}
	r.ctx, r.stop = context.WithCancelCause(ctx)
	defer r.stop(nil)
	defer r.http.CloseIdleConnections()
	var err error
	if r.rig, err = rig.New(rig.Config{Bin: config.Bin, Dir: config.Dir, Phones: config.Phones, Exited: r.exited}); err != nil {
		return nil, err
	}
	defer r.rig.Close()

	c := client{r, rand.New(rand.NewPCG(config.Seed, 0)), ""}
	if c.setUp(); r.ctx.Err() != nil {
		return nil, fmt.Errorf("setting up: %w", context.Cause(r.ctx))
	}
	c.play()
	c.say("force-closing every channel in the middle of a splice")
	c.reclaim()
	if r.ctx.Err() != nil {
		r.record.Stopped = context.Cause(r.ctx).Error()
	}
	r.stop(nil)
	height, err := r.sampleTip()
	if err == nil {
		r.record.Txs, err = r.rig.Chain.Transactions(height)
	}
	slices.SortFunc(r.record.Calls, func(a, b *record.Call) int { return cmp.Compare(a.Start, b.Start) })
	return &r.record, err
}

func (c client) play() {
	watching, stopWatching := context.WithCancel(c.ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watcher := c.fork("")
	watchers.Go(func() { watcher.watch(watching) })
	watchers.Go(func() { c.watchHost(watching) })

	for i := 0; i < c.config.Rounds && c.ctx.Err() == nil; i++ {
		c.say("round %d of %d", i+1, c.config.Rounds)
		c.fork("").round(i%3 == 0)
	}
	c.say("letting splices and closes finish")
	c.drain()
	c.say("killing everything, and reading back what was stored")
	c.blackout()
	c.converge(func() {})
	c.audit()
}

// round runs load and faults, repairs everything, and waits for the nodes to converge.
func (c client) round(blackout bool) {
	load, stopLoad := context.WithCancel(c.ctx)
	defer stopLoad()
	harm, stopHarm := context.WithTimeout(c.ctx, c.config.Round)
	defer stopHarm()
	var clients, faults sync.WaitGroup
	start := func(ctx context.Context, group *sync.WaitGroup, work func(client, context.Context)) {
		worker := c.fork("")
		group.Go(func() { work(worker, ctx) })
	}
	for _, work := range []func(client, context.Context){client.pay, client.settle, client.withdraw, client.market} {
		start(load, &clients, work)
	}
	for i, phone := range c.rig.Phones {
		start(load, &clients, func(c client, ctx context.Context) { c.splice(ctx, phone) })
		if i%3 == 0 { // the others close nothing, so their books must be right to the millisatoshi
			start(load, &clients, func(c client, ctx context.Context) { c.churn(ctx, phone) })
		}
	}
	start(harm, &faults, client.harmHub)
	for phones := range slices.Chunk(c.rig.Phones, 6) {
		start(harm, &faults, func(c client, ctx context.Context) { c.harmPhones(ctx, phones) })
	}
	faults.Wait()
	if blackout {
		sleep(c.ctx, c.between(2*time.Second, 4*time.Second))
		c.blackout()
	}
	stopLoad()
	c.converge(clients.Wait)
}

func (r *run) now() float64 { return time.Since(r.began).Seconds() }

func (r *run) note(change func(*record.Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// name returns a new name for an operation, which is also its idempotency key.
func (r *run) name(kind string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.names[kind]++
	return fmt.Sprintf("%s-%d", kind, r.names[kind])
}

func (r *run) say(format string, args ...any) {
	if r.ctx.Err() == nil {
		fmt.Fprintf(r.config.Progress, "%6.1f s  %s\n", r.now(), fmt.Sprintf(format, args...))
	}
}

// must stops the run if the rig itself has failed.
func (r *run) must(err error) {
	if err != nil {
		r.stop(err)
	}
}

// await stops the run unless done comes true in time.
func (r *run) await(what string, limit time.Duration, done func() bool) {
	defer r.deadline(what, limit)()
	for !done() && sleep(r.ctx, 200*time.Millisecond) {
	}
}

// deadline stops the run unless met is called in time.
func (r *run) deadline(what string, limit time.Duration) (met func() bool) {
	return time.AfterFunc(limit, func() { r.stop(fmt.Errorf("at %.1f s, had waited %v for %s", r.now(), limit, what)) }).Stop
}

func (r *run) exited(p *rig.Process, status string) {
	r.note(func(rec *record.Record) {
		rec.Exits = append(rec.Exits, record.Exit{At: r.now(), Process: p.Name, Status: status})
	})
	r.stop(fmt.Errorf("%s: %s", p.Name, status))
}
