package htlcswitch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/mail"
)

var testPolicy = ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 80}

// network joins real Switches by model channels. Like a real one, a model channel stores what it
// offers and resolves, and the far end learns of that once, after it is committed.
type network struct {
	*grouptest.World
	t      *testing.T
	height int32
	nodes  []*node
	ends   []*end
	serial int
}

type node struct {
	shortOfSpace bool
	dateUnknown  bool
	*grouptest.Node
	net    *network
	id     ln.NodeID
	shards []*grouptest.Group
	events []any
}

// end is one node's side of a channel.
type end struct {
	node  *node
	group *grouptest.Group
	alias ln.ShortID
	far   *end
	// refusal, if set, is the answer to every offer.
	refusal op.Code
	refused int
}

// The records of a model channel, each by HTLC id.
const (
	offered  = "O" // the Offer
	ended    = "E" // the Switch has been told how the offer ended
	arrived  = "A" // the Switch has been told of the far end's offer
	resolved = "R" // the Outcome for the far end's offer
)

func (e *end) prefix(kind string) string { return fmt.Sprintf("%s%v/", kind, e.alias) }

func (e *end) key(kind string, id uint64) string { return fmt.Sprintf("%s%06d", e.prefix(kind), id) }

func (e *end) offers() (offers []*htlc.Outgoing) {
	for _, key := range e.group.Keys(e.prefix(offered)) {
		offers = append(offers, codec.Stored[htlc.Outgoing](e.group.Committed(key)))
	}
	return offers
}

// outcome is this end's committed answer to an HTLC of the far end, or nil.
func (e *end) outcome(id uint64) *htlc.Outcome {
	if data := e.group.Committed(e.key(resolved, id)); data != nil {
		return codec.Stored[htlc.Outcome](data)
	}
	return nil
}

func (e *end) hint() []ln.Hop {
	return []ln.Hop{{Node: e.node.id, Channel: e.alias, Policy: testPolicy}}
}

type testShard struct {
	*Switch
	node *node
}

func (*testShard) ChainUnsynced() string { return "" }

func (s *testShard) Height() int32 { return s.node.net.height }

func (*testShard) OwnPolicies(ln.ShortID) *htlc.Policies { return nil }
func (*testShard) OwnTerms(ln.ShortID) *htlc.Terms       { return nil }
func (*testShard) MayBeOld(ln.ShortID, ln.NodeID) bool   { return false }

// Outlets has an open channel that leads nowhere, so that no payment is split or relayed.
func (*testShard) Outlets() []op.Outlet { return []op.Outlet{{}} }

func (*testShard) MayRegain(ln.ShortID) ln.Msat           { return 0 }
func (*testShard) Removed(ln.ShortID, uint64) (_, _ bool) { return }
func (*testShard) Unknown(ln.ShortID) bool                { return false }
func (*testShard) ToldOfOffer(ln.Hash) bool               { return false }
func (*testShard) Unseen(ln.ShortID, uint64) bool         { return false }
func (*testShard) MayRelay(ln.ShortID, uint64) bool       { return false }
func (*testShard) CarriesPartOf(htlc.PaymentID) bool      { return false }

func (*testShard) Introduce(ln.ShortID, uint64)                          {}
func (*testShard) ChannelTo(ln.NodeID, func(ln.ShortID) bool) ln.ShortID { return 0 }
func (*testShard) FallbackFor(ln.ShortID) ln.ShortID                     { return 0 }
func (*testShard) RoomFor(*htlc.Outgoing) ln.ShortID                     { return 0 }

func (*testShard) HoldForOrder(htlc.Outgoing) *op.Error {
	return op.Errorf(op.NotFound, "there is no such order")
}

func (s *testShard) Bars(ln.ShortID, ln.NodeID, time.Duration) *op.Error { return nil }
func (s *testShard) Recalled(*htlc.Recalled)                             {}
func (s *testShard) Stop()                                               {}

func (s *testShard) end(alias ln.ShortID, peer ln.NodeID) *end {
	for _, e := range s.node.net.ends {
		if e.group == s.node.Group(s.env.Self()) && (alias == 0 || alias == e.alias) && (peer == ln.NodeID{} || peer == e.far.node.id) {
			return e
		}
	}
	return nil
}

func (s *testShard) PeerOf(alias ln.ShortID) (peer ln.NodeID) {
	if e := s.end(alias, peer); e != nil {
		return e.far.node.id
	}
	return peer
}

func (s *testShard) AddHTLC(o htlc.Outgoing) *op.Error {
	e := s.end(o.Channel, o.Peer)
	if e == nil {
		return op.Errorf(op.NotFound, "no such channel")
	} else if e.refusal != "" {
		e.refused++
		return op.Errorf(e.refusal, "refused")
	}
	o.Origin, _ = htlc.ToStore(o.Origin, nil)
	for id := uint64(0); ; id++ {
		if s.once(e.key(offered, id), &o) {
			return nil
		}
	}
}

func (s *testShard) Resolve(channel ln.ShortID, id uint64, o htlc.Outcome) (ln.Msat, *htlc.Settled) {
	if o.Local != nil || !s.once(s.end(channel, ln.NodeID{}).key(resolved, id), &o) {
		s.node.net.t.Fatalf("HTLC %d of %v was resolved twice, or with a local error", id, channel)
	}
	return 0, nil
}

func (*testShard) Untold(int32) []*htlc.Settled { return nil }
func (*testShard) Awaited() []htlc.Incoming     { return nil }
func (*testShard) Review(htlc.Outgoing)         {}

func (*testShard) CheckSettle(ln.ShortID, uint64) *op.Error { return nil }

func (s *testShard) Unanswered(channel ln.ShortID, id uint64) (in htlc.Incoming, ok bool) {
	e := s.end(channel, ln.NodeID{})
	data := s.env.Get([]byte(e.key(arrived, id)))
	if data == nil || s.env.Get([]byte(e.key(resolved, id))) != nil {
		return in, false
	}
	return *codec.Stored[htlc.Incoming](data), true
}

// once stores a record unless it is there.
func (s *testShard) once(key string, value any) bool {
	if s.env.Get([]byte(key)) != nil {
		return false
	}
	s.env.Put([]byte(key), codec.Marshal(value))
	return true
}

func (s *testShard) Step(events []any) time.Time {
	var committed []htlc.Incoming
	for _, event := range events {
		switch event := event.(type) {
		case *group.Call:
			s.Call(event)
		case *group.Message:
			s.shard.Box.Receive(event, func(from group.Index, body any) {
				if letter, ok := body.(slot.Addressed); ok {
					require.Equal(s.node.net.t, s.env.Self(), s.cfg.Slots.OwnerOf(letter), "%T is sent where its address says", letter)
				}
				s.Receive(from, body)
			})
		case htlc.Incoming:
			if s.once(s.end(event.Channel, ln.NodeID{}).key(arrived, event.ID), event) {
				committed = append(committed, event)
			}
		case func(*testShard):
			event(s)
		}
	}
	s.Committed(committed)
	s.PeelAgain()
	wake := s.Tick()
	return group.Sooner(wake, s.shard.Box.Flush())
}

func newNetwork(t *testing.T, seed uint64) *network {
	return &network{World: grouptest.New(seed), t: t, height: 1000}
}

func (n *network) newNode(shards int) *node {
	ring := keys.NewRing(keys.Seed{byte(len(n.nodes) + 1)})
	nd := &node{Node: n.NewNode(), net: n, id: ring.NodeID()}
	cfg := Config{Ring: ring, Policy: testPolicy, Forwards: true, Hub: shards > 1, Observer: func(event any) { nd.events = append(nd.events, event) }}
	cfg.DateUnknown = func() bool { return nd.dateUnknown }
	cfg.ShortOfSpace = func() bool { return nd.shortOfSpace }
	for i := range shards {
		nd.shards = append(nd.shards, nd.Add(group.Shard(i), func(env group.Env) group.App {
			s := &testShard{node: nd}
			cfg.Slots = slot.NewDirectory(env.Self(), slot.Founding(shards))
			s.Switch = New(env, mail.Open(env), s, cfg)
			s.Resume()
			return s
		}))
	}
	n.nodes = append(n.nodes, nd)
	return nd
}

// connect returns a's end of a new channel.
func (n *network) connect(a, b *node) *end {
	add := func(self, peer *node) *end {
		at := slot.Layout(len(self.shards)).OfKey(peer.id[:])
		e := &end{node: self, group: self.shard(peer.id[:]), alias: at.Alias(uint64(len(n.ends)))}
		n.ends = append(n.ends, e)
		return e
	}
	near, far := add(a, b), add(b, a)
	near.far, far.far = far, near
	return near
}

// star is a hub whose first two phones live on different shards. It returns the phones' ends.
func (n *network) star(phones int) (hub *node, ends []*end) {
	hub = n.newNode(4)
	for len(ends) < phones {
		if phone := n.newNode(1); len(ends) != 1 || hub.shard(phone.id[:]) != ends[0].far.group {
			ends = append(ends, n.connect(phone, hub))
		}
	}
	return hub, ends
}

func (nd *node) shard(key []byte) *grouptest.Group {
	return nd.shards[slot.Founding(len(nd.shards)).OwnerOfKey(key)-group.Shard(0)]
}

// carry tells each end what the other has committed, and reports whether any of it was news.
func (n *network) carry() (news bool) {
	for _, e := range n.ends {
		for id := uint64(0); e.group.Committed(e.key(offered, id)) != nil; id++ {
			if e.group.Committed(e.key(ended, id)) != nil {
				continue
			}
			o := codec.Stored[htlc.Outgoing](e.group.Committed(e.key(offered, id)))
			if outcome := e.far.outcome(id); outcome != nil {
				news = news || e.group.App() != nil
				e.finish(id, *outcome)
			} else if e.far.group.Committed(e.far.key(arrived, id)) == nil {
				news = news || e.far.group.App() != nil
				e.far.group.Submit(htlc.Incoming{Channel: e.far.alias, ID: id, Amount: o.Amount, Hash: o.Hash, Expiry: o.Expiry, Onion: o.Onion})
			}
		}
	}
	return news
}

// finish ends an HTLC that this end offered.
func (e *end) finish(id uint64, outcome htlc.Outcome) {
	origin := codec.Stored[htlc.Outgoing](e.group.Committed(e.key(offered, id))).Origin
	e.group.Submit(func(s *testShard) {
		if s.once(e.key(ended, id), true) {
			s.Resolved(&htlc.Outgoing{Origin: origin}, outcome)
		}
	})
}

// flow runs everything that needs no time to pass.
func (n *network) flow() {
	for n.Run(); n.carry(); {
		n.Run()
	}
}

func (n *network) pass(d time.Duration) {
	n.flow()
	n.Advance(d)
	n.flow()
}

func (n *network) mine(blocks int32) {
	n.height += blocks
	for _, nd := range n.nodes {
		for _, g := range nd.shards {
			g.Submit(func(s *testShard) { s.Block(n.height) })
		}
	}
	n.flow()
}

// ask sends a request to the shard of hash, and returns its answer once the network is quiet.
func (nd *node) ask(hash ln.Hash, request any) any {
	c := nd.shard(hash[:]).Call(request)
	nd.net.flow()
	return c.Answer
}

func (nd *node) invoiceOf(hash ln.Hash) *op.Invoice {
	inv, _ := nd.ask(hash, &op.GetInvoice{Hash: hash}).(*op.Invoice)
	return inv
}

// pay returns "pending", "succeeded", or the code of the failure or refusal.
func (nd *node) pay(pay *op.Pay) string { return verdict(nd.ask(pay.Hash, pay)) }

func verdict(answer any) string {
	switch answer := answer.(type) {
	case *op.Error:
		return string(answer.Code)
	case *op.Invoice:
		return string(answer.Status)
	case *op.Payment:
		if answer.Failure != nil {
			return string(answer.Failure.Code)
		}
		return string(answer.Status)
	}
	return "pending"
}

func (n *network) newPreimage() (preimage ln.Preimage) {
	n.serial++
	copy(preimage[:], fmt.Sprint(n.serial))
	return preimage
}

// bill adds an invoice for 1,000 sat, and returns the request that pays it and its preimage.
func (nd *node) bill(edit func(*op.AddInvoice), hints ...[]ln.Hop) (*op.Pay, ln.Preimage) {
	preimage := nd.net.newPreimage()
	add := &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Secret: [32]byte{1}, Amount: 1e6, Expires: nd.net.Now().Add(time.Hour)}
	if edit != nil {
		edit(add)
	}
	expect(nd.net.t, verdict(nd.ask(add.Hash, add)), "open")
	return &op.Pay{Key: add.Hash.String(), Payee: nd.id, Hash: add.Hash, Amount: 1e6, Secret: add.Secret, Hints: hints}, preimage
}

func hold(add *op.AddInvoice) { add.Preimage = nil }

// htlc is one that a test made by hand, for what our own payer would never send.
type injected struct {
	to      *end
	id      uint64
	secrets []onion.Secret
}

// inject commits an HTLC to this end, without the far end's Switch.
func (e *end) inject(in htlc.Incoming, hops ...onion.Hop) injected {
	n := e.node.net
	n.serial++
	in.Channel, in.ID = e.alias, uint64(100_000+n.serial)
	packet, secrets, err := onion.Build(curve.NewBatch(), onion.PaymentSize, curve.Scalar{0: 1, 31: byte(n.serial)}, hops, in.Hash[:])
	if err != nil {
		n.t.Fatal(err)
	}
	in.Onion = packet
	e.group.Submit(in)
	n.flow()
	return injected{e, in.ID, secrets}
}

// String returns "pending", "claimed", or the name of the failure.
func (h injected) String() string {
	switch o := h.to.outcome(h.id); {
	case o == nil:
		return "pending"
	case o.Preimage != nil:
		return "claimed"
	case o.Malformed != 0:
		return "malformed " + onion.Code(o.Malformed).String()
	default:
		_, f, err := onion.Unwrap(h.secrets, o.Reason)
		if err != nil {
			return err.Error()
		}
		return f.Code.String()
	}
}

func expect(t *testing.T, got any, want string) {
	t.Helper()
	if text := fmt.Sprint(got); text != want {
		t.Fatalf("got %s, want %s", text, want)
	}
}

// leftovers lists the keys of a shard's Switch, but for the one that it always has.
func leftovers(g *grouptest.Group) []string {
	return slices.DeleteFunc(g.Keys("h"), func(key string) bool { return key == keyspace.Policies })
}
