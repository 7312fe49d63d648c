package channel_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// reserved returns a hub that keeps a reserve and a phone that does not, with the market at a rate.
func reserved(t *testing.T, rate ln.FeeRate) (w *rig.World, hub, phone *rig.Node) {
	t.Helper()
	w = rig.New(t, 1)
	hub, phone = w.Node("hub", rig.Options{Hub: true, Shards: 1, AnchorReserve: 400_000}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub, phone}, 3*rig.Coin, rig.Coin, rig.Coin)
	w.Chain.SetFeeRate(rate)
	w.Burst = true
	return w, hub, phone
}

// holdMany begins n held payments, and returns those that the payee has taken. The others must be retryable.
func holdMany(w *rig.World, from *rig.End, n int, amount ln.Sat) (held []*rig.Payment) {
	w.T.Helper()
	var all []*rig.Payment
	for range n {
		all = append(all, from.Hold(from.Far, amount.Msat()))
	}
	w.Run()
	for _, p := range all {
		if p.Answer == nil {
			held = append(held, p)
		} else {
			p.Fails(op.Busy)
		}
	}
	return held
}

func TestPaymentsNotWorthClaimingAreBoundedBothWays(t *testing.T) {
	for _, c := range []struct {
		market ln.FeeRate
		amount ln.Sat
	}{{1250, 1500}, {1250, 2700}, {5000, 6000}, {12_500, 25_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, alice, bob := roomyPair(t)
			w.Burst = true
			// Bob goes by a market in which all of them are worth claiming, so only alice keeps to the limit.
			alice.SetFeeRate(c.market)
			bob.SetFeeRate(ln.MinFeeRate)
			fit := int(100_000 / c.amount)
			for _, from := range []*rig.End{alice, bob} {
				held := holdMany(w, from, fit+20, c.amount)
				rig.Equal(w, "payments from "+from.Name, len(held), fit)
				rig.Equal(w, "the other way meanwhile", len(holdMany(w, from.Far, 1, c.amount)), 0)
				from.Pay(from.Far, 200_000_000).Succeeds()
				for _, p := range held {
					p.Cancel()
				}
				w.Run()
			}
			alice.Agree(0)
			alice.Wire.Civil()
		})
	}
}

func TestASettledPaymentCountsUntilItsRemovalIsSigned(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{Features: lowFees})
	w.Burst = true
	alice.SetFeeRate(ln.MinFeeRate)
	held := holdMany(w, alice, 66, 1500)
	// The next one is signed before she hears of the preimages, and becomes irrevocable before their removal.
	bob.Out.Hold()
	next := alice.Pay(bob, 1_500_000)
	w.Run()
	for _, p := range held {
		p.Settle()
	}
	w.Run()
	bob.Out.Release()
	next.Fails(op.Busy)
	alice.Pay(bob, 1_500_000).Succeeds()
}

func TestOnePaymentFitsHoweverDearTheMarket(t *testing.T) {
	w, alice, _ := small(t, rig.Standard(), market, 400_000, 0)
	w.Chain.SetFeeRate(ln.SatPerVByte(400))
	rig.Equal(w, "payments", len(holdMany(w, alice, 2, 150_000)), 1)
}

func TestAPeerCannotHaveItsOwnEstimateBurnOurBalance(t *testing.T) {
	const capacity = 1_000_000
	for _, honest := range []bool{true, false} {
		w, hub, phone := reserved(t, 500)
		ours := w.Open(hub, capacity, 100_000_000, phone)[0]
		if honest {
			phone.SetFeeRate(ln.SatPerVByte(100))
		} else {
			rig.Edit(ours.Out, func(m *lnwire.Allowance) { m.Outputs = 483 })
			ours.Far.Out.Inject(&lnwire.FeeEstimate{On: ours.On, Estimate: ln.SatPerVByte(100)})
		}
		// The rise crosses the payments.
		ours.Out.Hold()
		if !honest { // it answers the cut of its allowance, and does not keep to it
			ours.Out.HoldAt(lnwire.TypeUpdateFee)
		}
		ours.Far.Pay(ours, 1000)
		w.Advance(2 * time.Second)
		if !honest {
			ours.Far.Out.Inject(&lnwire.FeeEstimate{On: ours.On, Estimate: 500})
		}
		for range 200 {
			ours.Far.Hold(ours, 400_000)
		}
		w.Run()
		ours.Out.Release()
		w.Advance(2 * time.Second)

		rig.Equal(w, "whether it was refused", len(rig.Sent[*lnwire.Warning](ours.Out)) > 0, !honest)
		w.Must(!honest || ours.View().HTLCs > 20 && ours.View().CommitFeeRate > ln.SatPerVByte(100), "an honest one is served", ours.View())
		for _, e := range []*rig.End{ours, ours.Far} {
			fee := int64(capacity)
			for _, out := range e.Commitments()[0].Tx.TxOut {
				fee -= out.Value
			}
			w.Must(fee <= capacity*15/100, "the fee is within 15% of the channel", fee)
		}
	}
}

func TestTheRateDoesNotRisePastTheLimitOnFees(t *testing.T) {
	w, hub, phone := reserved(t, 500)
	ours := w.Open(hub, 1_000_000, 400_000_000, phone)[0]
	rig.Equal(w, "payments", len(holdMany(w, ours.Far, 100, 2000)), 100)
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	w.Mine(1)
	w.Advance(2 * time.Second)
	cost := bolt3.Cost(ours.View().CommitFeeRate, 100)
	w.Must(cost > 140_000 && cost <= 150_000, "the rate has risen as far as the limit", cost)
}

func TestNoPaymentIsTakenWhoseCloseThePeerHasMadeTooDear(t *testing.T) {
	t.Run("by many outputs", func(t *testing.T) {
		w, alice, bob := smallAndRoomy(t, rig.Standard(), ln.MinFeeRate, 1_000_000, 0)
		w.Burst = true
		bob.SetFeeRate(ln.SatPerVByte(40))
		for range 200 {
			alice.Pay(bob, 600_000)
		}
		alice.Pay(bob, 600_000_000).Fails(op.Busy)
		alice.Pay(bob, 600_000_000).Succeeds()
	})
	t.Run("by a cheap splice", func(t *testing.T) {
		w, alice, bob := smallAndRoomy(t, rig.Standard(), ln.MinFeeRate, 500_000, 0)
		spliceNow(w, alice, 100_000)
		bob.SetFeeRate(ln.SatPerVByte(500))
		alice.Pay(bob, 400_000_000).Fails(op.Busy)
		w.Mine(1)
		alice.Pay(bob, 400_000_000).Succeeds()
	})
}

func TestPrepaidFeesAreBounded(t *testing.T) {
	// The hub asks for none. The phone adds them because it is told that the hub has no reserve.
	prepay := func(satPerVByte float64, n int, amount ln.Sat) (taken int, each ln.Sat) {
		w, hub, phone := reserved(t, market)
		theirs := w.Open(phone, 1_000_000, 0, hub)[0]
		phone.SetFeeRate(ln.SatPerVByte(satPerVByte / 3))
		theirs.Far.Out.Inject(&lnwire.FeeEstimate{On: theirs.On, Estimate: ln.SatPerVByte(satPerVByte / 3)})
		w.Run()
		return len(holdMany(w, theirs, n, amount)), ln.Sat(rig.Last[*lnwire.UpdateAddHTLC](theirs.Out).Fees.Success)
	}
	if taken, each := prepay(50, 20, 45_000); taken == 0 || ln.Sat(taken)*each > 150_000 || 20*each <= 150_000 {
		t.Errorf("%d of 20 payments were taken, with a prepaid fee of %d sat each", taken, each)
	}
	if taken, each := prepay(400, 1, 400_000); taken != 0 || each < 50_000 {
		t.Errorf("%d payment was taken, with a prepaid fee of %d sat", taken, each)
	}
}

// A cheat keeps a commitment with a very large fee, goes back to the market's rate and spends all that it can.
func TestARevokedCommitmentBurnsLittleMoreThanTheCheatStillOwns(t *testing.T) {
	const capacity = 20_000_000
	for _, name := range []string{"honest", "cheat", "cheat after a splice-in"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub, phone := reserved(t, 500)
			if name != "honest" {
				hub.Features = lnwire.Offered().Without(lnwire.SharedFee) // so the phone keeps no bond by itself
			}
			first := ln.Sat(capacity)
			if strings.Contains(name, "splice") {
				first = 50_000 // which fixes the reserve
			}
			theirs := w.Open(phone, first, 0, hub)[0]
			if first < capacity {
				spliceNow(w, theirs, capacity-first)
				w.Mine(3)
			}
			phone.SetFeeRate(ln.SatPerVByte(250))
			w.Mine(1)
			w.Advance(2 * time.Second)
			held := holdMany(w, theirs, 50, 400)
			dear := theirs.Commitments()[0].Tx
			for _, p := range held {
				p.Cancel()
			}
			phone.SetFeeRate(0)
			w.Mine(1)
			w.Advance(2 * time.Second)

			if name == "honest" {
				theirs.Pay(theirs.Far, theirs.View().Spendable).Succeeds()
			} else {
				for amount := theirs.View().Spendable; amount > 1_000_000; amount /= 2 {
					theirs.Pay(theirs.Far, amount)
					w.Run()
				}
			}
			theirs.Wire.Civil()
			left := ln.Sat(0)
			for _, out := range dear.TxOut {
				if out.Value > 1500 {
					left += ln.Sat(out.Value)
				}
			}
			owed := theirs.Far.View().Local.Sat()
			w.Must(left < capacity-1_000_000, "the commitment was dear", left)
			w.Must(owed <= left+100_000 && owed > left, "the penalty would fall short by 100,000 sat at most", owed, left)
		})
	}
}

func TestABondOutlastsARestartAndEndsWithItsFunding(t *testing.T) {
	w, hub, phone := reserved(t, 500)
	theirs := w.Open(phone, 20_000_000, 0, hub)[0]
	whole := theirs.View().Spendable
	dearFor := func(payments int) {
		phone.SetFeeRate(ln.SatPerVByte(250))
		w.Mine(1)
		w.Advance(2 * time.Second)
		for _, p := range holdMany(w, theirs, payments, 400) {
			p.Cancel()
		}
		phone.SetFeeRate(0)
		w.Mine(1)
		w.Advance(2 * time.Second)
		hub.Crash()
		phone.Crash()
		w.Heal()
		rig.Equal(w, "what the hub can receive", theirs.Far.View().Receivable, theirs.View().Spendable)
	}
	dearFor(50)
	w.Must(theirs.View().Spendable < whole-1_000_000_000, "the phone keeps a bond", theirs.View())
	spliceNow(w, theirs, 100_000)
	w.Mine(3)
	w.Must(theirs.View().Spendable > whole, "a splice frees it", theirs.View())

	// One that arises while a splice is open holds for its candidate too.
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.Advance(rest)
	id := spliceNow(w, theirs, 100_000)
	w.Chain.SetFeeRate(500)
	dearFor(30)
	confirm(w, id)
	w.Must(len(theirs.View().Candidates) == 0 && theirs.View().Spendable < whole-300_000_000, "the bond goes with the candidate", theirs.View())
}
