package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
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

func TestTheHubsOwnPaymentWaitsForASleepingPhoneThroughACrash(t *testing.T) {
	t.Parallel()
	rig.Sweep(t, 10, func(t *testing.T, n int) bool {
		w, hub, _, b := asleep(t)
		p := b.Far.Pay(b, some)
		w.Advance(holdFor / 2)
		w.Must(p.Answer == nil, "it is held", p.Answer)
		rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), 1)

		struck := w.AtTurn(n, func() {
			hub.Crash()
			b.Wire.Connect()
		})
		b.Wire.Connect()
		w.Advance(2 * holdFor)
		w.BeforeTurn = nil
		if *struck { // the caller repeats its call
			p.Call = b.Far.Call(p.Request)
		}
		p.Succeeds()
		b.Agree(0)
		b.Owns(half + some)
		rig.Equal(w, "parked payments", len(b.Far.Shard().Keys("W")), 0)
		return *struck
	})
}

func TestTheHubsOwnPaymentFailsWhenItsPayeeStaysAway(t *testing.T) {
	w, _, _, b := asleep(t)
	p := b.Far.Pay(b, some)
	w.Advance(holdFor + time.Second)
	p.Fails(op.PeerOffline)
	b.Wire.Connect()
	w.Advance(time.Second)
	rig.Equal(w, "HTLCs sent to the phone", adds(b), 0)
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

func TestAForwardThatIsUnsignedWhenItsPayeeLeavesIsHeldOnce(t *testing.T) {
	for name, leavesAgain := range map[string]bool{"it returns": false, "it leaves again": true} {
		t.Run(name, func(t *testing.T) {
			w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
			// The hub cannot sign the second payment while it lacks the revocation for the first.
			b.Out.HoldAt(lnwire.TypeRevokeAndAck)
			first := a.Pay(b, some)
			w.Run()
			second := a.Pay(b, 2*some)
			w.Run()
			rig.Equal(w, "HTLCs in the channel", b.Far.View().HTLCs, 2)
			b.Wire.Cut()
			w.Advance(time.Second)
			woken := slices.ContainsFunc(rig.Events[op.Wake](hub), func(e *op.Wake) bool { return e.Reason == op.WakePayment && e.Amount == 2*some })
			w.Must(woken, "the hub asks to wake the payee")

			b.Out.Release()
			if !leavesAgain {
				b.Wire.Connect()
				first.Succeeds()
				second.Succeeds()
				return
			}
			b.Out.HoldAt(lnwire.TypeRevokeAndAck)
			b.Wire.Connect()
			w.Run()
			b.Wire.Cut()
			w.Advance(time.Second)
			w.Must(second.Failure() != nil && second.Failure().Code == op.PeerOffline, "it waits no second time")
		})
	}
}

func TestAHeldPaymentTakesThePayeesOtherChannelIfItsOwnIsForceClosed(t *testing.T) {
	t.Parallel()
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
	w.Fund([]*rig.Node{hub}, rig.Coin)
	other := w.Open(hub, rig.Capacity, 0, b.Node)[0].Far
	b.Wire.Cut()
	w.Run()
	p := a.Pay(b, some)
	w.Advance(2 * time.Second)
	hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	w.Advance(time.Second)
	w.Heal()
	w.Advance(time.Second)
	p.Succeeds()
	other.Owns(some)
}
