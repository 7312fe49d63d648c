package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// batch is a hub that is connected to three phones, and the request to open a channel to each.
type batch struct {
	*rig.World
	hub     *rig.Node
	phones  []*rig.Node
	request *op.Open
}

func newBatch(t *testing.T) *batch {
	b := &batch{World: rig.New(t, 1), request: &op.Open{Key: "batch"}}
	b.hub = b.Node("hub", rig.Options{Hub: true, Shards: 2})
	b.Fund([]*rig.Node{b.hub}, rig.Coin, rig.Coin)
	for _, name := range []string{"a", "b", "c"} {
		phone := b.Node(name, rig.Options{})
		b.Connect(b.hub, phone)
		b.phones = append(b.phones, phone)
		b.request.Channels = append(b.request.Channels, op.NewChannel{Peer: phone.ID, Capacity: rig.Capacity})
	}
	b.Run()
	return b
}

func (b *batch) untouched() {
	b.T.Helper()
	b.Must(len(b.hub.Broadcast)+len(b.hub.Channels()) == 0 && b.hub.Wallet().Spendable == 2*rig.Coin, "nothing has opened", b.hub.Channels(), b.hub.Wallet())
}

// opens repeats the request on good connections, and checks that it has happened exactly once.
func (b *batch) opens() {
	b.T.Helper()
	b.Heal()
	call := b.hub.Call(b.request)
	b.Advance(time.Second)
	opened := rig.Answer[op.Opened](b.World, call)
	b.Mine(3)
	for i, phone := range b.phones {
		e := b.Ends(b.hub, phone, wire.OutPoint{Hash: opened.TxID, Index: uint32(i)})
		rig.Equal(b.World, "alias", e.Alias, opened.Channels[i])
		e.Pay(e.Far, 1_000_000).Succeeds()
	}
	rig.Equal(b.World, "channels", len(b.hub.Channels()), 3)
	rig.Equal(b.World, "coins", b.hub.Wallet().Spendable, 2*rig.Coin-3*rig.Capacity-opened.Fee)
}

func TestThreeHundredChannelsInOneTransaction(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 300, rig.Options{Shards: 4})
	for _, p := range phones {
		p.Agree(0)
		rig.Equal(w, "funding transaction", p.View().Funding.Hash, hub.Broadcast[0].TxHash())
	}
	phones[0].Pay(phones[299], 1_000_000).Succeeds()
}

func TestOneBadPeerOpensNone(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(x *rig.Wire, fromPeer *rig.Lane)
		code  op.Code
	}{
		"offline": {func(x *rig.Wire, _ *rig.Lane) { x.Cut() }, op.PeerOffline},
		"silent":  {func(_ *rig.Wire, l *rig.Lane) { l.Hold() }, op.Unavailable},
		"stalls":  {func(_ *rig.Wire, l *rig.Lane) { l.HoldAt(lnwire.TypeFundingSigned) }, op.Unavailable},
		"forges":  {func(_ *rig.Wire, l *rig.Lane) { rig.Edit(l, func(m *lnwire.FundingSigned) { m.Signature[5]++ }) }, op.Rejected},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(t)
			x := b.Connect(b.hub, b.phones[1])
			c.spoil(x, x.From(b.phones[1]))
			call := b.hub.Call(b.request)
			b.Advance(time.Minute)
			failure := rig.Answer[op.Error](b.World, call)
			b.Must(failure.Code == c.code && (c.code == op.Unavailable || failure.Field == "channels[1]"), "the error names the peer", *failure)
			b.untouched()
			b.Must(!slices.ContainsFunc(b.phones, func(n *rig.Node) bool { return len(n.Channels()) > 0 }), "the peers have forgotten it")
			b.opens()
		})
	}
}

func TestTooFewCoinsOpenNone(t *testing.T) {
	b := newBatch(t)
	b.request.Channels[2].Capacity = 2 * rig.Coin
	call := b.hub.Call(b.request)
	b.Run()
	rig.Equal(b.World, "code", rig.Answer[op.Error](b.World, call).Code, op.InsufficientFunds)
	b.untouched()
}

func TestAnOpenSurvivesAFailoverAtEveryTurn(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*batch){
		"control": func(b *batch) { b.hub.Failover(b.hub.Control()) },
		"shard":   func(b *batch) { b.hub.Failover(b.hub.ShardOf(b.phones[0].ID[:])) },
		"peer":    func(b *batch) { b.phones[0].Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 20, func(t *testing.T, n int) bool {
				b := newBatch(t)
				struck := b.AtTurn(n, func() { fail(b) })
				call := b.hub.Call(b.request)
				b.Advance(time.Minute)
				b.BeforeTurn = nil
				if failure, ok := call.Answer.(*op.Error); ok {
					b.Must(failure.Code.Retryable(), "the failure is retryable", *failure)
					b.untouched()
				}
				b.opens()
				return *struck
			})
		})
	}
}

func TestOnlyAHubSettles(t *testing.T) {
	b := newBatch(t)
	rig.Equal(b.World, "code", rig.Ask[op.Error](b.phones[0], &op.Settle{Key: "k"}).Code, op.Unsupported)
}

func TestALargeOpeningsFeeFailsNoSmallOneBesideIt(t *testing.T) {
	w := rig.New(t, 1)
	hub, peer := w.Node("hub", rig.Options{Hub: true}), w.Node("peer", rig.Options{})
	for range 8 {
		w.Fund([]*rig.Node{hub}, slices.Repeat([]ln.Sat{50_000}, 15)...)
	}
	w.Connect(peer, hub)
	w.Run()
	w.Burst = true
	open := func(capacity ln.Sat) *grouptest.Call {
		return hub.Call(&op.Open{Key: w.Key(), FeeLimit: 5000, Channels: []op.NewChannel{{Peer: peer.ID, Capacity: capacity}}})
	}
	small, large := open(120_000), open(5_000_000)
	w.Advance(5 * time.Second)
	require.IsType(t, &op.Opened{}, small.Answer)
	require.IsType(t, &op.Error{}, large.Answer)
}
