package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

var dearer = ln.Policy{BaseFee: 2000, FeePPM: 101, ExpiryDelta: rig.Policy.ExpiryDelta + 20}

// payBy pays with a hint, and returns the payment and the blocks that the hub had in hand.
func payBy(w *rig.World, from, to *rig.End, hint ln.Hop, feeLimit ln.Msat) (*op.Payment, uint16) {
	var preimage ln.Preimage
	copy(preimage[:], w.Key())
	call := from.Call(&op.Pay{
		Key: w.Key(), Payee: to.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, FinalDelta: 200, FeeLimit: feeLimit, Hints: [][]ln.Hop{{hint}},
	})
	w.Advance(5 * time.Second)
	return rig.Answer[op.Payment](w, call), uint16(rig.Last[*lnwire.UpdateAddHTLC](from.Out).Expiry - rig.Last[*lnwire.UpdateAddHTLC](to.Far.Out).Expiry)
}

func TestAFormerPolicyIsHonouredAndThenCorrected(t *testing.T) {
	w, hub, a, b := apart(t)
	old := b.View().Hint
	hub.SetPolicy(dearer)
	for range 2 {
		hub.Crash()
		w.Heal()
		p, delta := payBy(w, a, b, old, 0)
		rig.Equal(w, "the former terms", []any{p.Status, p.Fee, delta}, []any{op.PaymentSucceeded, old.Policy.Fee(some), old.Policy.ExpiryDelta})
	}

	w.Advance(htlc.HintGrace)
	p, delta := payBy(w, a, b, old, 0)
	rig.Equal(w, "the new terms", []any{p.Status, p.Fee, delta}, []any{op.PaymentSucceeded, dearer.Fee(some), dearer.ExpiryDelta + bolt3.ClaimWindow})
	p, _ = payBy(w, a, b, old, old.Policy.Fee(some))
	rig.Equal(w, "what stops a dearer try", p.Failure.Field, "fee_limit_msat")
}

func TestAFormerDeltaNeverWaivesTheClaimWindow(t *testing.T) {
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, Features: lnwire.Offered().Offer(lnwire.ClaimWindow)})
	b.Features = hub.Features
	short := b.View().Hint
	short.Policy.ExpiryDelta = rig.Policy.ExpiryDelta + bolt3.ClaimWindow - 1
	hub.SetPolicy(dearer)
	hub.Crash()
	w.Heal()
	p, delta := payBy(w, a, b, short, 0)
	rig.Equal(w, "the try that passed", []any{p.Status, delta}, []any{op.PaymentSucceeded, dearer.ExpiryDelta + bolt3.ClaimWindow})
}

func TestASoldChannelOutlivesALargerDelta(t *testing.T) {
	m := newMarket(t)
	first := m.invoice(firstAmount)
	m.hub.SetPolicy(dearer)
	m.hub.Crash()
	m.Heal()
	rig.Equal(m.World, "status", m.pay(m.payer.Node, first, 10*time.Second).Status, op.PaymentSucceeded)
	rig.Equal(m.World, "tries", len(rig.Sent[*lnwire.UpdateAddHTLC](m.payer.Out)), 1)
}

func TestOpenBugAHintFromBeforeTheClaimWindowFailsAPayerThatCorrectsNothing(t *testing.T) {
	w, _, a, b := apart(t)
	old := b.View().Hint
	old.Policy.ExpiryDelta -= bolt3.ClaimWindow
	p, _ := payBy(w, a, b, old, 0)
	rig.Equal(w, "status", p.Status, op.PaymentSucceeded)
	tries := len(rig.Sent[*lnwire.UpdateAddHTLC](a.Out))
	w.Must(tries <= 2, "one correction is enough")
	openbugs.Expect(t, "manual-6", tries == 1, "the first try passes, which is the only one that a payer of 0.3.0 makes", tries)
}
