package shard_test

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPaymentWaitsOnceForAPayeeWithSeveralChannels(t *testing.T) {
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
	preimage := ln.Preimage(sha256.Sum256([]byte("several")))
	pay := &op.Pay{Key: "k", Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some}
	more := w.Open(hub, rig.Capacity, 0, b.Node, b.Node)
	for _, e := range append(more, b.Far) {
		pay.Hints = append(pay.Hints, []ln.Hop{e.Far.Hint()})
	}
	more[0].Wire.Cut()
	for attempt := 1; attempt <= 2; attempt++ {
		call := a.Call(pay)
		w.Advance(holdFor - time.Millisecond)
		w.Must(call.Answer == nil, "it is held", call.Answer)
		w.Advance(time.Second)
		rig.Equal(w, "the failure", rig.Answer[op.Payment](w, call).Failure.Code, op.PeerOffline)
		rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), attempt)
	}
}

func TestAForwardWhoseOnionIsDamagedEndsOnce(t *testing.T) {
	for name, arrived := range map[string]bool{"its offer had arrived": true, "it had not": false} {
		t.Run(name, func(t *testing.T) {
			w, hub, a, b := apart(t)
			in := a.Far.Shard()
			hub.Mail.Drop = func(from, _ group.Index, _ any) bool { return !arrived || from != in.Env().Self() }
			p := a.Hold(b, some)
			w.Run()
			onion := onions(a.Out)[0]
			for _, key := range in.Keys("") {
				if at := bytes.Index(in.Committed(key), onion); at >= 0 {
					in.Committed(key)[at+100]++
				}
			}
			hub.Failover(in)
			hub.Mail.Drop = nil
			w.Heal()
			w.Advance(5 * time.Second)
			w.Must(bytes.Contains(hub.Log.Bytes(), []byte("is not in the store")), "the damage is logged")
			if arrived {
				p.Settle()
				p.Succeeds()
			} else {
				p.Fails(op.Unavailable)
				a.Owns(half)
			}
		})
	}
}

func TestAPaymentWaitsOnceThoughItsFirstHintNamesAClosingChannel(t *testing.T) {
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
	other := w.Open(hub, rig.Capacity, 0, b.Node)[0]
	preimage := ln.Preimage{7}
	pay := &op.Pay{Key: "k", Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, Hints: [][]ln.Hop{{b.Hint()}, {other.Far.Hint()}}}
	other.Wire.Cut()
	hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	w.Run()
	rig.Equal(w, "the hinted channel", b.Far.View().Status, op.ChannelForceClosing)

	call := a.Call(pay)
	w.Advance(holdFor + time.Second)
	w.Must(call.Answer != nil, "it has ended after one wait")
	rig.Equal(w, "the failure", rig.Answer[op.Payment](w, call).Failure.Code, op.PeerOffline)
}

// A row that outlived its payment would be failed by the next leader, though the payee had been paid.
func TestAPaymentThatWaitedForAnotherChannelThanItsHintLeavesNoRow(t *testing.T) {
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
	other := w.Open(hub, rig.Capacity, 0, b.Node)[0]
	preimage := ln.Preimage{7}
	pay := &op.Pay{Key: "k", Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, Hints: [][]ln.Hop{{b.Hint()}}}
	hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	w.Advance(5 * time.Second)
	other.Wire.Suspend()
	call := a.Call(pay)
	w.Advance(3 * time.Second)
	rig.Equal(w, "wakes after the unanswered probe", wakes(hub, other.Far, op.WakePayment), 1)
	other.Wire.Resume()
	w.Advance(2 * time.Second)
	rig.Equal(w, "the status", rig.Answer[op.Payment](w, call).Status, op.PaymentSucceeded)
	rig.Equal(w, "parked rows", len(other.Shard().Keys(keyspace.Parked)), 0)
}
