package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/network/named"
)

// These give a public channel 64 slots each way, so that a quota is 8.
const (
	gatewayRisk     ln.Sat = 64 * 8600
	gatewayCapacity ln.Sat = 10_000_000
	claimable              = 5_000_000
)

// gateway is a hub with phones, and public channels to routing peers. The Ends are theirs.
type gateway struct {
	*rig.World
	hub           *rig.Node
	phones, peers []*rig.End
}

func newGateway(t *testing.T, phones int, entry named.Peer, features lnwire.Features, peers ...string) *gateway {
	t.Helper()
	entry.Routing, entry.Risk = true, gatewayRisk
	table, nodes := named.Peers{}, map[string]*rig.Node{}
	g := &gateway{World: rig.New(t, 1)}
	g.Burst = true
	g.Chain.SetFeeRate(ln.SatPerVByte(5))
	for _, name := range peers {
		if nodes[name] == nil {
			o := rig.Options{Hub: true, AnchorReserve: 2_000_000, Features: features, Named: named.Peers{rig.IDOf("hub"): {Routing: true, Risk: gatewayRisk}}}
			table[rig.IDOf(name)], nodes[name] = entry, g.Node(name, o)
			g.Fund([]*rig.Node{nodes[name]}, 4*gatewayCapacity) // for the closes of what it admits
		}
	}
	g.hub = g.Node("hub", rig.Options{Hub: true, Shards: 4, AnchorReserve: 2_000_000, HoldFor: 20 * time.Second, Named: table})
	g.Fund([]*rig.Node{g.hub}, ln.Sat(phones+1)*rig.Capacity, 4*gatewayCapacity, 4*gatewayCapacity, 4*gatewayCapacity)
	var wallets []*rig.Node
	for i := range phones {
		wallets = append(wallets, g.Node(fmt.Sprint("phone", i), rig.Options{}))
	}
	for _, e := range g.Open(g.hub, rig.Capacity, rig.Half.Msat(), wallets...) {
		g.phones = append(g.phones, e.Far)
	}
	for _, name := range peers {
		g.peers = append(g.peers, g.Open(g.hub, gatewayCapacity, gatewayCapacity.Msat()/2, nodes[name])[0].Far)
	}
	g.Mine(5)
	return g
}

// jam has a payer send a payee payments that are held, and returns how many of them stay on a channel.
func (g *gateway) jam(payer, payee, on *rig.End, count int, amount ln.Msat) int {
	before := on.View().HTLCs
	for range count / 4 {
		for range 4 {
			payer.Hold(payee, amount)
		}
		g.Run()
	}
	return on.View().HTLCs - before
}

func TestOnePayerCannotJamAPublicChannel(t *testing.T) {
	t.Parallel()
	g := newGateway(t, 3, named.Peer{}, rig.Standard(), "out")
	out := g.peers[0]
	require.Equal(t, 32, g.jam(g.phones[0], out, out, 80, claimable), "half is free for anybody")
	g.hub.Crash()
	g.Heal()
	require.Zero(t, g.jam(g.phones[0], out, out, 4, claimable))
	require.Equal(t, 8, g.jam(g.phones[1], out, out, 40, claimable))
	g.phones[2].Pay(out, claimable).Succeeds()
}

func TestOnePayerCannotUseUpTheRoomForSmallPayments(t *testing.T) {
	t.Parallel()
	g := newGateway(t, 4, named.Peer{}, rig.Standard(), "out")
	g.Chain.SetFeeRate(ln.SatPerVByte(30))
	g.Mine(1)
	g.Advance(2 * time.Second)
	out, held := g.peers[0], 0
	for _, phone := range g.phones[:3] { // each phone's own channel carries 10, and the public one 27
		held += g.jam(phone, out, out, 12, 10_000_000)
	}
	require.Equal(t, 14+3, held)
	g.phones[3].Pay(out, 10_000_000).Succeeds()
}

func TestPaymentsBetweenRoutingPeersShareOneQuota(t *testing.T) {
	t.Parallel()
	g := newGateway(t, 2, named.Peer{}, rig.Standard(), "out", "in1", "in2")
	out := g.peers[0]
	require.Equal(t, 32, g.jam(g.phones[0], out, out, 32, claimable))
	require.Equal(t, 12, g.jam(g.peers[1], out, out, 12, claimable))
	require.Equal(t, 4, g.jam(g.peers[2], out, out, 24, claimable))
	g.phones[1].Pay(out, claimable).Succeeds()
}

func TestOnePayeeCannotJamAPublicChannel(t *testing.T) {
	t.Parallel()
	g := newGateway(t, 3, named.Peer{}, rig.Standard(), "in")
	in := g.peers[0]
	require.Equal(t, 32, g.jam(in, g.phones[0], in, 80, claimable))
	require.Equal(t, 8, g.jam(in, g.phones[1], in, 40, claimable))
	in.Pay(g.phones[2], claimable).Succeeds()
}

// A failure that is not signed for frees no slot, and a reconnection takes it back.
func TestAPayeeGetsNoFreshQuotaForFailuresThatItDoesNotSign(t *testing.T) {
	t.Parallel()
	g := newGateway(t, 2, named.Peer{}, rig.Standard(), "in")
	in, cheat := g.peers[0], g.phones[0]
	held := g.jam(in, cheat, in, 40, claimable)
	for id := range uint64(held) {
		cheat.Out.Slip(&lnwire.UpdateFailHTLC{On: cheat.On, HTLC: id, Reason: make([]byte, 292)})
	}
	cheat.Out.Hold()
	require.Zero(t, g.jam(in, cheat, in, 8, claimable))
	in.Pay(g.phones[1], claimable).Succeeds()
}

func TestSleepersCannotJamAPublicChannel(t *testing.T) {
	t.Parallel()
	const sleepers = 100
	g := newGateway(t, sleepers+1, named.Peer{}, rig.Standard(), "in")
	in := g.peers[0]
	for _, phone := range g.phones[1:] {
		phone.Wire.Cut()
		in.Pay(phone, claimable)
		g.Run()
	}
	require.Equal(t, 32, in.View().HTLCs)
	require.Len(t, rig.Events[op.Wake](g.hub), sleepers, "all are woken, so that a retry finds them")
	in.Pay(g.phones[0], claimable).Succeeds()
}

func TestTheHubRebalancesOneChannelAtATime(t *testing.T) {
	t.Parallel()
	g := newGateway(t, 1, named.Peer{Balance: gatewayCapacity, RebalanceFee: 20_000}, rig.Standard(), "peer", "peer")
	first, second := g.peers[0].Far, g.peers[1].Far
	ours := func() ln.Sat { return (first.View().Local + second.View().Local).Sat() }
	asked := func() []*op.Rebalance { return rig.Events[op.Rebalance](g.hub) }
	// Each block is a chance for a failover, and for a payment that names either channel.
	mine := func(blocks int) {
		for range blocks {
			g.Mine(1)
			g.hub.Crash()
			g.Heal()
			g.phones[0].Pay(first.Far, 1000).Succeeds()
			first.Far.Pay(first, 1000).Succeeds()
		}
	}

	first.Pay(first.Far, 4_000_000_000).Succeeds()
	mine(8)
	require.Empty(t, asked(), "60% of the target is enough")
	second.Pay(second.Far, 3_000_000_000).Succeeds()
	mine(6)
	require.Empty(t, asked(), "the flow may yet turn")
	mine(12)
	require.Equal(t, []*op.Rebalance{{Peer: first.Far.ID, Channel: first.Alias, Amount: 7_000_000}}, asked())
	require.Equal(t, gatewayCapacity, ours())

	first.Far.Pay(first, 7_000_000_000).Succeeds()
	mine(8)
	require.Len(t, asked(), 1, "once a day")
	g.Advance(24 * time.Hour)
	mine(5)
	require.Len(t, asked(), 2)
	require.Equal(t, gatewayCapacity-first.Splice().Fee, ours())
}

func TestARebalancingThatCannotBeMadeIsReported(t *testing.T) {
	t.Parallel()
	for why, features := range map[string]lnwire.Features{"does not support splicing": rig.Standard().Without(lnwire.Splice), "fee": rig.Standard()} {
		g := newGateway(t, 1, named.Peer{Balance: 2 * gatewayCapacity, RebalanceFee: 500}, features, "peer")
		g.Mine(14)
		events := rig.Events[op.Rebalance](g.hub)
		require.Len(t, events, 2, "it is tried again")
		require.Contains(t, events[0].Refusal, why)
		require.Equal(t, gatewayCapacity, g.peers[0].View().Capacity)
	}
}

func TestARebalancingThatTheWalletCannotAffordHoldsUpNoOtherSpending(t *testing.T) {
	t.Parallel()
	g := newGateway(t, 1, named.Peer{Balance: 50 * gatewayCapacity, RebalanceFee: 20_000}, rig.Standard(), "peer")
	g.peers[0].Wire.Cut()
	g.Mine(8)
	require.Greater(t, g.peers[0].Far.View().Queued, g.hub.Wallet().Spendable)
	rig.Ask[op.Withdrawn](g.hub, &op.Withdraw{Key: g.Key(), Script: chaintest.AnyAddress(0), Amount: 50_000})
}

func TestANamedMerchantsChannelHoldsManySmallPayments(t *testing.T) {
	t.Parallel()
	for risk, want := range map[ln.Sat]int{0: 10, 10_000_000: 483} {
		w := rig.New(t, 1)
		w.Burst = true
		w.Chain.SetFeeRate(ln.SatPerVByte(30))
		hub := w.Node("hub", rig.Options{Hub: true, AnchorReserve: 2_000_000, Named: named.Peers{rig.IDOf("shop"): {Risk: risk}}})
		shop := w.Node("shop", rig.Options{AlwaysOn: true, Named: named.Peers{hub.ID: {Risk: risk}}})
		w.Fund([]*rig.Node{hub}, 300_000_000)
		e := w.Open(hub, 200_000_000, 0, shop)[0]
		for range 500 {
			e.Hold(e.Far, 10_000_000)
		}
		w.Run()
		require.Equal(t, want, e.View().HTLCs)
	}
}

func TestAPayerThatHasMetAFullChannelIsRefusedBeforeItSends(t *testing.T) {
	t.Parallel()
	w, _, phones := rig.Star(t, 1, 2, rig.Options{Shards: 4, AnchorReserve: 2_000_000})
	w.Burst = true
	w.Chain.SetFeeRate(ln.SatPerVByte(30))
	w.Mine(1)
	w.Advance(2 * time.Second)
	payer, shop := phones[0], phones[1]
	var held []*rig.Payment
	for range 10 {
		held = append(held, shop.Far.Hold(shop, 10_000_000))
		w.Run()
	}
	// flood returns how many of 50 payments have become HTLCs.
	flood := func() int {
		payer.Wire.Sent = nil
		for range 50 {
			payer.Pay(shop, 10_000_000).Fails(op.Busy)
			w.Advance(5 * time.Millisecond)
		}
		return len(rig.Sent[*lnwire.UpdateAddHTLC](payer.Out))
	}
	require.Equal(t, 50, flood())
	flood()
	flood()
	require.Less(t, flood(), 15)
	payer.Pay(shop, 100_000_000).Succeeds()

	for _, p := range held {
		p.Settle()
	}
	w.Advance(2 * time.Second)
	payer.Pay(shop, 10_000_000).Succeeds()
	payer.Pay(shop, 10_000_000).Succeeds()
	payer.Wire.Sent = nil
	payer.Pay(shop, 10_000_000).Succeeds()
	require.Empty(t, rig.Sent[*lnwire.AdmissionRequest](payer.Out))
}

func TestNoCallChangesWhereANamedPeerIsDialled(t *testing.T) {
	id, addrs := rig.IDOf("peer"), []string{"peer.example:9735"}
	hub := rig.New(t, 1).Node("hub", rig.Options{Hub: true, Named: named.Peers{id: {Addrs: addrs, Routing: true, Risk: gatewayRisk}}})
	for _, call := range []any{&op.Connect{Peer: id, Addrs: []string{"elsewhere.example:1"}, Scoped: true}, &op.Disconnect{Peer: id}} {
		require.Equal(t, op.Conflict, rig.Ask[op.Error](hub, call).Code)
		rig.Ask[op.Done](hub, &op.Connect{Peer: id, Addrs: addrs})
		require.Equal(t, []op.Peer{{ID: id, Addrs: addrs, Routing: true, Risk: gatewayRisk}}, rig.Ask[op.Peers](hub, &op.ListPeers{}).Peers)
	}
}
