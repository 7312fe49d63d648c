package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

const holdFor = 20 * time.Second

// asleep returns a payer, and a payee that is offline.
func asleep(t *testing.T) (w *rig.World, hub *rig.Node, a, b *rig.End) {
	w, hub, a, b = apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
	b.Wire.Cut()
	w.Run()
	return w, hub, a, b
}

func TestAPaymentWaitsForASleepingPhoneThroughACrash(t *testing.T) {
	t.Parallel()
	rig.Sweep(t, 20, func(t *testing.T, n int) bool {
		w, hub, a, b := asleep(t)
		p := a.Pay(b, some)
		w.Advance(time.Second)
		wakes := rig.Events[op.Wake](hub)
		w.Must(len(wakes) == 1 && wakes[0].Peer == b.ID && wakes[0].Amount == some, "the hub asks to wake the payee", wakes)

		struck := w.AtTurn(n, func() {
			hub.Crash()
			a.Wire.Connect()
			b.Wire.Connect()
		})
		b.Wire.Connect()
		w.Advance(2 * holdFor)
		w.BeforeTurn = nil
		if err := p.Failure(); err != nil {
			w.Must(err.Code.Retryable() && *struck, "only a crash fails it, as retryable", *err)
			b.Owns(half)
			p.Call = a.Call(p.Request)
			p.Succeeds()
		}
		a.Agree(0)
		b.Agree(0)
		a.Owns(half - some - rig.Policy.Fee(some))
		b.Owns(half + some)
		rig.Equal(w, "parked payments", len(b.Far.Shard().Keys("W")), 0)
		return *struck
	})
}

func TestTheWaitForASleepingPhoneIsBounded(t *testing.T) {
	w, hub, a, b := asleep(t)
	var payments []*rig.Payment
	for range 64 {
		payments = append(payments, a.Pay(b, some/10))
	}
	w.Advance(holdFor / 2)
	a.Pay(b, some/10).Fails(op.PeerOffline)

	hub.Failover(b.Far.Shard())
	w.Advance(holdFor/2 - time.Second)
	rig.Equal(w, "payments that still wait", a.View().HTLCs, 64)
	w.Advance(2 * time.Second)
	for _, p := range payments {
		p.Fails(op.PeerOffline)
	}
	a.Owns(half)
	b.Wire.Connect()
	w.Advance(time.Second)
	rig.Equal(w, "forwards", len(rig.Sent[*lnwire.UpdateAddHTLC](b.Far.Out)), 0)
}

func TestALeaderWhoseClockIsBehindHoldsAPaymentNoLonger(t *testing.T) {
	w, hub, a, b := asleep(t)
	p := a.Pay(b, some)
	w.Advance(time.Second)
	w.Sim.Skip(-time.Hour)
	hub.Failover(b.Far.Shard())
	w.Advance(holdFor + time.Second)
	p.Fails(op.PeerOffline)
}
