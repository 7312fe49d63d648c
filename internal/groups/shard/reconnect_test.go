package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// dialling returns a payer that keeps its hub dialled, and a payee.
func dialling(t *testing.T) (w *rig.World, a, b *rig.End) {
	w, hub, ends := rig.Star(t, 1, 2, rig.Options{})
	rig.Ask[op.Done](ends[0].Node, &op.Connect{Peer: hub.ID, Addrs: []string{rig.Machine}})
	return w, ends[0], ends[1]
}

func TestAPaymentWaitsAMomentForTheHub(t *testing.T) {
	w, a, b := dialling(t)
	a.Wire.Cut()
	w.Run()
	p := a.Pay(b, some)
	w.Advance(1500 * time.Millisecond)
	a.Wire.Connect()
	p.Succeeds()

	a.Wire.Cut()
	w.Run()
	p = a.Pay(b, some)
	w.Advance(3 * time.Second)
	p.Fails(op.PeerOffline)
	a.Pay(b, some).Fails(op.PeerOffline)
	rig.Equal(w, "parked payments", len(a.Shard().Keys("W")), 0)
}

func TestAnUnsignedPaymentIsSentAgainOnTheNextLink(t *testing.T) {
	w, a, b := dialling(t)
	before := b.View().Local
	a.Wire.From(a.Far.Node).Hold()
	signed := a.Pay(b, some)
	w.Run()
	unsigned := a.Pay(b, some)
	w.Run()
	a.Wire.Reconnect()
	signed.Succeeds()
	unsigned.Succeeds()
	a.Agree(0)
	b.Owns(before + 2*some)
}

func TestAPhoneThatHungUpRefusesAtOnce(t *testing.T) {
	_, a, b := dialling(t)
	rig.Ask[op.Done](a.Node, &op.Disconnect{Peer: a.Far.ID})
	a.Pay(b, some).Fails(op.PeerOffline)
}

func TestTheFirstPaymentsOfARunWaitForTheHub(t *testing.T) {
	w, a, b := dialling(t)
	a.Crash()
	w.Advance(time.Minute) // as while it catches up
	p := a.Pay(b, some)
	w.Advance(4 * time.Second)
	a.Wire.Connect()
	w.Advance(100 * time.Millisecond)
	p.Succeeds()

	a.Crash()
	p = a.Pay(b, some)
	w.Advance(6 * time.Second)
	p.Fails(op.PeerOffline)
	a.Pay(b, some).Fails(op.PeerOffline)
}
