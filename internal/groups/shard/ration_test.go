package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestAPeerKeepsToItsRation(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 1, rig.Options{})
	phone := phones[0]
	phone.Far.Out.Inject(&lnwire.Throttle{Share: lnwire.WholeShare, Ration: &lnwire.Ration{RetryAfterMs: 2000, PerSecond: 8}})
	w.Run()
	rig.Equal(w, "refusals of 50 at once", refused(w, phone), 42)
	preimage := ln.Preimage{1}
	try := func() *op.Error {
		call := phone.Call(&op.Pay{Key: "k", Payee: phone.Far.ID, Hash: preimage.Hash(), Amount: 1000, Keysend: &preimage, FinalDelta: 200})
		w.Run()
		return rig.Answer[op.Payment](w, call).Failure
	}
	after := try().RetryAfter
	w.Must(after >= 2*time.Second && after <= 2500*time.Millisecond, "it is told when to retry", after)

	w.Advance(after)
	w.Must(try() != nil, "a retry waits while there is no spare room")
	phone.Pay(phone.Far, 1000).Succeeds()

	w.Advance(10 * time.Second)
	w.Must(try() == nil, "the terms lapse")
	phone.Agree(0)
}

func TestAGreedyPeerCannotTakeTheOthersShare(t *testing.T) {
	for name, features := range map[string]rig.Options{"deaf": {}, "standard": {Features: rig.Standard()}} {
		t.Run(name, func(t *testing.T) {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1})
			modest, payee := phones[0], phones[1]
			other := w.Node("greedy", features)
			w.Connect(hub, other)
			greedy := w.Open(hub, 2*rig.Half, half, other)[0].Far
			rig.Replace(greedy.Far.Out, func(*lnwire.Throttle) []lnwire.Message { return nil })
			lag(w, payee, time.Second/2)

			var flood []*rig.Payment
			for range 10 {
				for range 20 {
					flood = append(flood, greedy.Pay(payee, 1000))
				}
				w.Advance(10 * time.Millisecond)
			}
			read := len(rig.Sent[*lnwire.UpdateFailHTLC](greedy.Far.Out))
			w.Must(read > 0 && read <= 100, "the hub refuses some, and then stops reading it", read)
			for modest.Pay(payee, 1000).Failure() != nil {
				w.Must(len(rig.Sent[*lnwire.UpdateAddHTLC](modest.Out)) == 0, "the hub takes what the modest peer sends")
			}
			paid := len(rig.Sent[*lnwire.UpdateFulfillHTLC](greedy.Far.Out))
			w.Must(paid <= 5, "the greedy peer is held to its rate", paid)

			w.Advance(time.Minute)
			for _, p := range flood {
				if err := p.Failure(); err != nil {
					rig.Equal(w, "refusal", err.Code, op.Busy)
				}
			}
			greedy.Pay(payee, 1000).Succeeds()
			greedy.Agree(0)
		})
	}
}
