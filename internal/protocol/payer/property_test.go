package payer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/protocol/payments"
)

var webs = flag.Uint64("networks", 48, "how many random networks to pay over")

// web is a small random network: a payer and a payee with a few channels each, and two or three hubs.
type web struct {
	*network
	rand     *rand.Rand
	payer    *rig.Node
	policies map[*rig.Node]ln.Policy
	// edges has each channel by the end that sends toward the payee.
	edges []*rig.End
	hints [][]ln.Hop
	// reports tell the hubs' graphs what their own channels can send.
	reports []func()
	// ample says that only the payer's own channels can lack the funds, and that every hub can reach the payee at its price.
	ample bool
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func newWeb(t *testing.T, seed uint64) *web {
	t.Helper()
	r := rand.New(rand.NewPCG(seed, 0))
	w := &web{network: &network{World: rig.New(t, seed), t: t}, rand: r, policies: map[*rig.Node]ln.Policy{}, ample: seed%2 == 0}
	hubs := make([]*rig.Node, 2+r.IntN(2))
	for i := range hubs {
		price := ln.Policy{BaseFee: 60_000, FeePPM: pick[uint32](r, 9000, 20_000), ExpiryDelta: 1000}
		if !w.ample {
			price = pick(r, price, ln.Policy{BaseFee: 2000, FeePPM: 1000, ExpiryDelta: 1000}, ln.Policy{})
		}
		hubs[i] = w.Node(fmt.Sprint("hub", i), rig.Options{Hub: true, Shards: 1, AnchorReserve: 100_000, Trampoline: price})
		w.policies[hubs[i]] = ln.Policy{BaseFee: pick[ln.Msat](r, 0, 1000, 25_000), FeePPM: pick[uint32](r, 0, 100, 4000), ExpiryDelta: rig.Policy.ExpiryDelta}
	}
	w.payee, w.payer = w.Node("payee", rig.Options{}), hubs[0]
	w.Fund(append(slices.Clone(hubs), w.payee), 12*rig.Coin, rig.Coin)
	if r.IntN(4) > 0 {
		w.payer = w.Node("payer", rig.Options{})
		for range 1 + r.IntN(4) {
			peer := pick(r, slices.Concat(hubs, hubs, hubs, []*rig.Node{w.payee})...)
			w.edges = append(w.edges, w.Open(peer, rig.Capacity, ln.Sat(30_000+r.IntN(300_000)).Msat(), w.payer)[0].Far)
		}
	}
	for range 1 + r.IntN(3) {
		hub := pick(r, hubs...)
		hint := w.link(hub, w.payee).Far.Hint()
		hint.Policy.BaseFee, hint.Policy.FeePPM = w.policies[hub].BaseFee, w.policies[hub].FeePPM
		w.hints = append(w.hints, []ln.Hop{hint})
	}
	if !w.ample && r.IntN(3) == 0 { // a hint to a channel that is gone
		gone := w.hints[0][0]
		gone.Node, gone.Channel = pick(r, hubs...).ID, gone.Channel+1
		w.hints = slices.Insert(w.hints, r.IntN(len(w.hints)+1), []ln.Hop{gone})
	}
	for _, hub := range hubs {
		w.route(hub, hubs)
	}
	w.settle()
	return w
}

func (w *web) link(from, to *rig.Node) *rig.End {
	capacity := rig.Capacity
	if w.ample && from != w.payer {
		capacity *= 4 // more than all the bills together
	}
	if (!w.ample || from == w.payer) && w.rand.IntN(3) > 0 {
		capacity = ln.Sat(100_000 + w.rand.IntN(300_000))
	}
	w.edges = append(w.edges, w.Open(from, capacity, 0, to)[0])
	return w.edges[len(w.edges)-1]
}

// route gives a hub its policy, and some of the others as routing peers.
func (w *web) route(hub *rig.Node, hubs []*rig.Node) {
	graph, names := route.NewGraph(hub.ID), named.Peers{}
	for _, peer := range hubs {
		if peer != hub && (w.ample || w.rand.IntN(2) == 0) {
			e := w.link(hub, peer)
			w.reports = append(w.reports, func() { graph.SetRoom(peer.ID, e.View().Spendable) })
			names[peer.ID] = named.Peer{Routing: true}
		}
	}
	hub.SetPolicy(w.policies[hub])
	hub.SetRouting(names, &route.Inline{Graph: graph, Now: w.Now})
	hub.Crash()
	w.settle()
}

// path is the channels from the payer to the payee. A phone's that has three is a trampoline payment.
type path []*rig.End

func (w *web) paths(from *rig.Node, before path) (all []path) {
	if from == w.payee {
		return []path{before}
	}
	for _, e := range w.edges {
		if e.Node == from && (len(before) < 2 || len(before) == 2 && !w.payer.Hub) {
			all = append(all, w.paths(e.Far.Node, append(slices.Clone(before), e))...)
		}
	}
	return all
}

// fee is what a path charges for a part, if it takes one at a price that the payer has been told.
func (w *web) fee(p path, amount ln.Msat) (fee ln.Msat, takes bool) {
	for _, e := range slices.Backward(p[1:]) {
		fee += w.policies[e.Node].Fee(amount + fee)
	}
	if len(p) < 3 {
		return fee, true
	}
	price := p[1].Trampoline
	return price.Fee(amount), price != ln.Policy{} && price.Fee(amount) >= fee
}

// shares is how many equal pieces the search cuts an amount into.
const shares = 4

// rounding is what other cuts of the same paths can cost more, since each hop rounds each part's fee down.
const rounding = 2 * shares

// cheapest tries every way to put the shares of an amount on paths.
func (w *web) cheapest(amount ln.Msat, inParts bool) (least ln.Msat, found bool) {
	room := map[*rig.End]ln.Msat{}
	for _, e := range w.edges {
		if room[e] = e.View().Spendable; e.Hub {
			room[e] -= 10_000_000 // An opener pays for each further output.
		}
	}
	var try func(paths []path, left int, fees ln.Msat)
	try = func(paths []path, left int, fees ln.Msat) {
		if left == 0 && (!found || fees < least) {
			least, found = fees, true
		}
		if left == 0 || len(paths) == 0 {
			return
		}
		try(paths[1:], left, fees)
		for n := left; n == shares || inParts && n > 0; n-- {
			part := amount / shares * ln.Msat(n)
			fee, takes := w.fee(paths[0], part)
			for _, e := range paths[0] {
				room[e] -= part + fee
				takes = takes && room[e] >= 0
			}
			if takes {
				try(paths[1:], left-n, fees+fee)
			}
			for _, e := range paths[0] {
				room[e] += part + fee
			}
		}
	}
	try(w.paths(w.payer, nil), shares, 0)
	return least, found
}

func (w *web) quote(b *bill) (*op.PaymentQuote, error) {
	q := payments.Quoter{
		Self: w.payer.ID, Hub: w.payer.Hub,
		Channels: func(q *op.ListChannels) ([]op.Channel, error) {
			return slices.DeleteFunc(w.payer.Channels(), func(c op.Channel) bool { return c.Peer != q.Peer || q.Alias != 0 && c.Alias != q.Alias }), nil
		},
		Detour: func(q *op.QuotePay) (*op.PaymentQuote, error) {
			call := w.payer.ShardOf(b.Hash[:]).Call(q)
			w.Run()
			if refusal, ok := call.Answer.(*op.Error); ok {
				return nil, refusal
			}
			return rig.Answer[op.PaymentQuote](w.World, call), nil
		},
	}
	return q.Quote(&b.Pay)
}

// payWithin also describes the network as it was.
func (w *web) payWithin(b *bill, limit ln.Msat) (*op.Payment, string) {
	var scene strings.Builder
	for _, e := range w.edges {
		fmt.Fprintf(&scene, "%s can send %s %d at %v or %v\n", e.Name, e.Far.Name, e.View().Spendable, w.policies[e.Node], e.Trampoline)
	}
	b.FeeLimit, b.NoFee = limit, limit == 0
	b.begin(w.payer)
	w.settle()
	p := b.at(w.payer)
	fmt.Fprintf(&scene, "%s pays %d for %d by %d hints, in parts %v: %v", w.payer.Name, b.Amount, limit, len(b.Hints), b.MultiPart, p.Failure)
	require.LessOrEqual(w.t, p.Fee, limit, scene.String())
	require.Equal(w.t, p.Status == op.PaymentSucceeded, b.status() == op.InvoicePaid, scene.String())
	require.True(w.t, p.Status == op.PaymentSucceeded || p.Status == op.PaymentFailed && p.Failure.Code.Retryable(), scene.String())
	return p, scene.String()
}

func (w *web) nextBill(amount ln.Msat) *bill {
	for _, report := range w.reports {
		report()
	}
	b := w.invoice(w.payee, amount)
	b.Hints, b.MultiPart = w.hints, w.rand.IntN(4) > 0
	for _, c := range w.payer.Channels() {
		if c.Peer == w.payee.ID && payments.MayStraddle(w.payer.ID, &b.Pay) {
			b.Outlets = append(b.Outlets, c.Outlet())
		}
	}
	return b
}

// eachBill plays invoices of falling amounts, so that those which can be paid take nearly all that is left.
func eachBill(t *testing.T, play func(w *web, b *bill)) {
	t.Helper()
	for seed := range *webs {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWeb(t, seed)
			for share := ln.Sat(150_000 + w.rand.IntN(50_000)); share > 12_000; share -= share / 8 {
				play(w, w.nextBill(share.Msat()*shares))
			}
		})
	}
}

func TestAPaymentThatBruteForceCanRouteNeverFailsForGood(t *testing.T) {
	t.Parallel()
	eachBill(t, func(w *web, b *bill) {
		if least, found := w.cheapest(b.Amount, b.MultiPart); found {
			p, scene := w.payWithin(b, least*pick[ln.Msat](w.rand, 1, 1, 3)+min(least, rounding))
			if w.ample && !w.payer.Hub {
				require.Equal(w.t, op.PaymentSucceeded, p.Status, scene)
			}
		}
	})
}

// A payer cannot know what other nodes' channels hold. Where none lacks anything, the payment must succeed.
func TestAQuoteIsAPriceAtWhichAPaymentIsMade(t *testing.T) {
	t.Parallel()
	eachBill(t, func(w *web, b *bill) {
		quote, err := w.quote(b)
		_, found := w.cheapest(b.Amount, b.MultiPart)
		if found {
			require.NoError(w.t, err)
		}
		if found && w.ample {
			p, scene := w.payWithin(b, quote.Fee)
			require.Equal(w.t, op.PaymentSucceeded, p.Status, scene)
		}
	})
}
