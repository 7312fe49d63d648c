package payer_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/network/route"
)

var price = ln.Policy{BaseFee: 2000, FeePPM: 1000, ExpiryDelta: 576}

const (
	small ln.Msat = 100_000_000
	// large is more than one routing peer can be sent.
	large ln.Msat = 1_400_000_000
)

// network is a phone, its hub, two routing peers, and a payee that has a channel with each of those.
type network struct {
	*rig.World
	t          *testing.T
	hub, payee *rig.Node
	phone      *rig.End
	// out has the hub's ends of its channels to the routing peers, and last their ends of those to the payee.
	out, last []*rig.End
	routes    *finder
	// began is what the hub's channels held.
	began ln.Msat
}

type setup struct {
	hub, phone rig.Options
	// windowed gives the routing peers the claim window.
	windowed bool
	// keepers has them offer peer storage, and no extension of ours.
	keepers bool
}

// finder is the real search, unless a test has it lie or hold its answers back.
type finder struct {
	route.Inline
	edit func(*route.Query, []route.Path) []route.Path
	err  error
	// roomless is how many more searches fail for lack of room.
	roomless int
}

func (f *finder) Find(q *route.Query, done func([]route.Path, error)) {
	switch paths, err := f.Graph.Find(q, f.Now()); {
	case f.roomless > 0:
		f.roomless--
		done(nil, route.ErrNoRoom)
	case f.err != nil:
		done(nil, f.err)
	case f.edit != nil:
		done(f.edit(q, paths), nil)
	default:
		done(paths, err)
	}
}

func newNetwork(t *testing.T, s setup) *network {
	t.Helper()
	w := &network{World: rig.New(t, 1), t: t}
	s.hub.Hub, s.hub.Trampoline, s.hub.Shards, s.hub.AnchorReserve = true, cmp.Or(s.hub.Trampoline, price), cmp.Or(s.hub.Shards, 4), 100_000
	w.hub = w.Node("hub", s.hub)
	outside := rig.Options{AlwaysOn: true, AnchorReserve: 100_000, Features: rig.Standard()}
	w.payee = w.Node("payee", outside)
	if s.windowed {
		outside.Features = lnwire.Offered()
	}
	if s.keepers {
		outside.Features = rig.Standard().Offer(lnwire.ProvideStorage)
	}
	phone, peers := w.Node("phone", s.phone), []*rig.Node(nil)
	for i := 0; len(peers) < 2; i++ {
		name := fmt.Sprint("router", i)
		if id := rig.IDOf(name); s.hub.Shards == 1 || w.hub.ShardOf(id[:]) != w.hub.ShardOf(phone.ID[:]) {
			peers = append(peers, w.Node(name, outside))
		}
	}
	w.Fund(append([]*rig.Node{w.hub, phone, w.payee}, peers...), 4*rig.Coin, 4*rig.Coin, rig.Coin, rig.Coin, rig.Coin)
	w.phone = w.Open(w.hub, 4*rig.Capacity, 4*rig.Half.Msat(), phone)[0].Far
	w.out = w.Open(w.hub, rig.Capacity, rig.Half.Msat(), peers...)
	w.routes = &finder{Inline: route.Inline{Graph: route.NewGraph(w.hub.ID), Now: w.Now}}
	names := named.Peers{}
	for _, peer := range peers {
		last := w.Open(peer, 2*rig.Capacity, 0, w.payee)[0]
		w.last, names[peer.ID] = append(w.last, last), named.Peer{Routing: true}
		w.routes.Graph.AddChannel(last.Alias, peer.ID, w.payee.ID, 2*rig.Capacity, rig.Policy, rig.Policy)
		w.routes.Graph.SetRoom(peer.ID, 900_000_000)
	}
	w.hub.SetRouting(names, w.routes)
	w.hub.Crash()
	w.settle()
	w.began = w.held()
	return w
}

// settle mends every fault, and lets more time pass than a payment is tried for, or an incomplete one is held.
func (w *network) settle() {
	w.Heal()
	w.Advance(150 * time.Second)
}

// charge changes what a routing peer asks. announced says whether the hub's graph hears of it.
func (w *network) charge(peer int, policy ln.Policy, announced bool) {
	last := w.last[peer]
	last.SetPolicy(policy)
	last.Crash()
	w.Heal()
	w.Starve(8 * 24 * time.Hour) // it honours its former policy for a week
	w.settle()
	if announced {
		w.routes.Graph.AddChannel(last.Alias, last.ID, w.payee.ID, 2*rig.Capacity, policy, policy)
	}
}

// bill is an invoice, and the request that pays it.
type bill struct {
	op.Pay
	w        *network
	payee    *rig.Node
	preimage ln.Preimage
}

func (w *network) invoice(payee *rig.Node, amount ln.Msat) *bill { return w.bill(payee, amount, false) }
func (w *network) holdInvoice(amount ln.Msat) *bill              { return w.bill(w.payee, amount, true) }

func (w *network) bill(payee *rig.Node, amount ln.Msat, hold bool) *bill {
	key := w.Key()
	b := &bill{w: w, payee: payee, preimage: sha256.Sum256([]byte(key))}
	b.Pay = op.Pay{Key: key, Payee: payee.ID, Hash: b.preimage.Hash(), Amount: amount, Secret: sha256.Sum256(b.preimage[1:]), FinalDelta: 80, MultiPart: true}
	add := &op.AddInvoice{Hash: b.Hash, Secret: b.Secret, Amount: amount}
	if !hold {
		add.Preimage = &b.preimage
	}
	rig.Ask[op.Invoice](payee, add)
	return b
}

// begin has a node pay, and runs nothing.
func (b *bill) begin(from *rig.Node) *grouptest.Call { return from.Call(new(b.Pay)) }

func (b *bill) paidBy(from *rig.Node) *op.Payment {
	b.w.t.Helper()
	b.begin(from)
	b.w.Advance(2 * time.Second)
	return b.at(from)
}

// at returns the payment as its payer has it.
func (b *bill) at(from *rig.Node) *op.Payment {
	b.w.t.Helper()
	answer := from.ShardOf(b.Hash[:]).Ask(&op.GetPayment{Hash: b.Hash})
	require.IsType(b.w.t, &op.Payment{}, answer, "%v", answer)
	return answer.(*op.Payment)
}

func (b *bill) status() op.InvoiceStatus {
	return rig.Ask[op.Invoice](b.payee, &op.GetInvoice{Hash: b.Hash}).Status
}

func (b *bill) accept() { b.payee.Call(&op.SettleInvoice{Preimage: b.preimage}) }
func (b *bill) cancel() { b.payee.Call(&op.CancelInvoice{Hash: b.Hash}) }

func (w *network) succeeded(p *op.Payment, fee ln.Msat) {
	w.t.Helper()
	require.Equal(w.t, op.PaymentSucceeded, p.Status, "%v", p.Failure)
	require.Equal(w.t, fee, p.Fee)
}

func (w *network) failed(p *op.Payment, code op.Code) {
	w.t.Helper()
	require.Equal(w.t, op.PaymentFailed, p.Status)
	require.Equal(w.t, code, p.Failure.Code, p.Failure.Message)
}

// offered lists the HTLCs that the hub has sent its routing peers.
func (w *network) offered() (adds []*lnwire.UpdateAddHTLC) {
	for _, e := range w.out {
		adds = append(adds, rig.Sent[*lnwire.UpdateAddHTLC](e.Out)...)
	}
	return adds
}

func (w *network) held() (sum ln.Msat) {
	for _, c := range w.hub.Channels() {
		sum += c.Local
	}
	return sum
}

// earned checks that nothing is left of any payment, and that the hub's books have all that its channels gained.
func (w *network) earned() ln.Msat {
	w.t.Helper()
	w.settle()
	for _, c := range w.hub.Channels() {
		require.Zero(w.t, c.HTLCs)
	}
	gain := w.held() - w.began
	sums := w.books(w.hub)
	require.Equal(w.t, gain, sums[ledger.Forwarding]+sums[ledger.Payment])
	return gain
}

// books checks that a node has no payment left in parts and that its export adds up. It returns what each kind of entry did to its channels.
func (w *network) books(n *rig.Node) map[ledger.Kind]ln.Msat {
	w.t.Helper()
	for _, g := range n.Groups {
		require.Empty(w.t, append(g.Keys(keyspace.Relays), g.Keys(keyspace.PaymentParts)...))
	}
	sums := map[ledger.Kind]ln.Msat{}
	summary, err := books.Export(source{n}, func(e *ledger.Entry) error {
		sums[e.Kind] += e.Channels
		return nil
	})
	require.NoError(w.t, err)
	require.True(w.t, summary.Reconciled(), "%+v", *summary)
	require.Zero(w.t, sums[ledger.Unknown], "every payment has both its halves")
	return sums
}

type source struct{ *rig.Node }

func (s source) Ask(to group.Index, request op.Request) (any, error) {
	return s.Groups[to].Ask(request), nil
}

func (s source) AskShards(request op.Request) (answers []any, _ error) {
	answers = make([]any, len(s.Groups)-1)
	for i, g := range s.Groups[1:] {
		if len(s.Slots().Slots(group.Shard(i))) > 0 || feed.ReadsSums(request) {
			answers[i] = g.Ask(request)
		}
	}
	return answers, nil
}

// pass mines blocks with a little time between them.
func (w *network) pass(blocks int) {
	for range blocks {
		w.Mine(1)
		w.Advance(20 * time.Second)
	}
}
