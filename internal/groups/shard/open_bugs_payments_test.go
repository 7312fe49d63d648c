package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/risk"
)

func TestOpenBugADisconnectionRewritesAllItsChannelsInOneRecord(t *testing.T) {
	t.Parallel()
	w, ends := manyChannels(t, 14)
	ends[0].Far.Out.HoldAt(lnwire.TypeUpdateFulfillHTLC)
	fill(ends)
	w.Run()
	answers := ends[0].Far.Out
	answers.Slip(slices.DeleteFunc(answers.Take(), func(m lnwire.Message) bool { return m.Type() == lnwire.TypeCommitmentSigned })...)
	w.Run()
	shard, rows, most := ends[0].Shard(), map[int]int{}, 0
	shard.OnWrite = func(string, []byte) {
		rows[shard.Records]++
		most = max(most, rows[shard.Records])
	}
	ends[0].Wire.Cut()
	w.Run()
	openbugs.Expect(t, "unlisted-30", most < 10*483, "a record has the HTLCs of nine channels at most", most)
}

func TestOpenBugAFirstPaymentLosesItsRoomWhileItsChannelOpens(t *testing.T) {
	t.Parallel()
	m := newMarketOn(t, rig.Options{Strangers: risk.Strangers{Limit: 1_000_000}})
	old := func(name string) *rig.Node { return m.Node(name, rig.Options{Features: rig.Plain()}) }
	ends := m.Open(m.hub, rig.Capacity, rig.Half.Msat(), old("a"), old("b"))
	m.phone = old("old newcomer")
	out := m.Connect(m.phone, m.hub).From(m.phone)
	m.Run()
	out.HoldAt(lnwire.TypeFundingSigned)
	call := m.payer.Call(m.invoice(firstAmount))
	m.Advance(time.Second)
	ends[0].Far.Hold(ends[1].Far, 499_000_000)
	m.Advance(3 * time.Second)
	out.Release()
	m.Advance(2 * time.Minute)
	rig.Equal(m.World, "the newcomer's channels", len(m.phone.Channels()), 1)
	p := rig.Answer[op.Payment](m.World, call)
	openbugs.Expect(t, "unlisted-46", p.Status == op.PaymentSucceeded, "a payment for which a channel is opened is forwarded", p.Failure)
}

func TestOpenBugAFailoverHasAPaymentWaitTwice(t *testing.T) {
	t.Parallel()
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
	other := w.Open(hub, rig.Capacity, 0, b.Node)[0]
	preimage := ln.Preimage{7}
	pay := &op.Pay{Key: "k", Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, Hints: [][]ln.Hop{{b.Hint()}, {other.Far.Hint()}}}
	other.Wire.Cut()
	hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	w.Run()
	call := a.Call(pay)
	w.Advance(time.Second)
	hub.Failover(other.Shard())
	w.Advance(holdFor + time.Second)
	once := call.Answer != nil
	w.Advance(holdFor + time.Second)
	rig.Equal(w, "the failure after two waits", rig.Answer[op.Payment](w, call).Failure.Code, op.PeerOffline)
	openbugs.Expect(t, "unlisted-46", once, "a payment waits once for its payee")
}

func TestOpenBugTwoStrangersStopEveryPeerThatHasNoClaimWindow(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 2, Strangers: risk.Strangers{Limit: 1_000_000}})
	old := func(name string) *rig.Node { return w.Node(name, rig.Options{Features: rig.Plain()}) }
	ends := w.Open(hub, rig.Capacity, rig.Half.Msat(), old("a"), old("b"), old("customer"))
	phones[0].Pay(ends[2].Far, 5_000_000).Succeeds()
	ends[0].Far.Hold(ends[1].Far, 499_000_000)
	w.Advance(3 * time.Second)
	p := phones[0].Pay(ends[2].Far, 5_000_000)
	w.Advance(time.Minute)
	openbugs.Expect(t, "unlisted-26", p.Failure() == nil, "strangers cannot stop a customer's payment", p.Failure())
}

func TestOpenBugAMerchantsSettingsTurnOnForwarding(t *testing.T) {
	w := rig.New(t, 1)
	shop := w.Node("shop", rig.Options{AlwaysOn: true, AnchorReserve: 200_000})
	w.Fund([]*rig.Node{shop}, 4*rig.Capacity)
	ends := w.Open(shop, rig.Capacity, rig.Half.Msat(), w.Node("a", rig.Options{}), w.Node("b", rig.Options{}))
	ends[0].Far.Pay(ends[1].Far, some)
	w.Advance(time.Second)
	openbugs.Expect(t, "manual-24", adds(ends[1].Far) == 0, "a shop that follows the manual takes none of a forward's risks")
}
