package channel_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

// shop returns a merchant's end and those of its customers, at 30 sat/vB, where most purchases are too small to claim.
func shop(t *testing.T, roundTrip time.Duration) (w *rig.World, merchant *rig.End, customers []*rig.End) {
	t.Helper()
	w = rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true})
	var nodes []*rig.Node
	for _, name := range []string{"merchant", "a", "b", "c", "d", "e", "f"} {
		nodes = append(nodes, w.Node(name, rig.Options{}))
	}
	w.Fund([]*rig.Node{hub}, 800_000_000)
	w.Chain.SetFeeRate(ln.SatPerVByte(30))
	w.Burst = true
	for _, e := range w.Open(hub, 100_000_000, 50_000_000_000, nodes...) {
		customers = append(customers, e.Far)
	}
	w.Advance(2 * time.Second)
	customers[0].Wire.Delay = roundTrip / 2
	return w, customers[0], customers[1:]
}

// smallIn sums the HTLC outputs of an end's commitment that are not worth claiming.
func smallIn(e *rig.End) (sum ln.Sat) {
	for _, out := range e.Commitments()[0].Tx.TxOut {
		if amount := ln.Sat(out.Value); amount > 330 && !risk.WorthClaiming(amount.Msat(), ln.SatPerVByte(30)) {
			sum += amount
		}
	}
	return sum
}

// refusedOf makes 50 purchases a second, with a median of 8,000 sat, and counts those that are busy.
func refusedOf(t *testing.T, purchases int, roundTrip time.Duration) (busy int) {
	t.Helper()
	w, merchant, customers := shop(t, roundTrip)
	random := rand.New(rand.NewPCG(1, 2))
	var payments []*rig.Payment
	for i := range purchases {
		amount := ln.Sat(min(8000*math.Exp(1.78*random.NormFloat64()), 2_000_000))
		payments = append(payments, customers[i%len(customers)].Pay(merchant, amount.Msat()))
		w.Advance(20 * time.Millisecond)
		if i%10 == 0 {
			w.Must(max(smallIn(merchant), smallIn(merchant.Far)) <= risk.Default.MaxSmall, "each commitment keeps to the limit")
		}
	}
	w.Advance(5 * time.Second)
	for _, p := range payments {
		if p.Failure() != nil {
			p.Fails(op.Busy)
			busy++
		}
	}
	rig.Equal(w, "payments that the merchant had to fail", len(rig.Sent[*lnwire.UpdateFailHTLC](merchant.Out)), 0)
	return busy
}

func TestAStreamOfSmallPurchasesFitsTheLimitInASpike(t *testing.T) {
	t.Parallel()
	if busy := refusedOf(t, 600, 160*time.Millisecond); busy > 0 {
		t.Errorf("%d purchases were refused", busy)
	}
	if busy := refusedOf(t, 200, 800*time.Millisecond); busy == 0 {
		t.Error("the limit was never reached")
	}
}

func TestAForwardWaitsOnlyBrieflyForRoom(t *testing.T) {
	for _, keepsTalking := range []bool{true, false} {
		w, merchant, customers := shop(t, 0)
		merchant.Pay(merchant.Far, 1000).Succeeds()
		merchant.Out.Hold()
		for _, c := range customers {
			c.Pay(merchant, 16_000_000)
		}
		w.Advance(time.Second)
		late := customers[0].Pay(merchant, 16_000_000)
		w.Run()
		w.Must(late.Answer == nil, "it waits")
		for range 15 {
			if keepsTalking {
				merchant.Out.Slip(&lnwire.Hurry{On: merchant.On})
			}
			w.Advance(100 * time.Millisecond)
		}
		late.Fails(op.Busy)
	}
}
