// Package messenger forwards BOLT 4's onion messages, and makes requests by them.
//
// A message enters no log and no shard. It is taken off its link, charged to its sender (limits.go), and peeled in a batch
// on the Messenger's one goroutine. It then goes to the machine that has the next peer's link (siblings.go), and is charged
// to that link (send.go). Whatever cannot go on is dropped, as the protocol expects, and a request tries again by another route (request.go).
package messenger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/network/peer"
)

// maxBatch is how many messages are peeled together.
const maxBatch = 64

// Config describes one machine's Messenger.
type Config struct {
	Key curve.Scalar
	// Forwards says that the node passes on others' messages. It then finds routes itself, and for its peers. Otherwise it asks its hub.
	Forwards     bool
	RoutingPeers []ln.NodeID
	Links        Links
	// Graph is nil on a node that has none.
	Graph Graph
	// Visitor, if set, dials the next node of a message if that has no link.
	Visitor Visitor
	// PeerOf asks a shard for the other end of one of our channels.
	PeerOf func(ctx context.Context, alias ln.ShortID) (_ ln.NodeID, known bool)
	// Post, if set, has a shard keep a message for a wallet that has that standing order, and wake it.
	Post func(ctx context.Context, wallet ln.NodeID, order ln.ShortID, m *lnwire.OnionMessage) (taken bool)
	// Answer, if set, is given each invoice request that has a reply path.
	Answer func(ctx context.Context, request, pathID []byte) (_ onion.Content, answered bool)
	// Cluster is nil on a node that has one machine.
	Cluster *Cluster
	// RetryAfter is how long a request waits for an answer before it tries another route (10 s).
	RetryAfter time.Duration
	// Panicked, if set, is told of each panic over a message, which then costs only that message.
	Panicked func()
	Log      *slog.Logger

	// batch replaces maxBatch. A test on the virtual clock must peel one message at a time.
	batch int
}

// Links is this machine's connections. A *peer.Manager implements it.
type Links interface {
	// SendOnionMessage reports whether the peer has a link here that has taken the message.
	SendOnionMessage(to ln.NodeID, m lnwire.Message) bool
	// InitOf returns nil if the peer has no link here.
	InitOf(ln.NodeID) *lnwire.Init
	// Hubs lists the linked peers that are hubs.
	Hubs() []ln.NodeID
}

// Visitor dials nodes at the addresses that they have announced.
type Visitor interface {
	// CanVisit reports whether a node has announced one that may be dialled.
	CanVisit(ln.NodeID) bool
	// Visit returns once there is a link, which lasts for so long.
	Visit(ctx context.Context, to ln.NodeID, lasts time.Duration) error
}

// Graph is the public network. A *graph.Router implements it.
type Graph interface {
	Ends(ln.ShortID) (ends [2]ln.NodeID, known bool)
	MessageRoutes(to ln.NodeID) [][]ln.NodeID
}

// Counts adds up what has become of the messages that peers have sent this machine.
type Counts struct {
	// Forwarded have been given to a link or to another machine, and Received have ended here.
	Forwarded, Received uint64
	// Limited were beyond a rate or a queue, Invalid could not be read, and Undeliverable had nowhere to go.
	Limited, Invalid, Undeliverable uint64
}

// Messenger implements peer.Messenger. Its methods are safe for concurrent use.
type Messenger struct {
	cfg     Config
	self    ln.NodeID
	classes [classCount]*class
	outlets *outlets
	// lookups has the messages that name their next peer by a private channel.
	lookups chan lookup
	// waiting has the calls of Post and Answer.
	waiting chan func()
	// serving starts their servers, which most nodes never need.
	serving sync.Once

	forwarded, received, limited, invalid, undeliverable atomic.Uint64

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	outboxes map[int]chan []byte
	replies  map[nonce]*attempt
	// asked has the questions that wait for an answer, and kept the latest of each kind.
	asked  map[uint64]*question
	kept   map[subject]*question
	visits map[ln.NodeID][]parcel
}

// inbound is a message as it came. It is from us if another machine has passed it on.
type inbound struct {
	from sender
	data []byte
}

// Start begins to take messages.
func Start(cfg Config) *Messenger {
	cfg.RetryAfter, cfg.batch = cmp.Or(cfg.RetryAfter, 10*time.Second), cmp.Or(cfg.batch, maxBatch)
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	m := &Messenger{
		cfg: cfg, self: curve.Public(cfg.Key), classes: newClasses(), outlets: newOutlets(), lookups: make(chan lookup, maxLookups),
		waiting: make(chan func(), maxWaiting), outboxes: map[int]chan []byte{}, replies: map[nonce]*attempt{},
		asked: map[uint64]*question{}, kept: map[subject]*question{}, visits: map[ln.NodeID][]parcel{},
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.running.Go(m.run)
	if cfg.Forwards {
		m.running.Go(m.lookUpAliases)
	}
	if cfg.Cluster != nil {
		cfg.Cluster.Side.Handle(m.serveSibling)
	}
	return m
}

// Close drops the messages that wait.
func (m *Messenger) Close() {
	m.mu.Lock() // No goroutine starts after this.
	m.stop()
	m.mu.Unlock()
	m.running.Wait()
}

// spawn does nothing after Close.
func (m *Messenger) spawn(run func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() == nil {
		m.running.Go(run)
	}
}

// Counts returns the totals since Start.
func (m *Messenger) Counts() Counts {
	return Counts{m.forwarded.Load(), m.received.Load(), m.limited.Load(), m.invalid.Load(), m.undeliverable.Load()}
}

// Take implements peer.Messenger.
func (m *Messenger) Take(from *peer.MessageSender, data []byte) (withinRate bool) {
	if from.Account == nil {
		from.Account = new(account)
	}
	in := m.senderOf(from)
	c := m.classes[in.class]
	withinRate, admitted := c.admit(from.Account.(*account), data, time.Now())
	if !admitted || !c.push(inbound{in, bytes.Clone(data)}) {
		m.limited.Add(1)
	}
	// A routing peer passes on anybody's flood, which must not hold up its payments.
	return withinRate || in.class == routingPeers
}

func (m *Messenger) run() {
	b := curve.NewBatch()
	for batch := m.nextBatch(nil); len(batch) > 0; batch = m.nextBatch(batch[:0]) {
		b.Each(len(batch), func(i int) { m.handle(b, batch[i]) })
		clear(batch)
	}
}

// nextBatch takes from the classes' queues at random, so that none can shut out another. It returns nothing after Close.
func (m *Messenger) nextBatch(batch []inbound) []inbound {
	c := &m.classes
	for len(batch) == 0 || len(batch) < m.cfg.batch && slices.ContainsFunc(c[:], func(c *class) bool { return len(c.ready) > 0 }) {
		select {
		case <-c[routingPeers].ready:
			batch = append(batch, c[routingPeers].take())
		case <-c[customers].ready:
			batch = append(batch, c[customers].take())
		case <-c[strangers].ready:
			batch = append(batch, c[strangers].take())
		case <-c[ourselves].ready:
			batch = append(batch, c[ourselves].take())
		case <-m.ctx.Done():
			return nil
		}
	}
	return batch
}

func (m *Messenger) handle(b *curve.Batch, in inbound) {
	defer m.containPanic(in.from.peer)
	switch decoded, _ := lnwire.Decode(in.data); message := decoded.(type) {
	case *lnwire.OnionMessage:
		m.peel(b, message, in.from)
	case *lnwire.AskMessageRoutes:
		if m.cfg.Forwards {
			m.cfg.Links.SendOnionMessage(in.from.peer, &lnwire.MessageRoutes{ID: message.ID, Routes: m.routesTo(message.To)})
		}
	case *lnwire.MessageRoutes:
		m.takeRoutes(in.from.peer, message)
	default:
		m.invalid.Add(1)
	}
}

func (m *Messenger) containPanic(from ln.NodeID) {
	if m.cfg.Panicked == nil {
		return
	}
	if cause := recover(); cause != nil {
		m.cfg.Log.Error("an onion message caused a panic", "peer", from, "panic", cause, "stack", string(debug.Stack()))
		m.cfg.Panicked()
	}
}

// peel lets a message that has not come straight from a peer only end here.
func (m *Messenger) peel(b *curve.Batch, message *lnwire.OnionMessage, from sender) {
	peeled, err := onion.PeelMessage(b, m.cfg.Key, message)
	switch {
	case err != nil:
		m.invalid.Add(1)
	case peeled.Next == nil:
		m.receive(message, peeled, from)
	case !m.cfg.Forwards || from == us:
		m.undeliverable.Add(1)
	case peeled.Data.Next != nil:
		m.forward(parcel{from: from, to: *peeled.Data.Next, order: m.orderIn(peeled.Data), message: peeled.Next})
	default:
		m.forwardOver(lookup{parcel{from: from, message: peeled.Next}, *peeled.Data.Channel})
	}
}

func (m *Messenger) forward(p parcel) {
	err := m.send(p)
	if m.countLoss(err); err == nil {
		m.forwarded.Add(1)
	}
}

func (m *Messenger) countLoss(err error) {
	if errors.Is(err, ErrCrowded) {
		m.limited.Add(1)
	} else if err != nil {
		m.undeliverable.Add(1)
	}
}

// lookup is a message whose next peer is named by a channel. Only a shard knows the peer of a private one.
type lookup struct {
	parcel
	channel ln.ShortID
}

func (m *Messenger) forwardOver(l lookup) {
	if l.to = m.publicPeer(l.channel); l.to != (ln.NodeID{}) {
		m.forward(l.parcel)
	} else if !m.outlets.admit(l.parcel, lookupOutlet, lookupRate, 1, time.Now()) || !offer(m.lookups, l) {
		m.limited.Add(1)
	}
}

// publicPeer is zero unless the channel is a public one of ours.
func (m *Messenger) publicPeer(channel ln.ShortID) ln.NodeID {
	if m.cfg.Graph != nil {
		ends, _ := m.cfg.Graph.Ends(channel)
		if i := slices.Index(ends[:], m.self); i >= 0 {
			return ends[1-i]
		}
	}
	return ln.NodeID{}
}

func (m *Messenger) lookUpAliases() {
	for {
		select {
		case l := <-m.lookups:
			ctx, cancel := context.WithTimeout(m.ctx, lookupTimeout)
			if to, known := m.cfg.PeerOf(ctx, l.channel); known {
				l.to = to
				m.forward(l.parcel)
			} else {
				m.undeliverable.Add(1)
			}
			cancel()
		case <-m.ctx.Done():
			return
		}
	}
}

// offer sends a value if the channel has room.
func offer[T any](c chan<- T, value T) bool {
	select {
	case c <- value:
		return true
	default:
		return false
	}
}

// sleep reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
