// Package electrum is a chain.LightSource over several Electrum servers, for a phone that has no Bitcoin node.
//
// Each server has a session of its own, which checks its headers, subscribes to what the readers watch, and proves each
// transaction that it lists. A session that stalls or lies holds up no other. A reader's block is the union of what they have
// proved, so one honest server is enough to see a close. docs/light.md says what remains a server's word.
package electrum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/sys/bell"
)

// beat bounds the time that a suspension, or the end of a wait, goes unnoticed.
const beat = time.Second

// The files in Config.Dir.
const headersFile, outputsFile, allowancesFile, leadFile, scansFile = "headers.cache", "outputs.cache", "allowances.cache", "clock.cache", "scans.cache"

// Config describes a Client.
type Config struct {
	Network *consensus.Network
	// Servers must have one that is Independent.
	Servers []Server
	// Dir, if set, is where the Client keeps what it would otherwise download at each start.
	Dir string
	// Dial, if set, replaces TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)

	// The rest are as in chain.Config.
	Fees      string
	MaxTipAge time.Duration
	Paced     bool
	Offline   *chain.Offline
	Log       *slog.Logger
}

// Client is a chain.LightSource for one node.
type Client struct {
	network *consensus.Network
	dial    func(ctx context.Context, addr string) (net.Conn, error)
	log     *slog.Logger
	paced   bool
	lookout *chain.Lookout
	cache   *cache
	scans   scans
	// downloading is held by the session whose turn it is to download headers.
	downloading chan struct{}
	// drafts is what the look-ups for peers share.
	drafts draftChecks
	// ctx ends at Close.
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	servers []*server
	// best is nil until the first headers have come.
	best    *headers
	readers map[string]*reader
	outbox  []*outgoing
	fees    market
	caveats chain.Caveats
	lead    clockLead
	sighted bool
	// awake is the last suspension that has been acted on, and charged the last call of chargeStragglers.
	awake, charged time.Time
	// began is when the Client was dialled, or last woke.
	began time.Time
	// callbacks run when mu is released, and updated is then closed and replaced.
	callbacks []func()
	updated   chan struct{}
}

var _ chain.LightSource = (*Client)(nil)

// Dial returns once a server has shown its chain. It fails if all do, unless it may be Offline. With an Offline.After of zero
// it returns at once, and only the Lookout tells of failures.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	rate, floating, err := chain.InitialRate(cfg.Fees)
	if err != nil {
		return nil, err
	}
	c := &Client{
		network: cfg.Network, dial: cfg.Dial, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), paced: cfg.Paced,
		fees:    market{rate: rate, initial: rate},
		lookout: &chain.Lookout{MaxTipAge: cfg.MaxTipAge, Period: beat, Floating: floating, ByArrival: true},
		cache:   newCache(), downloading: make(chan struct{}, 1), readers: map[string]*reader{}, updated: make(chan struct{}),
		scans: scans{of: map[string]trail{}},
	}
	if c.dial == nil {
		c.dial = dialTCP
	}
	for _, s := range cfg.Servers {
		c.servers = append(c.servers, &server{Server: s, redial: bell.New(), overlong: map[scriptHash]bool{}})
	}
	save := c.openFiles(cfg.Dir)
	c.began, c.lookout.Unheard = time.Now(), c.unheard
	c.lookout.Expected(c.began)
	c.ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.running.Go(func() { c.tick(save) })
	for _, one := range c.servers {
		c.running.Go(func() { c.keepConnected(c.ctx, one) })
	}
	if cfg.Offline != nil && cfg.Offline.After == 0 {
		c.running.Go(c.meetBehind)
	} else if err := c.meet(ctx, cfg.Offline); err != nil {
		c.Close()
		return nil, fmt.Errorf("chain server: %w", err)
	}
	return c, nil
}

// openFiles loads them, and returns the way to bring them up to date.
func (c *Client) openFiles(dir string) (save func() error) {
	if dir == "" {
		return func() error { return nil }
	}
	file, outputs := &headerFile{path: filepath.Join(dir, headersFile)}, filepath.Join(dir, outputsFile)
	c.best = file.load(c.network)
	c.cache.load(outputs)
	scanned := filepath.Join(dir, scansFile)
	c.scans.load(scanned)
	allowances := &allowanceFile{path: filepath.Join(dir, allowancesFile), servers: c.servers}
	allowances.load()
	clock := &clockFile{path: filepath.Join(dir, leadFile)}
	c.lead = clock.load()
	return func() error {
		return errors.Join(file.save(c.network, c.headers(), c.lowestReader()), c.cache.save(outputs), c.scans.save(scanned),
			allowances.save(), clock.save(c.clockLead()))
	}
}

// meetBehind spares calls the wait for servers that all fail at once, as they do with no network.
func (c *Client) meetBehind() {
	if err := c.meet(c.ctx, &chain.Offline{After: beat}); errors.Is(err, errWrongNetwork) {
		c.lookout.Absent(time.Now(), err)
	}
}

func (c *Client) meet(ctx context.Context, offline *chain.Offline) error {
	var impatient <-chan time.Time
	if offline != nil {
		impatient = time.After(offline.After)
	}
	for {
		var failures []error
		c.mu.Lock()
		met, updated := slices.ContainsFunc(c.servers, func(one *server) bool { return one.findings != nil }), c.updated
		for _, one := range c.servers {
			if one.failure != nil {
				failures = append(failures, fmt.Errorf("%s: %w", one.Addr, one.failure))
			}
		}
		c.mu.Unlock()
		switch err := errors.Join(failures...); {
		case met:
			return nil
		case len(failures) < len(c.servers):
		case offline == nil || !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, errWrongNetwork) }):
			return err
		default:
			c.lookout.Absent(time.Now(), err)
			return nil
		}
		select {
		case <-updated:
		case <-impatient:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *Client) tick(save func() error) {
	for beats, open := time.Tick(beat), true; open; {
		select {
		case <-c.ctx.Done():
			open = false
		case <-beats:
			c.update(func() {})
		}
		if err := save(); err != nil {
			c.log.Warn("cannot keep the chain's caches for the next start", "error", err)
		}
	}
}

// update makes a change to the Client's state, and does all that follows from it.
func (c *Client) update(change func()) {
	c.mu.Lock()
	now := time.Now()
	c.noticeSuspension(now)
	change()
	c.weighEstimates()
	c.serveReaders(now)
	c.concludeBroadcasts(now)
	c.tellLookout(now)
	callbacks, updated := c.callbacks, c.updated
	c.callbacks, c.updated = nil, make(chan struct{})
	c.mu.Unlock()
	close(updated)
	for _, callback := range callbacks {
		callback()
	}
}

// Close first sends what is still to be broadcast. It returns once no callback can run any more. Those still owed never do.
func (c *Client) Close() {
	c.drainOutbox()
	c.mu.Lock() // so that no look-up starts after the wait has
	c.stop()
	c.mu.Unlock()
	c.running.Wait()
}

// Tip implements chain.Source.
func (c *Client) Tip() chain.Cursor { return c.headers().tip() }

// Lookout implements chain.Source.
func (c *Client) Lookout() *chain.Lookout { return c.lookout }
