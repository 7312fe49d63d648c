package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

func TestAFirstPaymentKeepsItsRoomWhileItsChannelOpens(t *testing.T) {
	t.Parallel()
	keepsRoom(t, false)
}

func TestAFirstPaymentKeepsItsRoomThroughAFailover(t *testing.T) {
	t.Parallel()
	keepsRoom(t, true)
}

func keepsRoom(t *testing.T, failover bool) {
	m := newMarketOn(t, rig.Options{Strangers: risk.Strangers{Limit: 1_000_000}})
	old := func(name string) *rig.Node { return m.Node(name, rig.Options{Features: rig.Plain()}) }
	ends := m.Open(m.hub, rig.Capacity, rig.Half.Msat(), old("a"), old("b"))
	m.phone = old("old newcomer")
	out := m.Connect(m.phone, m.hub).From(m.phone)
	m.Run()
	out.HoldAt(lnwire.TypeFundingSigned)
	call := m.payer.Call(m.invoice(firstAmount))
	m.Advance(time.Second)
	if failover {
		m.hub.Failover(m.hub.ShardOf(m.phone.ID[:]))
		m.Advance(time.Second)
		ends[0].Wire.Connect()
		ends[1].Wire.Connect()
		m.Run()
	}
	ends[0].Far.Hold(ends[1].Far, 499_000_000)
	m.Advance(3 * time.Second)
	out.Release()
	m.Heal()
	m.Advance(2 * time.Minute)
	rig.Equal(m.World, "the newcomer's channels", len(m.phone.Channels()), 1)
	p := rig.Answer[op.Payment](m.World, call)
	m.Must(p.Status == op.PaymentSucceeded, "a payment for which a channel is opened is forwarded", p.Failure)
	large := ends[0].Far.Pay(ends[1].Far, 499_000_000)
	m.Advance(3 * time.Second)
	large.Succeeds()
}

func TestAPaymentWaitsOnceThroughAFailover(t *testing.T) {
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
	rig.Equal(w, "the failure after one wait", rig.Answer[op.Payment](w, call).Failure.Code, op.PeerOffline)
}
