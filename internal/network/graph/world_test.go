package graph

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/network/graph/graphtest"
	"harborlane.example/spliced/internal/network/route"
)

var us, alice, bob, carol, dave = graphtest.NewNode(-1), graphtest.NewNode(-2), graphtest.NewNode(-3), graphtest.NewNode(-4), graphtest.NewNode(-5)

// world is a chain of nothing but fundings, for graphs that run on synctest's clock.
type world struct {
	*testing.T

	mu      sync.Mutex
	tip     chain.Cursor
	outputs map[wire.OutPoint]chain.Output
	readers []func(*chain.Block)
	// lookups counts calls of OutputsAt, open those under way, and mostOpen their peak.
	lookups, open, mostOpen int
	down                    bool
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		test(&world{T: t, tip: chain.Cursor{Height: 900_000}, outputs: map[wire.OutPoint]chain.Output{}})
	})
}

func (w *world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w *world) locked(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) Tip() (tip chain.Cursor) {
	w.locked(func() { tip = w.tip })
	return tip
}

func (w *world) Next(_ chain.Cursor, deliver func(*chain.Block)) {
	w.locked(func() { w.readers = append(w.readers, deliver) })
}

func fundingOf(id ln.ShortID) (o wire.OutPoint) {
	binary.BigEndian.PutUint64(o.Hash[:], uint64(id))
	return o
}

func (w *world) OutputsAt(_ context.Context, _ int32, places []ln.ShortID) (found []chain.PlacedOutput, err error) {
	w.locked(func() { w.lookups, w.open, w.mostOpen = w.lookups+1, w.open+1, max(w.mostOpen, w.open+1) })
	time.Sleep(10 * time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open--
	if w.down {
		return nil, errors.New("the server is down")
	}
	for _, id := range places {
		found = append(found, chain.PlacedOutput{Output: w.outputs[fundingOf(id)], OutPoint: fundingOf(id)})
	}
	return found, nil
}

func (w *world) Outputs(_ context.Context, outpoints []wire.OutPoint) (found []chain.Output, err error) {
	for _, o := range outpoints {
		w.locked(func() { found = append(found, w.outputs[o]) })
	}
	return found, nil
}

func (w *world) fundAt(id ln.ShortID, script []byte, amount ln.Sat) {
	w.locked(func() { w.outputs[fundingOf(id)] = chain.Output{Unspent: true, Amount: amount, Script: script} })
}

// channel funds one long ago, with three to a block.
func (w *world) channel(a, b graphtest.Node, capacity ln.Sat) graphtest.Channel {
	c := graphtest.NewChannel(a, b, capacity)
	c.ID = ln.NewShortID(uint32(1000+len(w.outputs)/3), uint32(len(w.outputs)), 0)
	w.fundAt(c.ID, c.Script(), capacity)
	return c
}

// line funds channels in a row, each larger than the last.
func (w *world) line(length int) (channels []graphtest.Channel) {
	for i := range length {
		channels = append(channels, w.channel(graphtest.NewNode(i), graphtest.NewNode(i+1), ln.Sat(100_000+i)))
	}
	return channels
}

// mine adds a block that spends some fundings.
func (w *world) mine(spent ...graphtest.Channel) {
	synctest.Wait()
	w.locked(func() {
		tx := wire.NewMsgTx(2)
		for _, c := range spent {
			tx.AddTxIn(&wire.TxIn{PreviousOutPoint: fundingOf(c.ID)})
			w.outputs[fundingOf(c.ID)] = chain.Output{}
		}
		block := chain.NewBlock(w.tip.Height+1, &wire.MsgBlock{Transactions: []*wire.MsgTx{tx}})
		for _, deliver := range w.readers {
			deliver(block)
		}
		w.tip, w.readers = block.Cursor, nil
	})
	synctest.Wait()
}

// start runs a graph of ours, with Alice and Bob as its routing peers.
func (w *world) start(changes ...func(*Config)) *Graph {
	cfg := Config{Self: us.ID, Chain: graphtest.Chain, RoutingPeers: []ln.NodeID{alice.ID, bob.ID}, Blocks: w, Index: w}
	for _, change := range changes {
		change(&cfg)
	}
	g := Start(cfg)
	w.Cleanup(g.Close)
	return g
}

// as makes the graph a routing peer's of ours.
func as(n graphtest.Node) func(*Config) {
	return func(cfg *Config) { cfg.Self, cfg.RoutingPeers = n.ID, []ln.NodeID{us.ID} }
}

// teach gives a graph some channels, past all the bounds on peers.
func (w *world) teach(g *Graph, channels ...graphtest.Channel) {
	for _, c := range channels {
		g.Announce(c.Gossip(time.Now())...)
	}
	for g.own.backlog() > 0 {
		w.wait(time.Second)
	}
}

func all(g *Graph) []Channel { return g.Channels(0, nil, 1<<30) }

func idsOf(g *Graph) (ids []ln.ShortID) {
	for _, c := range all(g) {
		ids = append(ids, c.ID)
	}
	return ids
}

func find(g *Graph, payee graphtest.Node) (paths []route.Path, err error) {
	answered := make(chan struct{})
	g.Router().Find(&route.Query{Payee: payee.ID, Amount: 1_000_000, FeeLimit: 10_000, MaxDelta: 1000}, func(p []route.Path, e error) {
		paths, err = p, e
		close(answered)
	})
	<-answered
	return paths, err
}

// conn is a graph's connection to a peer that the test plays, or that another graph does.
type conn struct {
	graph    *Graph
	peer     ln.NodeID
	features lnwire.Features
	far      *conn

	mu        sync.Mutex
	sent      []lnwire.Message
	bytes     int
	congested bool
}

func (c *conn) Peer() ln.NodeID    { return c.peer }
func (c *conn) Init() *lnwire.Init { return &lnwire.Init{Features: c.features} }

func (c *conn) SendGossip(messages [][]byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.congested {
		return false
	}
	for _, data := range messages {
		m, err := lnwire.Decode(data)
		if err != nil || len(data) > lnwire.MaxSize {
			panic("the graph has sent a message that no peer could read")
		}
		c.sent, c.bytes = append(c.sent, m), c.bytes+len(data)
		if c.far != nil {
			c.far.graph.Take(c.far, data)
		}
	}
	return true
}

// say sends the graph messages, and returns how many of them were for the shard.
func (c *conn) say(messages ...lnwire.Message) (forShard int) {
	for _, m := range messages {
		if c.graph.Take(c, lnwire.Encode(nil, m)) {
			forShard++
		}
	}
	return forShard
}

// heard returns what the graph has sent since the last call.
func (c *conn) heard() (sent []lnwire.Message, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sent, bytes, c.sent, c.bytes = c.sent, c.bytes, nil, 0
	return sent, bytes
}

func heard[M lnwire.Message](c *conn) (messages []M) {
	sent, _ := c.heard()
	for _, m := range sent {
		if m, ok := m.(M); ok {
			messages = append(messages, m)
		}
	}
	return messages
}

func connect(g *Graph, peer graphtest.Node) *conn {
	c := &conn{graph: g, peer: peer.ID}
	g.Joined(c)
	synctest.Wait()
	c.heard()
	return c
}

// join connects two graphs, and returns a's end.
func join(a, b *Graph) *conn {
	features := lnwire.Features(nil).Offer(lnwire.GossipQueries)
	near, far := &conn{graph: a, peer: b.cfg.Self, features: features}, &conn{graph: b, peer: a.cfg.Self, features: features}
	near.far, far.far = far, near
	near.mu.Lock() // Nothing arrives before Joined.
	defer near.mu.Unlock()
	a.Joined(near)
	b.Joined(far)
	return near
}

// cluster connects machines by pipes.
type cluster struct {
	mu     sync.Mutex
	serves [3]func(net.Conn)
	cut    [2]int // two machines that cannot dial each other
}

type sibling struct {
	*cluster
	self int
}

func (c *cluster) machine(number int) func(*Config) {
	return func(cfg *Config) { cfg.Siblings = sibling{c, number} }
}

func (s sibling) Others() []int { return slices.Delete([]int{0, 1, 2}, s.self, s.self+1) }

func (s sibling) Handle(serve func(net.Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serves[s.self] = serve
}

func (s sibling) Dial(_ context.Context, machine int) (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	serve := s.serves[machine]
	if serve == nil || s.cut == [2]int{min(s.self, machine), max(s.self, machine)} {
		return nil, errors.New("no way there")
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		serve(far)
	}()
	return near, nil
}

func requireSame(t *world, want, got *Graph) {
	t.Helper()
	require.Equal(t, want.Status().Size, got.Status().Size)
	require.Equal(t, all(want), all(got))
}
