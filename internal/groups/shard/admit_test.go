package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/lab/rig"
)

// overloadedHub has room for two payments in flight.
type overloadedHub struct {
	*rig.World
	hub                   *rig.Node
	phone, payee, blocker *rig.End
}

func newOverloadedHub(t *testing.T) overloadedHub {
	w, hub, phones := rig.Star(t, 1, 3, rig.Options{Shards: 1, InFlight: 2})
	return overloadedHub{w, hub, phones[0], phones[1], phones[2]}
}

func (h overloadedHub) join(name string, o rig.Options) *rig.End {
	n := h.Node(name, o)
	h.Connect(h.hub, n)
	return h.Open(h.hub, 2*rig.Half, half, n)[0].Far
}

// fill takes all the room, with payments that the payee holds.
func (h overloadedHub) fill() (free func()) {
	h.Advance(2 * time.Second)
	var held []*rig.Payment
	for range 2 {
		held = append(held, h.blocker.Hold(h.payee, 1000))
		h.Advance(100 * time.Millisecond)
	}
	return func() {
		held[0].Settle()
		held = held[1:]
		h.Run()
	}
}

func sentHTLCs(e *rig.End) int {
	return len(rig.Sent[*lnwire.UpdateAddHTLC](e.Out)) + len(rig.Sent[*lnwire.UpdateAddShort](e.Out))
}

// network is an admission.Door.
type network struct{ full bool }

func (n *network) Congested() bool          { return n.full }
func (*network) KeptOut(time.Duration) bool { return false }

func TestAHubThatNeedsPayersToAskTellsEachPhoneOnce(t *testing.T) {
	door := new(network)
	controller := &admission.Controller{Door: door}
	w, _, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1, Admission: controller})
	busy, quiet := phones[0], phones[1]
	lag := func(by time.Duration) {
		for range 6 * time.Second / by {
			busy.Out.Slip(&lnwire.Overload{})
			busy.Far.Shard().Step()
			w.Sim.Skip(by)
		}
		w.Advance(300 * time.Millisecond)
	}
	lag(20 * time.Millisecond)
	rig.Equal(w, "notices from a hub that keeps up", len(rig.Sent[*lnwire.Overload](quiet.Far.Out)), 0)

	lag(time.Second / 2)
	limit, _ := controller.Figures()
	w.Must(limit > 0, "a hub that is behind sets a limit")
	rig.Equal(w, "notices from a hub whose line is short", len(rig.Sent[*lnwire.Overload](quiet.Far.Out)), 0)

	door.full = true
	lag(time.Second / 2)
	quiet.Pay(busy, 1000).Succeeds()
	door.full = false
	w.Advance(5 * time.Second)
	quiet.Pay(busy, 1000).Succeeds()
	rig.Equal(w, "notices", rig.Sent[*lnwire.Overload](quiet.Far.Out), []*lnwire.Overload{{Active: true}, {}})
	rig.Equal(w, "requests", len(rig.Sent[*lnwire.AdmissionRequest](quiet.Out)), 1)
	quiet.Agree(0)
}

func TestARefusedPaymentCostsNoCommitmentAndComesBackOlder(t *testing.T) {
	h := newOverloadedHub(t)
	free := h.fill()
	preimage := ln.Preimage{1}
	try := func(wait time.Duration) *op.Error {
		call := h.phone.Call(&op.Pay{Key: "k", Payee: h.hub.ID, Hash: preimage.Hash(), Amount: 1000, Keysend: &preimage, FinalDelta: 200})
		h.Advance(wait)
		return rig.Answer[op.Payment](h.World, call).Failure
	}
	refusal := try(250 * time.Millisecond)
	h.Must(refusal.Code == op.Busy && refusal.RetryAfter > 0, "it is told when to retry", refusal)
	rig.Equal(h.World, "an early retry", try(0).Code, op.Busy)
	rig.Equal(h.World, "requests", len(rig.Sent[*lnwire.AdmissionRequest](h.phone.Out)), 1)
	rig.Equal(h.World, "HTLCs", sentHTLCs(h.phone), 0)

	free()
	h.Advance(250 * time.Millisecond)
	h.Must(try(0) == nil, "the retry succeeds")
	rig.Equal(h.World, "its age", rig.Last[*lnwire.AdmissionRequest](h.phone.Out).AgeMs, 500)
}

func TestRoomComesBackFromHeldPaymentsAndUnusedGrants(t *testing.T) {
	h := newOverloadedHub(t)
	h.fill()
	h.Advance(2 * time.Second)
	for id := range uint64(100) {
		h.blocker.Out.Inject(&lnwire.AdmissionRequest{Request: id})
	}
	h.Advance(2500 * time.Millisecond)
	h.phone.Pay(h.payee, 1000).Succeeds()
	h.Advance(time.Second)
	h.blocker.Pay(h.payee, 1000).Succeeds()
}

func TestAPaymentThatAsksEndsWhateverBecomesOfTheAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		fault    func(overloadedHub)
		succeeds bool
	}{
		"none comes":       {func(overloadedHub) {}, false},
		"the link is cut":  {func(h overloadedHub) { h.phone.Wire.Cut() }, false},
		"a new link":       {func(h overloadedHub) { h.phone.Wire.Reconnect() }, true},
		"the phone resets": {func(h overloadedHub) { h.phone.Shard().Crash(); h.Heal() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newOverloadedHub(t)
			rig.Replace(h.phone.Far.Out, func(*lnwire.AdmissionReply) []lnwire.Message { return nil })
			p := h.phone.Pay(h.payee, 1000)
			h.Run()
			h.phone.Far.Out.Release()
			c.fault(h)
			h.Advance(2 * time.Second)
			call := h.phone.Shard().Call(&op.GetPayment{Hash: p.Preimage.Hash()})
			h.Run()
			got := rig.Answer[op.Payment](h.World, call)
			rig.Equal(h.World, "it succeeds", got.Status == op.PaymentSucceeded, c.succeeds)
			h.Must(c.succeeds || got.Failure.Code.Retryable(), "it may be retried", got)
		})
	}
}

func TestAnHTLCThatDidNotAskWaitsForRoom(t *testing.T) {
	standard := rig.Options{Features: rig.Standard()}
	h := newOverloadedHub(t)
	first, second := h.join("first", standard), h.join("second", standard)
	free := h.fill()
	older := first.Hold(h.payee, 1000)
	h.Advance(300 * time.Millisecond)
	newer := second.Pay(h.payee, 1000)
	h.Advance(100 * time.Millisecond)
	rig.Equal(h.World, "forwards while it is full", sentHTLCs(h.payee.Far), 2)

	free()
	h.Advance(100 * time.Millisecond)
	h.Must(sentHTLCs(h.payee.Far) == 3 && newer.Answer == nil, "the older goes first")
	older.Settle()
	older.Succeeds()
	newer.Succeeds()
	h.Advance(time.Second)
	second.Pay(h.payee, 1000).Succeeds()
	second.Agree(0)
}

func TestOlderWorkDoesNotWaitBehindAnUnreadHTLC(t *testing.T) {
	setUp := func(t *testing.T) (overloadedHub, *rig.End) {
		h := newOverloadedHub(t)
		peer := h.join("standard", rig.Options{Features: rig.Standard()})
		h.fill()
		peer.Pay(h.payee, 1000)
		h.Run()
		rig.Equal(h.World, "revocations", len(rig.Sent[*lnwire.RevokeAndAck](peer.Far.Out)), 0)
		return h, peer
	}
	t.Run("a payment to its sender", func(t *testing.T) {
		_, peer := setUp(t)
		peer.Far.Pay(peer, 1000).Succeeds()
	})
	t.Run("a splice", func(t *testing.T) {
		h, peer := setUp(t)
		peer.Far.Request(-100_000, op.SpliceAuto)
		h.Run()
		peer.Agree(1)
	})
}

func TestAGreedyPeerCannotTakeTheOthersShare(t *testing.T) {
	for name, o := range map[string]rig.Options{"asking": {}, "deaf": {}, "standard": {Features: rig.Standard()}} {
		t.Run(name, func(t *testing.T) {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1, InFlight: 16})
			modest, payee := phones[0], phones[1]
			greedy := overloadedHub{World: w, hub: hub}.join("greedy", o)
			if name == "deaf" {
				rig.Replace(greedy.Far.Out, func(*lnwire.Overload) []lnwire.Message { return nil })
			}
			w.Advance(2 * time.Second)

			var flood []*rig.Payment
			for range 10 {
				for range 20 {
					flood = append(flood, greedy.Hold(payee, 1000))
				}
				w.Advance(20 * time.Millisecond)
			}
			failed := len(rig.Sent[*lnwire.UpdateFailHTLC](greedy.Far.Out))
			w.Must(failed <= 100, "the hub stops reading a flood", failed)
			rig.Equal(w, "forwards for the greedy peer", sentHTLCs(payee.Far), 2)
			modest.Pay(payee, 1000).Succeeds()

			for _, p := range flood {
				w.Advance(100 * time.Millisecond)
				p.Cancel()
			}
			w.Advance(time.Minute)
			greedy.Pay(payee, 1000).Succeeds()
			greedy.Agree(0)
		})
	}
}

func TestAnAdmittedPaymentDoesNotQueueAgainBehindItsPayersNext(t *testing.T) {
	h := newOverloadedHub(t)
	standard := rig.Options{Features: rig.Standard()}
	payer, other := h.join("payer", standard), h.join("other", standard)
	free := h.fill()
	admitted := payer.Pay(h.payee, 1000)
	h.Advance(50 * time.Millisecond)
	other.Pay(h.payee, 1000)
	next := payer.Pay(h.payee, 1000) // It leaves ahead of the revocation that the first needs.
	h.Advance(300 * time.Millisecond)
	free()
	h.Advance(100 * time.Millisecond)
	w := h.World
	w.Must(admitted.Answer != nil, "the first has ended")
	admitted.Succeeds()
	next.Fails(op.Busy)
}

func TestAPayerBacksOffFromAHubThatDoesNotAnswer(t *testing.T) {
	h := newOverloadedHub(t)
	rig.Replace(h.phone.Far.Out, func(*lnwire.AdmissionReply) []lnwire.Message { return nil })
	preimage := ln.Preimage{1}
	for _, seconds := range []float64{1, 3, 7, 15, 20} {
		call := h.phone.Call(&op.Pay{Key: "k", Payee: h.hub.ID, Hash: preimage.Hash(), Amount: 1000, Keysend: &preimage, FinalDelta: 200})
		h.Advance(time.Second)
		wait := rig.Answer[op.Payment](h.World, call).Failure.RetryAfter
		rig.Equal(h.World, "the advised wait", wait.Seconds(), seconds)
		h.Advance(wait)
	}
}

func TestAnOldPaymentIsNotSentAwayForLongerThanTheOverloadHasLasted(t *testing.T) {
	h := newOverloadedHub(t)
	preimage := ln.Preimage{1}
	try := func() time.Duration {
		rig.Replace(h.phone.Far.Out, func(*lnwire.AdmissionReply) []lnwire.Message { return nil })
		call := h.phone.Call(&op.Pay{Key: "k", Payee: h.hub.ID, Hash: preimage.Hash(), Amount: 1000, Keysend: &preimage, FinalDelta: 200})
		h.Advance(time.Second)
		return rig.Answer[op.Payment](h.World, call).Failure.RetryAfter
	}
	try()
	h.Advance(12 * time.Second)
	h.phone.Wire.Reconnect()
	h.Run()
	wait := try()
	h.Must(wait < 2*time.Second, "the advised wait", wait)
}

func TestAPayerThatIsSentAwayForLongHoldsOffItsNewPayments(t *testing.T) {
	h := newOverloadedHub(t)
	rig.Replace(h.phone.Far.Out, func(m *lnwire.AdmissionReply) []lnwire.Message {
		return []lnwire.Message{&lnwire.AdmissionReply{Request: m.Request, RetryAfterMs: 20_000}}
	})
	for range 3 {
		p := h.phone.Pay(h.payee, 1000)
		h.Advance(time.Second)
		p.Fails(op.Busy)
	}
	rig.Equal(h.World, "requests", len(rig.Sent[*lnwire.AdmissionRequest](h.phone.Out)), 1)
	h.phone.Far.Out.Release()
	h.Advance(2 * time.Second)
	h.phone.Pay(h.payee, 1000).Succeeds()
}
