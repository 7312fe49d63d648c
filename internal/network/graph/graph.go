// Package graph keeps one machine's copy of the Lightning network's public graph, by BOLT 7's gossip.
//
// The graph is in no replicated log, because all of it can be learned again. Gossip from routing peers is queued
// (inbox.go), verified (verify.go), checked against the chain (funding.go) and put in the store. The store numbers
// what it accepts, so that each of its readers needs only a cursor: the peers that we relay to (relay.go),
// the node's other machines (siblings.go) and the file (file.go).
package graph

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/sys/bell"
)

// Config describes one machine's graph.
type Config struct {
	Self         ln.NodeID
	Chain        chainhash.Hash
	RoutingPeers []ln.NodeID
	Blocks       Blocks
	Index        chain.Index
	// Siblings is nil on a node that has one machine.
	Siblings Siblings
	// File, if set, keeps the graph across restarts.
	File string
	// Date gives the time by which timestamps are judged. Nil means time.Now.
	Date func() time.Time
	// RelayEvery is the time between batches of other nodes' news (60 s).
	RelayEvery time.Duration
	// MaxChannels (500,000) and MaxBytes (512 MB) bound the graph.
	MaxChannels, MaxBytes int
	Log                   *slog.Logger
}

// Blocks is the part of a chain.Source in which the graph sees channels close.
type Blocks interface {
	Tip() chain.Cursor
	Next(after chain.Cursor, deliver func(*chain.Block))
}

// Graph implements peer.Gossiper. Its methods are safe for concurrent use, and none waits for a peer, a disk or the chain.
type Graph struct {
	cfg    Config
	store  *store
	router *Router
	counts counters
	// synced says that the graph has been complete at some time since the clock was last set.
	synced atomic.Bool

	// inboxes never changes. own is the inbox of our own announcements.
	inboxes map[ln.NodeID]*inbox
	own     *inbox
	arrived bell.Bell
	// querying has a place for each peer whose answer we may be waiting for.
	querying chan struct{}

	toRouters, toStrangers sharedOutput

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	links     map[peer.GossipLink]*link
	strangers int // the links that are not with routing peers
}

// Start returns at once, and reads the file in the background.
func Start(cfg Config) *Graph {
	cfg.RelayEvery = cmp.Or(cfg.RelayEvery, time.Minute)
	cfg.MaxChannels, cfg.MaxBytes = cmp.Or(cfg.MaxChannels, 500_000), cmp.Or(cfg.MaxBytes, 512_000_000)
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if cfg.Date == nil {
		cfg.Date = time.Now
	}
	routes := route.NewGraph(cfg.Self)
	g := &Graph{
		cfg: cfg, store: newStore(&cfg, routes), inboxes: map[ln.NodeID]*inbox{}, own: newInbox(cfg.Self, cfg.Log), arrived: bell.New(),
		querying: make(chan struct{}, maxQuerying), toRouters: newSharedOutput(), toStrangers: newSharedOutput(), links: map[peer.GossipLink]*link{},
	}
	g.router = newRouter(g.store, &g.synced, cfg.RoutingPeers)
	for _, id := range cfg.RoutingPeers {
		g.inboxes[id] = newInbox(id, cfg.Log)
	}
	g.ctx, g.stop = context.WithCancel(context.Background())
	g.running.Go(func() { g.router.run(g.ctx) })
	g.running.Go(g.run)
	return g
}

// run reads the file first, so that nothing in it is fetched or verified again.
func (g *Graph) run() {
	if g.cfg.File != "" {
		f := &file{path: g.cfg.File, chain: g.cfg.Chain, store: g.store, synced: &g.synced, origin: newOrigin()}
		f.load(g.ctx, g.cfg.Log)
		g.running.Go(func() { f.keep(g.ctx, g.cfg.Log) })
	}
	if g.cfg.Siblings != nil {
		g.running.Go(g.share)
	}
	g.running.Go(g.watchChain)
	newVerifier(g).run(g.ctx)
}

// Close stops the graph, and writes the last of the file.
func (g *Graph) Close() {
	g.mu.Lock() // No link starts a goroutine after this.
	g.stop()
	g.mu.Unlock()
	g.running.Wait()
}

// Router returns the search over this graph.
func (g *Graph) Router() *Router { return g.router }

// Announce takes this node's own announcements and updates.
func (g *Graph) Announce(messages ...lnwire.Message) {
	for _, m := range messages {
		g.own.push(received{data: lnwire.Encode(nil, m)})
	}
	g.arrived.Ring()
}

// origin names the link, machine or file that a message came from, so that it is not sent back there.
type origin uint64

func newOrigin() origin { return origin(rand.Uint64() | 1) }

// sleep reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
