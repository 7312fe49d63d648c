package onchain_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// coinless is a town whose phones have never had a coin, with the market at a rate.
func coinless(t *testing.T, rate ln.FeeRate) *town {
	return coinlessOf(t, rate, rig.Options{}, rig.Options{})
}

func coinlessOf(t *testing.T, rate ln.FeeRate, hub, phone rig.Options) *town {
	w := &town{World: rig.New(t, 1), t: t, opening: map[*rig.Node]ln.Sat{}}
	hub.Hub, hub.Shards, hub.AnchorReserve = true, 2, anchorReserve
	w.hub = w.Node("hub", withFormat(t, hub))
	phones := []*rig.Node{w.Node("payer", phone), w.Node("payee", phone)}
	w.Fund([]*rig.Node{w.hub}, 3*rig.Capacity, rig.Coin, rig.Coin, rig.Coin, rig.Coin)
	w.Chain.SetFeeRate(rate)
	ends := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), phones...)
	w.payer, w.payee, w.start = ends[0].Far, ends[1].Far, w.height()
	for _, n := range w.nodes() {
		w.opening[n] = w.worth(n)
	}
	return w
}

func (w *town) holdFour() (all []*rig.Payment, expiry int32) {
	for range 4 {
		var p *rig.Payment
		p, expiry = w.hold(stake)
		all = append(all, p)
	}
	return all, expiry
}

// outlast has the payee claim payments from a hub that is deaf to it until they have expired. On chain
// that is the same as one that takes the preimages and goes silent. The payee must keep them all.
func (w *town) outlast(all []*rig.Payment, expiry int32) {
	w.t.Helper()
	w.payee.Wire.Cut()
	for _, p := range all {
		p.Settle()
	}
	w.Run()
	w.hub.Stop()
	w.Mine(int(expiry - w.height()))
	for _, p := range all {
		require.Equal(w.t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	}
	for i, out := range w.closedBy(w.payee).TxOut {
		if ln.Sat(out.Value) == stake {
			spent := w.Chain.Output(wire.OutPoint{Hash: w.payee.View().ClosingTx, Index: uint32(i)})
			require.False(w.t, spent.Unspent, "the hub can take an HTLC back")
		}
	}
	w.hub.Restart()
	w.Heal()
	w.mineUntil(2*delay, func() bool { return w.payee.View().Status == op.ChannelClosed })
	gain := w.worth(w.payee.Node) - w.opening[w.payee.Node]
	require.Greater(w.t, gain, ln.Sat(len(all))*stake-2*feeSlack)
	w.exported(w.payee)
}

func TestAPhoneWithNoCoinKeepsWhatItWasPaid(t *testing.T) {
	t.Parallel()
	for _, market := range [][2]float64{{1, 1}, {2, 2}, {5, 5}, {1, 5}, {8, 15}} {
		t.Run(fmt.Sprintf("paid at %v sat per vB, claimed at %v", market[0], market[1]), func(t *testing.T) {
			t.Parallel()
			w := coinless(t, max(ln.MinFeeRate, ln.SatPerVByte(market[0])))
			all, expiry := w.holdFour()
			w.payee.Wire.Cut()
			w.Chain.SetFeeRate(max(ln.MinFeeRate, ln.SatPerVByte(market[1])))
			w.outlast(all, expiry)
		})
	}
}

func TestPrepaidClaimsSurviveSplicesAndRestarts(t *testing.T) {
	t.Parallel()
	for name, mode := range modes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := coinless(t, 1250)
			w.payee.Far.Out.Hold()
			first := w.payer.Hold(w.payee, stake.Msat())
			w.Run()
			w.hub.Crash()
			w.payee.Far.Out.Release()
			w.Heal()
			require.Equal(t, 1, w.payee.View().HTLCs, "it was sent again")
			second, expiry := w.hold(stake)

			// Neither splice gives the phone a coin. It then holds only its first signatures on the candidate.
			w.Advance(time.Second)
			if mode == op.SpliceNow {
				w.payee.Far.Request(spliced, mode)
			} else {
				rig.Ask[op.Splice](w.payee.Node, &op.RequestSplice{Key: w.Key(), Channel: w.payee.Alias, Amount: -10_000, Script: bolt3.KeyOutput(w.hub.ID), Mode: mode})
				w.settle()
			}
			w.Run()
			candidate := w.payee.View().Candidates[0].Funding
			w.payee.Crash()
			w.Heal()
			w.Mine(1)
			w.outlast([]*rig.Payment{first, second}, expiry)
			require.Equal(t, candidate, w.closedBy(w.payee).TxIn[0].PreviousOutPoint)
		})
	}
}

func TestAPhoneWhoseCoinsGoKeepsWhatItWasPaid(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	all, expiry := w.holdFour()
	w.Chain.SetFeeRate(1000)
	for _, coin := range w.payee.Wallet().Coins {
		w.force(w.spendInto(w.payee.Node, coin.OutPoint, 1, coin.Amount-300))
	}
	w.Mine(3)
	w.opening[w.payee.Node] = w.worth(w.payee.Node)
	w.outlast(all, expiry)
}

// A batch that the coin could pay for only at today's rate would keep the prepaid claims out of the mempool.
func TestASmallCoinDoesNotStandInTheWayOfPrepaidClaims(t *testing.T) {
	t.Parallel()
	w := coinless(t, ln.MinFeeRate)
	w.Fund([]*rig.Node{w.payee.Node}, 2500)
	all, _ := w.holdFour()
	w.payee.Wire.Cut()
	w.hub.Stop()
	for _, p := range all {
		p.Settle()
	}
	w.forceClose(w.payee)
	w.Mine(1)
	w.Chain.SetFeeRate(2000)
	w.Mine(5)
	require.False(t, w.Chain.Output(w.outputOf(w.closedBy(w.payee), stake)).Unspent)
}

func TestACoinThatComesLateOutbidsThePrepaidClaims(t *testing.T) {
	t.Parallel()
	w := coinless(t, ln.MinFeeRate)
	all, _ := w.holdFour()
	w.payee.Wire.Cut()
	w.hub.Stop()
	w.forceClose(w.payee)
	w.Mine(1)
	for _, p := range all {
		p.Settle()
	}
	w.Run()
	w.Chain.SetFeeRate(10_000)
	w.Mine(3)
	output := w.outputOf(w.closedBy(w.payee), stake)
	require.True(t, w.Chain.Spenders(output)[0].InMempool, "the market has left the prepaid claims behind")
	w.Fund([]*rig.Node{w.payee.Node}, rig.Coin)
	w.Mine(3)
	require.False(t, w.Chain.Output(output).Unspent)
}

func TestAPhoneWithNoCoinTakesItsPaymentsBack(t *testing.T) {
	t.Parallel()
	// The first has a prepaid timeout. The second waits for the phone's own balance.
	for amount, wait := range map[ln.Sat]int{stake: 10, 50_000: delay + 20} {
		t.Run(fmt.Sprint(amount, " sat"), func(t *testing.T) {
			t.Parallel()
			w := coinless(t, 1250)
			p, _ := w.hold(amount)
			expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](w.payer.Out).Expiry)
			w.hub.Stop()
			w.Mine(int(expiry-w.height()) + max(wait, w.window()+10))
			p.Fails(op.Rejected)
			w.Mine(delay + 10)
			require.Greater(t, w.worth(w.payer.Node), rig.Half-feeSlack)
		})
	}
}

func TestAPhoneWithNoCoinCanLeave(t *testing.T) {
	t.Parallel()
	for name, c := range map[string][2]ln.FeeRate{"from 1 to 2 sat per vB": {ln.MinFeeRate, 500}, "from 10 to 12": {2500, 3000}, "from 40 to 75": {10_000, 18_750}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := coinless(t, c[0])
			w.payee.Wire.Cut()
			w.Chain.SetFeeRate(c[1])
			w.forceClose(w.payee)
			w.Mine(delay + 10)
			require.Equal(t, op.ChannelClosed, w.payee.View().Status)
		})
	}
}

func TestAPhoneRefusesACommitmentFeeThatWouldTrapIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rate          ln.FeeRate
		held, refused bool
	}{
		"far below the market": {ln.MinFeeRate, false, true},
		"lower, with an HTLC":  {3000, true, true},
		"lower, with no HTLC":  {2000, false, false},
		"higher, with an HTLC": {5000, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := coinless(t, 2000)
			if c.held {
				w.hold(stake)
			}
			// Neither a restart nor a hub that passes for an older one makes it forget.
			w.hub.Features = rig.Released().Offer(lnwire.FixedKeys, lnwire.TowerKeys)
			w.payee.Crash()
			w.Heal()
			require.EqualValues(t, 4000, w.payee.View().CommitFeeRate)
			w.payee.Far.Out.Inject(&lnwire.UpdateFee{On: w.payee.On, FeeRate: c.rate})
			w.Run()
			require.Equal(t, c.refused, len(rig.Sent[*lnwire.Warning](w.payee.Out)) > 0)
		})
	}
}

func TestAPhoneKeepsThePreimageOfAnHTLCThatItCouldNotEnforce(t *testing.T) {
	t.Parallel()
	// The hub never hears what the phone needs.
	deaf := func(w *town, estimate ln.FeeRate) {
		w.payee.Out.Inject(&lnwire.FeeEstimate{On: w.payee.On, Estimate: estimate})
		w.Run()
		rig.Replace(w.payee.Out, func(*lnwire.FeeEstimate) []lnwire.Message { return nil })
	}
	for name, cheat := range map[string]func(*town){
		"nothing prepaid":   func(w *town) { deaf(w, 0); w.hub.SetFeeRate(1250) },
		"too little":        func(w *town) { deaf(w, ln.MinFeeRate); w.payee.SetFeeRate(3000) },
		"a slow commitment": func(w *town) { deaf(w, ln.MinFeeRate); w.payee.SetFeeRate(2000) },
	} {
		t.Run(name, func(t *testing.T) {
			w := coinless(t, ln.MinFeeRate)
			cheat(w)
			p := w.payer.Pay(w.payee, stake.Msat())
			p.Fails(op.Busy)
			require.Empty(t, rig.Sent[*lnwire.UpdateFulfillHTLC](w.payee.Out))
			w.payer.Pay(w.payee, 100_000).Succeeds()
			w.payee.Wire.Civil()
		})
	}
}

func TestHonestEndsGetOnWhateverTheirEstimates(t *testing.T) {
	t.Parallel()
	w := coinless(t, ln.MinFeeRate)
	random := rand.New(rand.NewPCG(1, 2))
	rates := []ln.FeeRate{ln.MinFeeRate, 500, 1250, 2500, 10_000, 20_000}
	for range 150 {
		// Estimates move while a fee update is on its way, and the connection may drop under it.
		w.hub.SetFeeRate(rates[random.IntN(len(rates))])
		w.payee.Far.Out.Hold()
		early := w.payee.Pay(w.payee.Far, 1000)
		w.Run()
		w.payee.Far.Out.Pass(random.IntN(4))
		w.payee.SetFeeRate(rates[random.IntN(len(rates))])
		w.payee.Far.Out.Release()
		if random.IntN(2) == 0 {
			w.payee.Wire.Reconnect()
		}
		early.Succeeds()
		w.payee.Pay(w.payee.Far, 50_000_000).Succeeds()
		w.payee.Far.Pay(w.payee, 50_000_000).Succeeds()
		w.Advance(5 * time.Second)
		w.payee.Agree(0)
		w.payee.Wire.Civil()
	}
}

func TestOnlyAnEndThatNeedsThemGetsPrepaidClaims(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hub, phone rig.Options
		signatures int
	}{
		"a phone":                {signatures: 2},
		"a phone with a reserve": {phone: rig.Options{AnchorReserve: anchorReserve}, signatures: 1},
		"older nodes":            {rig.Options{Features: rig.Released()}, rig.Options{Features: rig.Released()}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := coinlessOf(t, 1250, c.hub, c.phone)
			w.hold(300)
			p, _ := w.hold(50_000)
			require.Len(t, rig.Last[*lnwire.CommitmentSigned](w.payee.Far.Out).HTLCSignatures, c.signatures)
			for _, lane := range []*rig.Lane{w.payee.Out, w.payer.Out, w.payer.Far.Out} {
				require.Len(t, rig.Last[*lnwire.CommitmentSigned](lane).HTLCSignatures, 1)
			}
			p.Settle()
			p.Succeeds()
		})
	}
}

func TestACheatersPrepaidClaimIsPunished(t *testing.T) {
	t.Parallel()
	w := coinless(t, ln.MinFeeRate)
	p, _ := w.hold(stake)
	disk := w.payee.Shard().Disk()
	p.Cancel()
	require.NotNil(t, p.Failure())

	w.hub.Stop()
	w.payee.Stop()
	w.payee.Shard().SetDisk(disk)
	w.payee.Restart()
	p.Settle()
	w.forceClose(w.payee)
	w.Mine(3)
	claim := w.Chain.Spenders(w.outputOf(w.closedBy(w.payee), stake))[0]
	require.True(t, claim.Height != 0 && len(claim.Tx.TxIn) == 1)
	w.hub.Restart()
	w.Mine(10)
	require.Greater(t, w.worth(w.hub)-w.opening[w.hub], rig.Half-feeSlack)
}

func TestACommitmentFollowsTheMarketUpAndDown(t *testing.T) {
	t.Parallel()
	w := coinless(t, 1250)
	w.payee.Wire.Cut()
	w.Chain.SetFeeRate(7500)
	w.reconnect(w.payee)
	require.EqualValues(t, 15_000, w.payee.View().CommitFeeRate, "one that pays under the market waits for no payment to ride on")
	w.Advance(2 * time.Second)

	held, _ := w.hold(stake)
	w.Chain.SetFeeRate(1250)
	w.payer.Pay(w.payee, 1000).Succeeds()
	require.EqualValues(t, 15_000, w.payee.View().CommitFeeRate, "the phone may have to claim at this rate")
	held.Settle()
	held.Succeeds()
	for range 4 {
		w.payer.Pay(w.payee, stake.Msat()/4).Succeeds()
	}
	require.EqualValues(t, 3750, w.payee.View().CommitFeeRate)
	w.payee.Wire.Civil()
}

// A channel's size once capped its fee under the market's, and the phone gave up its preimage all the same.
func TestAPhoneIsPaidInASmallChannelOnlyIfItsCommitmentWouldBeMined(t *testing.T) {
	t.Parallel()
	const capacity, amount = 100_000, 50_000
	for market, enforceable := range map[float64]bool{12: true, 45: true, 110: false} {
		w := rig.New(t, 1)
		hub, phone := w.Node("hub", rig.Options{Hub: true, Shards: 1, AnchorReserve: anchorReserve}), w.Node("phone", rig.Options{})
		w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin, rig.Coin)
		w.Chain.SetFeeRate(1250)
		ours := w.Open(hub, capacity, 0, phone)[0]
		w.Chain.SetFeeRate(ln.SatPerVByte(market))
		w.Mine(1)
		w.Advance(5 * time.Second)
		payment := ours.Pay(ours.Far, ln.Sat(amount).Msat())
		if !enforceable {
			payment.Fails(op.Busy)
			continue
		}
		payment.Succeeds()
		require.GreaterOrEqual(t, ours.Far.View().CommitFeeRate, ln.SatPerVByte(market))
	}
}

func TestAPhoneThatOpenedItsChannelIsPaidOnlyIfItsCommitmentWouldBeMined(t *testing.T) {
	t.Parallel()
	const capacity, amount = 100_000, 30_000
	for _, c := range []struct {
		left        ln.Sat // to the phone, which pays the commitment's fee
		market      float64
		enforceable bool
	}{{50_000, 45, true}, {50_000, 70, false}, {8000, 45, false}} {
		w := rig.New(t, 1)
		hub, phone := w.Node("hub", rig.Options{Hub: true, Shards: 1, AnchorReserve: anchorReserve}), w.Node("phone", rig.Options{})
		w.Fund([]*rig.Node{phone}, rig.Coin)
		w.Chain.SetFeeRate(1250)
		ours := w.Open(phone, capacity, (capacity - c.left).Msat(), hub)[0]
		w.Chain.SetFeeRate(ln.SatPerVByte(c.market))
		w.Mine(1)
		w.Advance(5 * time.Second)
		payment := ours.Far.Pay(ours, ln.Sat(amount).Msat())
		if !c.enforceable {
			require.Less(t, ours.View().CommitFeeRate, ln.SatPerVByte(c.market))
			payment.Fails(op.Busy)
			continue
		}
		payment.Succeeds()
		require.GreaterOrEqual(t, ours.View().CommitFeeRate, ln.SatPerVByte(c.market))
	}
}

// The phone refuses payments once its estimate is over the commitment's rate, so the hub must hear of the least such rise.
func TestAPhoneTellsOfEachRiseThatLeavesItsCommitmentBehind(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true, Shards: 1, AnchorReserve: anchorReserve}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin, rig.Coin)
	w.Chain.SetFeeRate(ln.SatPerVByte(20))
	ours := w.Open(hub, 100_000, 0, phone)[0]
	for _, estimate := range []float64{22, 23} {
		ours.Wire.Cut()
		w.Heal()
		phone.SetFeeRate(ln.SatPerVByte(estimate))
		w.Mine(1)
		w.Advance(5 * time.Second)
		ours.Pay(ours.Far, ln.Sat(35_000).Msat()).Succeeds()
	}
}
