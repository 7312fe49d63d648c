package channel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// feeOf is what an end's commitment pays, and how many outputs it has.
func feeOf(e *rig.End) (fee ln.Sat, outputs int) {
	tx := e.Commitments()[0].Tx
	fee = e.View().Capacity
	for _, out := range tx.TxOut {
		fee -= ln.Sat(out.Value)
	}
	return fee, len(tx.TxOut)
}

// lackOf is about what an end's commitment lacks of a rate, for its outputs.
func lackOf(e *rig.End, satPerVByte ln.Sat) ln.Sat {
	fee, outputs := feeOf(e)
	return 43*ln.Sat(outputs)*satPerVByte - fee
}

// cheapPair returns a world at 1 sat/vB, and the end of a hub's peer that stays at that rate and ignores its allowance.
func cheapPair(t *testing.T, features lnwire.Features, cheatOpens bool) (*rig.World, *rig.End) {
	t.Helper()
	w, roomy := rig.New(t, 1), !features.Has(lnwire.Allowances)
	hub := w.Node("hub", rig.Options{Hub: true, Shards: 1, AnchorReserve: 2_000_000, Roomy: roomy})
	cheat := w.Node("cheat", rig.Options{Features: features, AnchorReserve: 400_000, Roomy: roomy})
	w.Fund([]*rig.Node{hub, cheat}, 5*rig.Coin, rig.Coin, rig.Coin)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	cheat.SetFeeRate(ln.MinFeeRate)
	w.Burst = true
	rig.Edit(w.Connect(hub, cheat).From(hub), func(m *lnwire.Allowance) { m.Outputs = 483 })
	if cheatOpens {
		return w, w.Open(cheat, 16_000_000, 8_000_000_000, hub)[0]
	}
	return w, w.Open(hub, 16_000_000, 8_000_000_000, cheat)[0].Far
}

func TestAPayerCannotBloatTheCommitmentAndTakeItsPaymentBack(t *testing.T) {
	for name, features := range map[string]lnwire.Features{"current": lnwire.Offered(), "released": lnwire.Offered().Without(lnwire.Allowances), "standard": rig.Standard()} {
		for _, cheatOpens := range []bool{true, false} {
			t.Run(fmt.Sprint(name, cheatOpens), func(t *testing.T) {
				t.Parallel()
				w, cheat := cheapPair(t, features, cheatOpens)
				hub := cheat.Far
				moveMarket(w, 50)
				paid := holdMany(w, cheat, 1, 800_000)[0]
				left := rig.Last[*lnwire.UpdateAddHTLC](cheat.Out).Expiry - uint32(w.Chain.Tip().Height)
				hub.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
				for range 480 {
					cheat.Hold(hub, 600_000)
				}
				w.Run()
				cheat.Stop()
				cheat.Wire.Cut()
				w.Must(lackOf(hub, 50) <= 200_000, "the hub's commitment lacks 200,000 sat at most", lackOf(hub, 50))
				paid.Settle()
				for range left - 1 {
					w.Advance(time.Minute)
					w.Mine(1)
				}
				record, _ := w.Chain.Lookup(hub.View().ClosingTx)
				w.Must(record.Height != 0, "the close is mined before the payment expires", hub.View())
			})
		}
	}
}

// The cheat adds its outputs when it has seen the hub's payment, and passes them off as sent before a cut.
func TestNoLargePaymentIsSignedOverOutputsThatCrossACut(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	hub := cheat.Far
	hub.Out.Hold()
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	payment := hub.Hold(cheat, 800_000_000)
	w.Run()
	for range 480 {
		cheat.Hold(hub, 600_000)
	}
	w.Run()
	hub.Out.Release()
	hub.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	w.Advance(2 * time.Second)
	w.Must(lackOf(hub, 50) > 800_000, "the outputs are in", lackOf(hub, 50))
	w.Must(payment.Answer != nil && payment.Failure().Code.Retryable(), "the payment has been taken back", payment.Answer)
	rig.Equal(w, "refusals", len(rig.Sent[*lnwire.Warning](hub.Out)), 0)
}

func TestAPeerCannotMakeItsOutputsCheapByClaimingAReserve(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, ln.SatPerVByte(40))
	theirs := w.Open(hub, 24_000_000, 12_000_000_000, phone)[0].Far
	phone.SetFeeRate(ln.MinFeeRate)
	w.Advance(2 * time.Second)
	rig.Equal(w, "payments", len(holdMany(w, theirs, 300, 30_000)), 300)
	theirs.Out.Inject(&lnwire.FeeEstimate{On: theirs.On})
	moveMarket(w, 40)
	w.Must(lackOf(theirs.Far, 40) <= 200_000, "the rate has stayed up", theirs.View())
}

// The market rises for real, and the peer's payments cross the opener's answer to that.
func TestAPeersOutputsKeepToTheLimitOnFeesInASpike(t *testing.T) {
	for name, features := range map[string]lnwire.Features{"current": lnwire.Offered(), "released": lnwire.Offered().Without(lnwire.Allowances)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub, phone := reserved(t, ln.MinFeeRate)
			phone.Features, hub.Roomy = features, true
			ours := w.Open(hub, 1_000_000, 200_000_000, phone)[0]
			phone.SetFeeRate(ln.MinFeeRate)
			ours.Out.Hold()
			moveMarket(w, 50)
			for range 150 {
				ours.Far.Hold(ours, 600_000)
			}
			w.Run()
			ours.Out.Release()
			ours.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
			w.Advance(time.Second)
			for _, e := range []*rig.End{ours, ours.Far} {
				fee, _ := feeOf(e)
				w.Must(fee <= 150_000, "the commitment pays at most 15% of the channel", e.Name, fee)
			}
			if name == "current" {
				ours.Wire.Civil()
			}
		})
	}
}

// The hub owns 900,000 sat in a calm market. The phone splices in money that it gets back.
func TestASpliceInDoesNotRaiseWhatAPeerCanBurn(t *testing.T) {
	for name, keepsToIt := range map[string]bool{"it keeps to its allowance": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub, phone := reserved(t, 500)
			ours := w.Open(hub, 1_000_000, 100_000_000, phone)[0]
			if !keepsToIt {
				rig.Edit(ours.Out, func(m *lnwire.Allowance) { m.Outputs = 483 })
			}
			w.Fund([]*rig.Node{phone}, 6_200_000)
			ours.Far.Request(6_000_000, op.SpliceNow)
			w.Advance(2 * time.Second)
			w.Mine(3)
			w.Must(ours.View().Capacity == 7_000_000, "the splice has locked", ours.View())
			phone.SetFeeRate(ln.SatPerVByte(100))
			ours.Far.Pay(ours, 1000)
			w.Advance(2 * time.Second)
			for range 200 {
				ours.Far.Hold(ours, 400_000)
			}
			w.Advance(2 * time.Second)
			fee, _ := feeOf(ours.Far)
			w.Must(fee <= 150_000, "its own estimate burns no more than it could before", fee)
		})
	}
}

func TestAPhoneThatWakesInASpikeIsPaidAtOnce(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, 500)
	ours := w.Open(hub, 1_000_000, 100_000_000, phone)[0]
	ours.Wire.Cut()
	moveMarket(w, 60)
	ours.Wire.Delay = 100 * time.Millisecond
	ours.Wire.Connect()
	w.Advance(100 * time.Millisecond)
	payment := ours.Pay(ours.Far, 400_000_000)
	w.Advance(2 * time.Second)
	payment.Succeeds()
}

// Large payments and bursts of small ones cross changes of both estimates, lost messages and crashes.
func TestHonestEndsKeepToTheirAllowances(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			w := rig.New(t, 1)
			a := w.Node("a", rig.Options{AnchorReserve: ln.Sat(seed%2) * 400_000})
			b := w.Node("b", rig.Options{AnchorReserve: ln.Sat(seed/2%2) * 400_000})
			w.Fund([]*rig.Node{a, b}, 4*rig.Coin, rig.Coin)
			w.Burst = true
			capacity := []ln.Sat{1_500_000, 4_000_000, 16_000_000}[seed%3]
			first := w.Open(a, capacity, capacity.Msat()/2, b)[0]
			ends, rates := []*rig.End{first, first.Far}, []float64{1, 1, 12, 60, 95}
			var held []*rig.Payment
			for range 40 {
				switch e := ends[random.IntN(2)]; random.IntN(10) {
				case 0, 1:
					e.SetFeeRate(ln.SatPerVByte(rates[random.IntN(len(rates))]))
				case 2, 3:
					for range []int{10, 60, 120}[random.IntN(3)] {
						held = append(held, e.Hold(e.Far, 600_000))
					}
				case 4:
					held = append(held, e.Hold(e.Far, 250_000_000))
				case 5:
					e.Out.Release()
					e.Out.HoldAt([]lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeAllowance, lnwire.TypeAllowanceAck}[random.IntN(3)])
				case 6:
					e.Wire.Civil()
					e.Wire.Reconnect()
				case 7:
					for _, p := range held {
						p.Cancel()
					}
					held = nil
					e.Out.Release()
				case 8:
					e.Out.Release()
				case 9:
					e.Crash()
					e.Wire.Connect()
				}
				w.Advance(time.Duration(random.IntN(3)) * time.Second)
			}
			w.Heal()
			w.Advance(time.Minute)
			first.Wire.Civil()
			w.Must(first.View().Status == op.ChannelOpen && first.View().Settled, "the channel is at rest", first.View())
		})
	}
}

// Its prepaid claim was ample when it was taken.
func TestAHeldPaymentShutsNoSmallOneOutAfterARiseInFees(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, ln.SatPerVByte(5))
	ours := w.Open(hub, 20_000_000, half, phone)[0]
	w.Advance(2 * time.Second)
	rig.Equal(w, "large payments", len(holdMany(w, ours, 1, 250_000)), 1)
	rig.Equal(w, "middling ones", len(holdMany(w, ours, 10, 15_000)), 10)
	moveMarket(w, 30)
	ours.Pay(ours.Far, 1000).Succeeds()
	ours.Far.Pay(ours, 1000).Succeeds()
	rig.Equal(w, "small payments", len(holdMany(w, ours, 12, 10_000)), 10)
}

// The cheat bloats a commitment while the market is calm, revokes it, and parks it when it has paid in a spike.
func TestARevokedCommitmentThatIsBloatedCannotHoldUpAClose(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	hub := cheat.Far
	hub.Pay(cheat, hub.View().Spendable).Succeeds()
	// Little is the cheat's in it, so that the penalty cannot be the child.
	holding := append(holdMany(w, cheat, 1, cheat.View().Spendable.Sat()-400_000), holdMany(w, cheat, 400, 600)...)
	bloated := cheat.Commitments()[0].Tx
	w.Must(len(bloated.TxOut) > 400, "it is bloated", len(bloated.TxOut))
	for _, p := range holding {
		p.Cancel()
	}
	moveMarket(w, 50)
	rig.Equal(w, "payments that would leave it nothing to forfeit", len(holdMany(w, cheat, 1, cheat.View().Spendable.Sat()-100_000)), 0)
	paid := holdMany(w, cheat, 1, 300_000)[0]
	left := blocksLeft(w, cheat)
	cheat.Stop()
	cheat.Wire.Cut()
	w.Must(w.Chain.Submit(bloated) == nil, "it is parked")
	paid.Settle()
	pass(w, left-1)
	record, _ := w.Chain.Lookup(bloated.TxHash())
	w.Must(record.Height != 0, "it is mined before the payment expires", hub.View())
}

// The payer takes the market to be lower, and would by itself send far more than the payee can take.
func TestABurstIsNotFailedWhole(t *testing.T) {
	t.Parallel()
	w, alice, bob := small(t, lowFees, ln.MinFeeRate, 600_000, 0)
	w.Burst = true
	bob.SetFeeRate(ln.SatPerVByte(50))
	alice.Pay(bob, 1000).Succeeds()
	w.Must(len(holdMany(w, alice, 100, 600)) > 20, "those that fit are taken", alice.View())
}
