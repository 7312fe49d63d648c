package channel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// lowFees shares the fee, but keeps the commitment at the market's rate, as between nodes that have coins.
var lowFees = lnwire.Offered().Without(lnwire.PrepaidClaims)

// peerKinds are what two ends may see in each other.
var peerKinds = map[string]lnwire.Features{
	"current":  lnwire.Offered(),
	"low fees": lowFees,
	"released": rig.Released(),
	"standard": rig.Standard(),
}

// small returns a channel that alice has opened at the given market rate.
func small(t *testing.T, features lnwire.Features, rate ln.FeeRate, capacity, push ln.Sat) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	return smallWith(t, rig.Options{Features: features}, rate, capacity, push)
}

// smallAndRoomy is small for a channel that an earlier release opened.
func smallAndRoomy(t *testing.T, features lnwire.Features, rate ln.FeeRate, capacity, push ln.Sat) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	return smallWith(t, rig.Options{Features: features, Roomy: true}, rate, capacity, push)
}

func smallWith(t *testing.T, o rig.Options, rate ln.FeeRate, capacity, push ln.Sat) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	w = rig.New(t, 1)
	a, b := w.Node("alice", o), w.Node("bob", o)
	w.Fund([]*rig.Node{a, b}, rig.Coin, rig.Coin, rig.Coin)
	w.Chain.SetFeeRate(rate)
	alice = w.Open(a, capacity, push.Msat(), b)[0]
	return w, alice, alice.Far
}

// relays checks that all of both ends' commitments pay 1 sat/vB.
func relays(w *rig.World, alice *rig.End) {
	w.T.Helper()
	for _, e := range []*rig.End{alice, alice.Far} {
		for _, c := range e.Commitments() {
			fee := c.FundingOutput.Value
			for _, out := range c.Tx.TxOut {
				fee -= out.Value
			}
			size := (3*c.Tx.SerializeSizeStripped() + c.Tx.SerializeSize() + 3) / 4
			w.Must(fee >= int64(size), "the commitment pays 1 sat/vB", fee, size)
		}
	}
}

// cross has alice offer all that she can while bob offers n small payments. Both Lanes stay held.
func cross(w *rig.World, alice *rig.End, n int) (payments []*rig.Payment) {
	bob := alice.Far
	alice.Out.Hold()
	bob.Out.Hold()
	payments = append(payments, alice.Hold(bob, alice.View().Spendable))
	for range n {
		payments = append(payments, bob.Hold(alice, 400_000))
	}
	w.Run()
	return payments
}

// crossRashly is cross for a bob that counts on making up the fee, as release 3576d47a does. It is played by
// one that overrates alice's reserve while it offers.
func crossRashly(w *rig.World, alice *rig.End, n int) []*rig.Payment {
	var bob *channel.Channel
	alice.Far.OnSave = func(c *channel.Channel) { bob = c }
	alice.Wire.Reconnect()
	w.Run()
	bob.Funding.Stake.RemoteReserve += 20_000
	defer func() { bob.Funding.Stake.RemoteReserve -= 20_000 }()
	return cross(w, alice, n)
}

func TestAPeerThatMakesUpTheFeeHasAllItsPaymentsTaken(t *testing.T) {
	t.Parallel()
	for _, n := range []int{40, 122} {
		w, alice, _ := smallAndRoomy(t, rig.Plain(), ln.MinFeeRate, 100_000, 50_000)
		payments := crossRashly(w, alice, n)
		w.Heal()
		paid := finishes(w, alice, payments)
		w.Must(paid > min(n, 110), "they are paid", paid)
		alice.Wire.Civil()
	}
}

// finishes settles the payments, and checks that each is paid or may be tried again. It returns how many were paid.
func finishes(w *rig.World, alice *rig.End, payments []*rig.Payment) (paid int) {
	w.T.Helper()
	relays(w, alice)
	for _, p := range payments {
		p.Settle()
	}
	for _, p := range payments {
		if err := p.Failure(); err == nil {
			paid++
		} else {
			w.Must(err.Code.Retryable(), "a refusal is retryable", err)
		}
	}
	alice.Agree(0)
	return paid
}

func TestCrossingPaymentsOnADrainedChannelComeToRest(t *testing.T) {
	for name, features := range peerKinds {
		for _, n := range []int{40, 122} { // the second is all that bob has
			t.Run(fmt.Sprint(name, n), func(t *testing.T) {
				t.Parallel()
				w, alice, _ := smallAndRoomy(t, features, ln.MinFeeRate, 100_000, 50_000)
				payments := cross(w, alice, n)
				w.Heal()
				v := alice.View()
				rig.Equal(w, "what bob would pay of a close", bolt3.Shortfall(v.Local.Sat(), v.HTLCs), 0)
				paid := finishes(w, alice, payments)
				w.Must(paid > 20, "many are paid", paid)
				alice.Wire.Civil()
			})
		}
	}
}

// A released node takes no care, so the other end must, whichever it is. One is played by an end that
// thinks that the fee is shared.
func TestOneEndAloneKeepsACrossingSafe(t *testing.T) {
	for _, openerIsReleased := range []bool{false, true} {
		w, alice, bob := small(t, lowFees.Without(lnwire.ClaimWindow), ln.MinFeeRate, 100_000, 50_000)
		released := bob
		if openerIsReleased {
			released = alice
		}
		released.Features = peerKinds["released"]
		alice.Wire.Reconnect()
		w.Run()
		payments := cross(w, alice, 110)
		w.Heal()
		paid := finishes(w, alice, payments)
		w.Must(paid > 20, "many are paid", paid)
		alice.Wire.Civil()
	}
}

// stuck returns two ends of which one has signed a commitment that the other refuses, as released nodes could.
func stuck(t *testing.T) (w *rig.World, alice *rig.End, payments []*rig.Payment) {
	w, alice, bob := small(t, lowFees, ln.MinFeeRate, 400_000, 100_000)
	payments = crossRashly(w, alice, 200)
	w.BeforeMessage = func(*rig.Packet) {
		if len(rig.Sent[*lnwire.CommitmentSigned](bob.Out)) == 2 {
			w.BeforeMessage = nil
			alice.Features, bob.Features = peerKinds["released"], peerKinds["released"]
			alice.Wire.Reconnect()
		}
	}
	w.Heal()
	return w, alice, payments
}

// Each side's updates are affordable alone. Together they leave the opener too little for the fee.
func TestNoCommitmentIsRevokedForOneThatCannotRelay(t *testing.T) {
	w, alice, _ := stuck(t)
	relays(w, alice)
	w.Must(!alice.Wire.Up(), "the connection has ended")
}

func TestAStuckChannelGetsOutOnceBothEndsShareTheFee(t *testing.T) {
	// An end with no coin gives back the large payment, which was offered without a prepaid claim.
	for kind, paid := range map[string]int{"low fees": 201, "current": 200} {
		w, alice, payments := stuck(t)
		for _, e := range []*rig.End{alice, alice.Far} {
			e.Features = peerKinds[kind]
			e.Crash()
		}
		w.Heal()
		rig.Equal(w, "paid", finishes(w, alice, payments), paid)
	}
}

func TestACommitmentWithASharedFeeCanBePublished(t *testing.T) {
	for _, byOpener := range []bool{true, false} {
		w, alice, bob := small(t, lowFees, ln.MinFeeRate, 100_000, 50_000)
		crossRashly(w, alice, 110)
		w.Heal()
		closer := bob
		if byOpener {
			closer = alice
		}
		id := closer.Commitments()[0].Tx.TxHash()
		closer.Call(&op.Close{Channel: closer.Alias, Force: true})
		w.Mine(4)
		rig.Equal(w, "what closed it", [2]any{alice.View().ClosingTx, bob.View().ClosingTx}, [2]any{id, id})
	}
}

// The peer sends its revocation again first, so its HTLC seems to come after those that it crossed.
func TestACrossingSurvivesAMishapAnywhere(t *testing.T) {
	everywhere(t, 10, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := small(t, lowFees, 2500, 100_000, 50_000)
		w.Burst = true
		alice.Out.Hold()
		bob.Out.Hold()
		alice.Pay(bob, 400_000)
		w.Run()
		alice.Pay(bob, alice.View().Spendable)
		for range 20 {
			bob.Pay(alice, 400_000)
		}
		w.Run()
		strike(w, alice)
		w.Heal()
		calm(w)
		alice.Agree(0)
		alice.Wire.Civil()
	})
}

// TestHonestEndsNeverRefuseEachOther keeps a small channel drained, from either end, while payments of
// every size, fee changes, differing estimates, splices and reconnections cross.
func TestHonestEndsNeverRefuseEachOther(t *testing.T) {
	seeds := 25
	if testing.Short() {
		seeds = 5
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			crossAtRandom(t, rand.New(rand.NewPCG(seed, 12)), peerKinds[[]string{"current", "low fees", "current", "released", "standard"}[seed%5]])
		})
	}
}

func crossAtRandom(t *testing.T, r *rand.Rand, features lnwire.Features) {
	rates := []ln.FeeRate{ln.MinFeeRate, ln.MinFeeRate, 600, 2500, 20_000}
	capacity := ln.Sat(50_000 << r.IntN(3))
	w, alice, bob := small(t, features, rates[r.IntN(3)], capacity, capacity/ln.Sat(2+r.IntN(3)))
	w.Burst, alice.Wire.Delay = r.IntN(4) > 0, 100*time.Millisecond
	var held []*rig.Payment
	decided := 0
	hold := false // payments that are not held share a Step, and so a signature
	pay := func(from *rig.End, amount ln.Msat) {
		if amount > 0 && hold {
			held = append(held, from.Hold(from.Far, amount))
		} else if amount > 0 {
			from.Pay(from.Far, amount)
		}
	}
	for range 40 {
		e := []*rig.End{alice, bob}[r.IntN(2)]
		hold = r.IntN(2) == 0
		switch r.IntN(13) {
		case 0, 1, 2:
			pay(e, e.View().Spendable)
		case 3, 4:
			pay(alice, alice.View().Spendable)
			fallthrough
		case 5:
			for range r.IntN(100) {
				pay([]*rig.End{e, bob, bob}[r.IntN(3)], ln.Msat(300_000+r.IntN(200_000)))
			}
		case 6, 7:
			for _, p := range held[decided:] {
				[]func(){p.Settle, p.Cancel}[r.IntN(2)]()
			}
			decided = len(held)
		case 8:
			w.Chain.SetFeeRate(rates[r.IntN(len(rates))])
			w.Mine(1)
		case 9:
			amount := []ln.Sat{20_000, -e.View().Spendable.Sat() / 2, -e.View().Spendable.Sat() + 2000}[r.IntN(3)]
			e.Call(&op.RequestSplice{Key: w.Key(), Channel: e.Alias, Amount: amount, Mode: op.SpliceNow})
		case 10:
			alice.Wire.Cut()
		case 11:
			e.Crash()
		case 12:
			e.SetFeeRate(rates[r.IntN(len(rates))] * ln.FeeRate(r.IntN(3)))
		}
		alice.Wire.Connect()
		w.Advance(time.Duration(r.IntN(4)*r.IntN(150)) * time.Millisecond)
		alice.Wire.Civil()
	}
	w.Advance(10 * time.Second)
	relays(w, alice)
	for _, p := range held {
		p.Cancel() // again for some, which were settled before they had arrived
	}
	for _, e := range []*rig.End{alice, bob} {
		e.Call(&op.CancelSplice{Channel: e.Alias})
	}
	alice.Wire.Connect()
	w.Advance(50 * time.Second)
	alice.Wire.Civil()
	alice.Agree(len(alice.View().Candidates))
	rig.Equal(w, "HTLCs", alice.View().HTLCs, 0)
}
