// Package drive is the clients and the faults of a run. It knows the nodes only by their public API.
package drive

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Config describes a run.
type Config struct {
	Seed   uint64
	Phones int
	Rate   float64 // payments a second
	Rounds int
	Round  time.Duration // of load and faults, after which the nodes must converge
	Zones  bool          // as in rig.Config; each round then begins with the loss of one
	Hosts  []string      // as in rig.Config
	From   string        // as in rig.Config; the first round then begins with the upgrade

	// The rest differs from host to host, or is not known when a run is laid out.
	Bin, Dir string    `json:"-"`
	Here     int       `json:"-"`
	Start    time.Time `json:"-"` // of the timetable
	Progress io.Writer `json:"-"`
}

// full reports whether a run has light phones, payouts, named tokens, searches of forwards and a webhook.
func (c Config) full() bool { return c.Rounds > 1 && c.Hosts == nil }

type run struct {
	config Config
	rig    *rig.Rig
	http   *http.Client
	began  time.Time
	ctx    context.Context
	stop   context.CancelCauseFunc

	// Fixed once the nodes are set up.
	ids         map[string]string
	expiryDelta uint32                    // the hub's setting
	first       map[*rig.Node]*pb.Channel // each phone's first channel, which is never closed under load

	deck           []card        // the hub's faults to come
	joining        sync.Map      // the keys of splices that wait for the peer's
	added, retired atomic.Int32  // how many of the hub's machines
	arrived        atomic.Int32  // how many of the newcomers
	waiting        sync.Map      // by node id, a channel to close at its next wake event
	secrets        sync.Map      // of the hub's named tokens, by name
	hubUpgraded    chan struct{} // closed once the hub runs this release
	keepDisk       atomic.Bool   // another disk may not have caught up
	joined         time.Duration // when this host began to follow the timetable

	mu       sync.Mutex
	record   record.Record
	names    map[string]int
	payments []payment
	open     map[*rig.Node][]string // each phone's open channels, as last seen
}

func newRun(ctx context.Context, config Config) (r *run, err error) {
	r = &run{
		config: config, began: time.Now(), hubUpgraded: make(chan struct{}),
		ids: map[string]string{}, first: map[*rig.Node]*pb.Channel{}, names: map[string]int{}, open: map[*rig.Node][]string{},
	}
	if config.From == "" {
		close(r.hubUpgraded)
	}
	if config.Hosts != nil {
		r.began = r.began.Add(time.Until(config.Start))
	}
	r.record = record.Record{Seed: config.Seed, Began: r.began, Cores: runtime.NumCPU(), Nodes: r.ids}
	r.rig, err = rig.New(rig.Config{
		Bin: config.Bin, Dir: config.Dir, Phones: config.Phones, Newcomers: config.Rounds * newKinds, Spares: config.Rounds / 2,
		Zones: config.Zones, Hosts: config.Hosts, Here: config.Here, Exited: r.exited, From: config.From, Light: config.full(),
		AutoBump: config.Seed%2 == 0, // in the others, cheap settlements wait for the clients' bumps
	})
	if err != nil {
		return nil, err
	}
	r.http = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, TLSClientConfig: &tls.Config{RootCAs: r.rig.Trusted}}}
	r.ctx, r.stop = context.WithCancelCause(ctx)
	return r, nil
}

func (r *run) close() {
	r.stop(nil)
	r.rig.Close()
	r.http.CloseIdleConnections()
}

// Run plays one run, or the clients' part of it, and returns its record. An error means that there is nothing to judge.
func Run(ctx context.Context, config Config) (*record.Record, error) {
	r, err := newRun(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.close()
	if r.record.From, err = r.rig.EarlierRelease(); err != nil {
		return nil, err
	}
	r.at(0)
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
	return r.soFar(), err
}

// soFar returns a copy of the record.
func (r *run) soFar() (copied *record.Record) {
	r.note(func(rec *record.Record) {
		copied = new(*rec)
		copied.Calls = slices.Clone(rec.Calls)
	})
	slices.SortStableFunc(copied.Calls, func(a, b *record.Call) int { return cmp.Compare(a.Start, b.Start) })
	return copied
}

func (c client) play() {
	watching, stopWatching := context.WithCancel(c.ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watcher := c.fork("")
	watchers.Go(func() { watcher.watch(watching) })
	watchers.Go(func() { c.watchHost(watching) })
	for _, n := range c.rig.Nodes() {
		follower := c.fork("")
		watchers.Go(func() { follower.follow(watching, n) })
	}
	if c.config.full() {
		receiver := c.apart(webhookDraws, 0)
		watchers.Go(func() { receiver.onceUpgraded(watching, client.receivePosts) })
	}

	for i := 0; i < c.config.Rounds && c.ctx.Err() == nil; i++ {
		c.say("round %d of %d", i+1, c.config.Rounds)
		c.fork("").round(i)
	}
	c.begin(c.config.Rounds)
	c.say("letting splices and closes finish")
	c.drain()
	c.each(c.rig.Newcomers, client.withdrawAll)
	c.drain()
	if c.config.Rounds > 1 { // the shortest run leaves out what takes longest
		c.say("paying phones that are asleep")
		c.paySleepers()
	}
	c.say("killing everything, and reading back what was stored")
	c.blackoutAt(c.config.auditAt())
	c.converge(func() {})
	c.audit()
	c.awaitEvents()
}

// round runs load and faults, repairs everything, and waits for the nodes to converge.
func (c client) round(number int) {
	c.begin(number)
	load, stopLoad := context.WithCancel(c.ctx)
	defer stopLoad()
	var clients sync.WaitGroup
	start := func(work func(client, context.Context)) {
		worker := c.fork("")
		clients.Go(func() { work(worker, load) })
	}
	for _, work := range []func(client, context.Context){client.pay, client.settle, client.withdraw, client.market, client.trespass, client.rush} {
		start(work)
	}
	start(func(c client, ctx context.Context) { c.welcome(ctx, number) })
	for i, phone := range c.rig.Phones {
		if i%2 == 1 {
			start(func(c client, ctx context.Context) { c.comeAndGo(ctx, phone) })
		}
		start(func(c client, ctx context.Context) { c.splice(ctx, phone) })
		if churns(i) {
			start(func(c client, ctx context.Context) { c.churn(ctx, phone) })
		}
	}
	// Its draws are its own, so that each seed keeps its order of faults.
	policies := client{c.run, rand.New(rand.NewPCG(c.config.Seed, uint64(number)+1)), ""}
	clients.Go(func() { policies.onceUpgraded(load, client.setPolicies) })
	splits := client{c.run, rand.New(rand.NewPCG(^c.config.Seed, uint64(number))), ""}
	clients.Go(func() { splits.onceUpgraded(load, client.splitShards) })
	if c.config.full() {
		provider := c.apart(providerDraws, number)
		for _, work := range []func(client, context.Context){client.queuePayouts, client.delegate, client.searchForwards} {
			worker := provider.fork("")
			clients.Go(func() { worker.onceUpgraded(load, work) })
		}
	}
	if c.config.moves(number) && !c.config.loses(number) {
		start(client.drainSoon)
	}
	if c.config.Hosts != nil {
		c.harmOnTime(number)
	} else {
		c.harmFreely(number)
	}
	stopLoad()
	c.converge(clients.Wait)
	if c.config.moves(number) {
		c.awaitDrained()
	}
}

// blacksOut reports whether a round ends with every process killed at once.
func blacksOut(round int) bool { return round%3 == 0 }

// harmFreely does a round's faults on one host, where each begins when the last is over.
func (c client) harmFreely(round int) {
	if c.config.From != "" {
		c.upgrade(round)
	}
	if c.config.overloads(round) {
		c.overload()
	}
	if c.config.Zones {
		c.loseZone()
	}
	if c.config.sidelines(round) {
		c.sidelineOne()
	}
	ctx, stop := context.WithTimeout(c.ctx, c.config.Round)
	defer stop()
	c.harm(ctx, func(c client) {
		if c.config.loses(round) {
			c.loseHost()
		}
		c.harmHub(ctx)
	})
	if blacksOut(round) {
		sleep(c.ctx, c.between(2*time.Second, 4*time.Second))
		c.blackout()
	}
}

func (r *run) now() float64 { return time.Since(r.began).Seconds() }

func (r *run) note(change func(*record.Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// did notes a fault or an exit. On several hosts, each keeps a log of its own for the judge.
func (r *run) did(deed record.Deed) {
	if r.config.Hosts == nil {
		r.note(func(rec *record.Record) { rec.Add(deed) })
	} else {
		r.must(deed.Append(filepath.Join(r.config.Dir, "logs", fmt.Sprintf("host%d.jsonl", r.config.Here))))
	}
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
	r.did(record.Deed{Exit: &record.Exit{At: r.now(), Process: p.Name, Status: status}})
	r.stop(fmt.Errorf("%s: %s", p.Name, status))
}
