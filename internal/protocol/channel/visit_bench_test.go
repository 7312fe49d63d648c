package channel_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// BenchmarkVisits times a hub's side of payments over more channels than fit in the processor's cache. Each channel
// sends one payment and receives one in an iteration, which is the channels' part of one forward.
func BenchmarkVisits(b *testing.B) {
	const channels = 4096
	w, hubNode, phones := rig.Star(b, 1, 2, rig.Options{})
	var originals [2]*channel.Channel
	for i, n := range []*rig.Node{hubNode, phones[0].Node} {
		n.OnSave = func(c *channel.Channel) {
			if c.ID == phones[0].On.ID {
				originals[i] = c
			}
		}
	}
	for range 20 {
		phones[0].Pay(phones[1], some/10).Succeeds()
	}
	w.Run()
	hub, phone := newVisitor(b, originals[0], channels), newVisitor(b, originals[1], channels)
	exchange := func() {
		for hub.step(phone)+phone.step(hub) > 0 {
		}
	}
	exchange()
	hub.tally = tally{}
	for b.Loop() {
		for _, payer := range []*visitor{phone, hub} {
			hub.env.Now, phone.env.Now = hub.env.Now.Add(time.Second), phone.env.Now.Add(time.Second)
			for i := range payer.ends {
				payer.ends[i].pays = true
			}
			exchange()
		}
	}
	payments := float64(b.N * channels)
	require.EqualValues(b, payments, hub.paid)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(hub.spent.Microseconds())/payments, "µs/payment")
	b.ReportMetric(float64(hub.visits)/payments, "visits/payment")
	b.ReportMetric(float64(hub.keys)/payments, "keys/payment")
	b.ReportMetric(float64(hub.bytes)/payments, "bytes/payment")
}

// visitor stands in for a shard, and for its store.
type visitor struct {
	group.Store
	tally
	b     *testing.B
	env   *channel.Env
	ends  []visitorEnd
	order []int
	onion []byte
}

type tally struct {
	spent                     time.Duration
	visits, paid, keys, bytes int
}

type visitorEnd struct {
	*channel.Channel
	conn     *channel.Conn
	inbox    []byte
	sizes    []int
	messages []lnwire.Message
	settles  []uint64
	pays     bool
}

var visitorPreimage = ln.Preimage{1}

func newVisitor(b *testing.B, original *channel.Channel, n int) *visitor {
	c := &visitor{b: b, order: rand.New(rand.NewPCG(1, 1)).Perm(n), onion: make([]byte, lnwire.ShortOnionSize)}
	env, copies, conns := channel.Copies(original, n, c)
	c.env = env
	for i := range copies {
		c.ends = append(c.ends, visitorEnd{Channel: copies[i], conn: conns[i]})
	}
	return c
}

func (c *visitor) Put(key, value []byte)    { c.keys, c.bytes = c.keys+1, c.bytes+len(key)+len(value) }
func (c *visitor) Create(key, value []byte) { c.Put(key, value) }
func (c *visitor) Delete(key []byte)        { c.Put(key, nil) }

// step visits the channels that have input, as many at a time as a busy shard does, and returns how many it did.
func (c *visitor) step(peers *visitor) (visited int) {
	ready := slices.DeleteFunc(slices.Clone(c.order), func(i int) bool {
		e := &c.ends[i]
		return len(e.sizes)+len(e.settles)+len(e.conn.Out) == 0 && !e.pays
	})
	start := time.Now()
	for some := range slices.Chunk(ready, 12) {
		c.visit(some, peers)
	}
	c.spent, c.visits = c.spent+time.Since(start), c.visits+len(ready)
	return len(ready)
}

func (c *visitor) visit(some []int, peers *visitor) {
	for _, i := range some {
		c.ends[i].decode(c.b)
	}
	for _, i := range some {
		c.ends[i].Prefetch()
	}
	for _, i := range some {
		c.ends[i].PrefetchParts()
	}
	for rest := slices.Clone(some); len(rest) > 0; {
		c.env.Curve.Each(len(rest), func(n int) { c.handle(&c.ends[rest[n]]) })
		if rest = slices.DeleteFunc(rest, func(i int) bool { return !c.ends[i].Checking() }); len(rest) > 0 {
			c.env.Curve.Wait()
		}
	}
	for _, i := range some {
		e := &c.ends[i]
		e.Drain(func(event events.Event) {
			if committed, ok := event.(*events.Committed); ok {
				e.settles = append(e.settles, committed.ID)
			}
			if ended, ok := event.(*events.Ended); ok && ended.Outcome.Preimage != nil {
				c.paid++
			}
		})
		e.Save()
	}
	c.env.Curve.Wait()
	for _, i := range some {
		e, to := &c.ends[i], &peers.ends[i]
		for _, m := range e.conn.Out {
			before := len(to.inbox)
			to.inbox = lnwire.Encode(to.inbox, m)
			to.sizes = append(to.sizes, len(to.inbox)-before)
		}
		e.conn.Sent()
	}
}

func (e *visitorEnd) decode(b *testing.B) {
	rest := e.inbox
	for _, size := range e.sizes {
		m, err := lnwire.Decode(rest[:size])
		if err != nil {
			b.Fatal(err)
		}
		if _, ok := m.(lnwire.ChannelMessage); ok {
			e.messages = append(e.messages, m)
		}
		rest = rest[size:]
	}
	e.inbox, e.sizes = e.inbox[:0], e.sizes[:0]
}

func (c *visitor) handle(e *visitorEnd) {
	if e.Checking() {
		if err := e.EndCheck(); err != nil {
			panic(err)
		}
	}
	for i, m := range e.messages {
		if err := e.BeginReceive(m); err != nil {
			panic(fmt.Errorf("%v: %w", m.Type(), err))
		}
		if e.Checking() {
			e.messages = slices.Delete(e.messages, 0, i+1)
			return
		}
	}
	for _, id := range e.settles {
		e.Resolve(id, channel.Outcome{Preimage: &visitorPreimage})
	}
	if e.pays {
		o := htlc.Outgoing{Amount: 8_000_000, Hash: visitorPreimage.Hash(), Expiry: uint32(c.env.Tip + 400), Onion: c.onion, Origin: visitorOrigin}
		if refusal := e.AddHTLC(o); refusal != nil {
			panic(refusal)
		}
	}
	e.messages, e.settles, e.pays = e.messages[:0], e.settles[:0], false
	e.Advance()
}

var visitorOrigin = []byte{htlc.OriginPayment, 16: 0}
