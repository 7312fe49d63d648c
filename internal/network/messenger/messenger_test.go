package messenger

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/network/route"
)

// end is one machine's links. Each hands a message straight to the other end.
type end struct {
	key  curve.Scalar
	id   ln.NodeID
	init *lnwire.Init
	take func(from ln.NodeID, data []byte)
	*Messenger

	linksMu sync.Mutex
	links   map[ln.NodeID]*end
}

func newEnd(key byte) *end {
	return &end{key: curve.Scalar{key}, id: curve.Public(curve.Scalar{key}), init: &lnwire.Init{Features: lnwire.Offered()}, links: map[ln.NodeID]*end{}}
}

func (e *end) start(t *testing.T, cfg Config) *end {
	cfg.Key, cfg.Links, e.init.Coordinator = e.key, e, cfg.Forwards
	if cfg.RetryAfter == 0 {
		cfg.RetryAfter = time.Hour
	}
	e.Messenger = Start(cfg)
	e.take = func(from ln.NodeID, data []byte) { e.Take(&peer.MessageSender{Peer: from}, data) }
	t.Cleanup(e.Close)
	return e
}

func join(ends ...*end) {
	for i := range len(ends) - 1 {
		for a, b := range map[*end]*end{ends[i]: ends[i+1], ends[i+1]: ends[i]} {
			a.linksMu.Lock()
			a.links[b.id] = b
			a.linksMu.Unlock()
		}
	}
}

func (e *end) linkTo(id ln.NodeID) *end {
	e.linksMu.Lock()
	defer e.linksMu.Unlock()
	return e.links[id]
}

func (e *end) SendOnionMessage(to ln.NodeID, m lnwire.Message) bool {
	other := e.linkTo(to)
	if other != nil {
		other.take(e.id, lnwire.Encode(nil, m))
	}
	return other != nil
}

func (e *end) InitOf(id ln.NodeID) *lnwire.Init {
	if other := e.linkTo(id); other != nil {
		return other.init
	}
	return nil
}

func (e *end) Hubs() (hubs []ln.NodeID) {
	e.linksMu.Lock()
	defer e.linksMu.Unlock()
	for id, other := range e.links {
		if other.init.Coordinator {
			hubs = append(hubs, id)
		}
	}
	return hubs
}

// newEcho makes a recipient that repeats each request's body, and that dials nobody to do so.
func newEcho(t *testing.T, key byte) *end {
	e := newEnd(key)
	e.take = func(_ ln.NodeID, data []byte) {
		b := curve.NewBatch()
		decoded, err := lnwire.Decode(data)
		require.NoError(t, err)
		peeled, err := onion.PeelMessage(b, e.key, decoded.(*lnwire.OnionMessage))
		require.NoError(t, err)
		back := peeled.Content.ReplyPath
		reply, err := onion.BuildMessage(b, curve.Scalar{99}, back, onion.Content{Type: onion.Invoice, Body: peeled.Content.Body})
		require.NoError(t, err)
		require.True(t, e.SendOnionMessage(back.Introduction.Node, reply), "the reply path begins at a peer")
	}
	return e
}

// publicGraph has a channel between each two neighbours of each line, numbered from one. The lines begin at routing peers.
type publicGraph struct {
	route.Inline
	*route.Graph
}

func newGraph(self ln.NodeID, lines ...[]*end) publicGraph {
	g, channel := route.NewGraph(self), ln.ShortID(0)
	for _, line := range lines {
		g.SetRoom(line[0].id, 1000)
		for i := range len(line) - 1 {
			channel++
			g.AddChannel(channel, line[i].id, line[i+1].id, 1000, ln.Policy{}, ln.Policy{})
			g.SetRelaysMessages(line[i].id, true)
		}
	}
	return publicGraph{route.Inline{Graph: g}, g}
}

// pipes is the Side of a cluster of two machines.
type pipes struct {
	self  int
	serve *[2]func(net.Conn)
}

func (p pipes) Others() []int               { return []int{1 - p.self} }
func (p pipes) Handle(serve func(net.Conn)) { p.serve[p.self] = serve }

func (p pipes) Dial(_ context.Context, machine int) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go p.serve[machine](theirs)
	return ours, nil
}

func pathThrough(t *testing.T, ends ...*end) ln.BlindedPath {
	var ids []ln.NodeID
	for _, e := range ends {
		ids = append(ids, e.id)
	}
	path, err := onion.MessagePath(curve.NewBatch(), curve.Scalar{98}, ids, &onion.HopData{})
	require.NoError(t, err)
	return path
}

func (e *end) echoes(t *testing.T, size int, paths ...ln.BlindedPath) {
	t.Helper()
	body := slices.Repeat([]byte{7}, size)
	reply, err := e.Request(t.Context(), paths, onion.Content{Type: onion.InvoiceRequest, Body: body})
	require.NoError(t, err)
	require.Equal(t, body, reply.Body)
	require.Equal(t, paths[0].Hops[len(paths[0].Hops)-1].Node, reply.Recipient)
}

func TestARequestAndItsReplyCrossAClusterAndTheNetwork(t *testing.T) {
	const alias = 1 << 50
	phone, customer, shop := newEnd(1).start(t, Config{}), newEcho(t, 2), newEcho(t, 3)
	near, far := newEnd(4).start(t, Config{Forwards: true}), newEnd(5).start(t, Config{Forwards: true})
	var machines [2]*end
	serve := new([2]func(net.Conn))
	for i := range machines {
		machines[i] = newEnd(6)
		machines[i].start(t, Config{
			Forwards: true, Graph: newGraph(machines[i].id, []*end{near, far, shop}),
			PeerOf: func(_ context.Context, id ln.ShortID) (ln.NodeID, bool) { return customer.id, id == alias },
			Cluster: &Cluster{Self: i, Side: pipes{i, serve}, NamesSenders: func() bool { return i == 0 }, MachineOf: func(id ln.NodeID) (int, bool) {
				return map[ln.NodeID]int{near.id: 1, customer.id: 1}[id], true
			}},
		})
	}
	join(phone, machines[0])
	join(customer, machines[1], near, far, shop)

	byChannel := pathThrough(t, far, shop)
	byChannel.Introduction = ln.Waypoint{Channel: 1, Side: uint8(max(0, slices.Compare(far.id[:], near.id[:])))}
	byAlias, err := onion.Blind(curve.NewBatch(), curve.Scalar{97}, []onion.Hop{
		{Node: machines[0].id, Payload: (&onion.HopData{Channel: new(ln.ShortID(alias))}).Encode()}, {Node: customer.id},
	})
	require.NoError(t, err)
	for _, from := range []*end{phone, machines[0], machines[1]} {
		for _, path := range []ln.BlindedPath{
			pathThrough(t, shop), pathThrough(t, far, shop), byChannel, pathThrough(t, customer), pathThrough(t, machines[0], customer), byAlias,
		} {
			from.echoes(t, 100, path)
		}
	}
	phone.echoes(t, 5000, pathThrough(t, shop))
	_, err = machines[0].Request(t.Context(), []ln.BlindedPath{pathThrough(t, machines[0])}, onion.Content{})
	require.ErrorIs(t, err, ErrOwnPath)
}

func TestARequestGoesRoundARouteThatDropsIt(t *testing.T) {
	hub, hole, near, far, shop := newEnd(1), newEnd(2), newEnd(3).start(t, Config{Forwards: true}), newEnd(4).start(t, Config{Forwards: true}), newEcho(t, 5)
	hole.take = func(ln.NodeID, []byte) {}
	hub.start(t, Config{Forwards: true, RetryAfter: 20 * time.Millisecond, Graph: newGraph(hub.id, []*end{near, far, shop}, []*end{hole, shop})})
	require.Equal(t, [][]ln.NodeID{{hole.id, shop.id}, {near.id, far.id, shop.id}, {shop.id}}, hub.routesTo(ln.Waypoint{Node: shop.id}))
	request := func() error {
		_, err := hub.Request(t.Context(), []ln.BlindedPath{pathThrough(t, shop)}, onion.Content{Type: onion.InvoiceRequest})
		return err
	}
	require.ErrorIs(t, request(), ErrNoRoute)
	join(hub, hole)
	require.ErrorIs(t, request(), ErrNoReply)

	join(hub, near, far, shop)
	for request() != nil { // On a loaded host, a reply may come after the last try has ended.
		require.NoError(t, t.Context().Err())
	}
	require.Empty(t, hub.replies)
}

func TestAPhoneForwardsNothingAndKnowsAnOldHub(t *testing.T) {
	phone, hub, shop := newEnd(1).start(t, Config{}), newEnd(2), newEcho(t, 3)
	hub.init = &lnwire.Init{Coordinator: true, Features: lnwire.Offered().Without(lnwire.MessageRouting)}
	join(hub, phone)
	_, err := phone.Request(t.Context(), []ln.BlindedPath{pathThrough(t, shop)}, onion.Content{})
	require.ErrorIs(t, err, ErrOldHub)

	join(phone, shop)
	message, err := onion.BuildMessage(curve.NewBatch(), curve.Scalar{9}, new(pathThrough(t, phone, shop)), onion.Content{})
	require.NoError(t, err)
	phone.peel(curve.NewBatch(), message, sender{peer: shop.id})
	require.Equal(t, Counts{Undeliverable: 1}, phone.Counts())
}

func TestEachSenderAndEachClassIsHeldToItsRate(t *testing.T) {
	const seconds = 10
	for name, c := range map[string]struct{ class, senders, cost, want int }{
		"a customer":              {customers, 1, 1, 10*seconds + linkBurst},
		"a customer's large ones": {customers, 1, 23, (10*seconds + linkBurst) / 23},
		"a routing peer":          {routingPeers, 1, 1, 200*seconds + linkBurst},
		"a thousand strangers":    {strangers, 1000, 1, 200*seconds + 2*linkBurst},
		"a thousand customers":    {customers, 1000, 1, 1000*seconds + 2*linkBurst},
	} {
		class, senders, admitted := newClasses()[c.class], make([]account, c.senders), 0
		data := make([]byte, c.cost*unitBytes)
		const each = 100_000
		for i := range seconds * each {
			if _, ok := class.admit(&senders[i%len(senders)], data, time.Unix(1e9, 0).Add(time.Duration(i)*time.Second/each)); ok {
				admitted++
			}
		}
		require.LessOrEqual(t, admitted, c.want, name)
		require.Greater(t, admitted, c.want*8/10, name)
	}
}

func TestAQueueIsBoundedInBytes(t *testing.T) {
	for _, size := range []int{2, onion.PaymentSize, lnwire.MaxSize} {
		c, held := newClasses()[strangers], 0
		for c.push(inbound{data: make([]byte, size)}) {
			held += size
		}
		require.LessOrEqual(t, held, queueUnits*unitBytes)
		<-c.ready
		c.take()
		require.True(t, c.push(inbound{data: make([]byte, size)}))
	}
}

func BenchmarkForward(b *testing.B) {
	hub, next := newEnd(1), newEnd(2)
	next.take = func(ln.NodeID, []byte) {}
	join(hub, next)
	m, batch := Start(Config{Key: hub.key, Forwards: true, Links: hub}), curve.NewBatch()
	defer m.Close()
	m.outlets.buckets[next.id], m.outlets.sweptAt = rate.NewLimiter(1e9, outletBurst), time.Now().Add(time.Hour)
	path, err := onion.MessagePath(batch, curve.Scalar{3}, []ln.NodeID{hub.id, next.id}, &onion.HopData{})
	require.NoError(b, err)
	message, err := onion.BuildMessage(batch, curve.Scalar{4}, &path, onion.Content{})
	require.NoError(b, err)
	in := inbound{sender{peer: next.id}, lnwire.Encode(nil, message)}
	for name, size := range map[string]int{"alone": 1, "in a batch": maxBatch} {
		b.Run(name, func(b *testing.B) {
			for i := 0; i < b.N; i += size {
				batch.Each(size, func(int) { m.handle(batch, in) })
			}
		})
	}
}

func TestAPanicCostsOnlyItsMessage(t *testing.T) {
	panicked := make(chan struct{}, 1)
	hub, broken, shop := newEnd(1).start(t, Config{Forwards: true, Panicked: func() { panicked <- struct{}{} }}), newEnd(2), newEcho(t, 3)
	broken.take = func(ln.NodeID, []byte) { panic("a bug") }
	join(broken, hub, shop)
	hub.take(broken.id, lnwire.Encode(nil, &lnwire.AskMessageRoutes{To: ln.Waypoint{Node: shop.id}}))
	<-panicked
	hub.echoes(t, 1, pathThrough(t, shop))
}
