package onchain_test

import (
	"fmt"
	"slices"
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

// These tests have a phone's closes compete for its coins. See journal/bugs/potter-1-closes-compete-for-a-coin.md.

// owed has some hubs pay. They vanish once the payments are settled. The hub at place last pays apart blocks after the others.
func owed(t *testing.T, hubs rig.Options, last, apart int, coins []ln.Sat, amounts ...[]ln.Sat) *siege {
	w := newPhoneWith(t, coins)
	hubs.Hub = true
	var payments []*rig.Payment
	for i := range amounts {
		w.addPrize(w.Node(fmt.Sprint("hub ", i), hubs))
	}
	for turn := range amounts {
		i := (last + 1 + turn) % len(amounts)
		p := w.prizes[i]
		if i == last {
			w.Mine(apart)
		}
		for _, amount := range amounts[i] {
			payments = append(payments, p.end.Far.Hold(p.end, amount.Msat()))
		}
		w.Run()
		p.expiry = int32(rig.Last[*lnwire.UpdateAddHTLC](p.end.Far.Out).Expiry)
	}
	for _, p := range w.prizes {
		p.end.Out.Hold()
	}
	for _, payment := range payments {
		payment.Settle()
	}
	w.Run()
	for _, p := range w.prizes {
		p.end.Far.Stop()
		p.end.Far.Wire.Cut()
	}
	return w
}

// outputOf finds a payment in a published commitment.
func (w *siege) outputOf(p *prize, amount ln.Sat) wire.OutPoint {
	r := w.Chain.Spenders(p.funding)[0]
	i := slices.IndexFunc(r.Tx.TxOut, func(o *wire.TxOut) bool { return ln.Sat(o.Value) == amount })
	require.GreaterOrEqual(w.t, i, 0)
	return wire.OutPoint{Hash: r.ID, Index: uint32(i)}
}

// contest is a close for one large payment and one for others, in a market that rises to 100 sat/vB.
type contest struct {
	coins, others []ln.Sat
	large         ln.Sat
	// firstRise, if set, comes before the commitments are mined. A hub then has only that of the large payment mined.
	firstRise float64
	// lie, if set, is the other server's estimate after the rise.
	lie func() ln.FeeRate
}

// losses plays it with the channels in either order, since the first to ask gets a coin.
func (c contest) losses(t *testing.T) (lost int) {
	for place := range 2 {
		w := owed(t, rig.Options{}, 1, 0, c.coins, slices.Insert([][]ln.Sat{c.others}, place, []ln.Sat{c.large})...)
		p := w.prizes[place]
		w.phone.Stop()
		w.publishInCalm(siegeCalm)
		w.lie = w.Chain.FeeRate
		if c.firstRise > 0 {
			w.Chain.SetFeeRate(ln.SatPerVByte(c.firstRise))
			w.sleep(runGap)
			w.runBriefly(false, func() {})
		} else {
			w.Mine(1)
		}
		w.Chain.SetFeeRate(ln.SatPerVByte(100))
		if c.lie != nil {
			w.lie = c.lie
		}
		w.hurry(p)
		w.Mine(10)
		require.True(t, w.mined(p))
		for range bolt3.ClaimWindow / runGap {
			w.runBriefly(false, func() {})
			w.Mine(runGap)
		}
		if !w.minedSpendOf(w.outputOf(p, c.large)) {
			lost++
		}
	}
	return lost
}

// lossesWithAServerOff first sees that there are none with both servers.
func (c contest) lossesWithAServerOff(t *testing.T) int {
	require.Zero(t, c.losses(t))
	c.lie = func() ln.FeeRate { return 0 }
	return c.losses(t)
}

func TestAChildThatIsStuckAtItsBudgetGivesItsCoinToAClaim(t *testing.T) {
	t.Parallel()
	c := contest{coins: []ln.Sat{500_000}, others: []ln.Sat{40_000}, large: booty, firstRise: 20}
	require.Zero(t, c.lossesWithAServerOff(t))
}

func TestALargeClaimWithASmallCoinGetsAnother(t *testing.T) {
	t.Parallel()
	c := contest{coins: []ln.Sat{500_000, 20_000}, others: []ln.Sat{40_000}, large: booty}
	require.Zero(t, c.lossesWithAServerOff(t))
}

func TestAHighLiarCannotStarveTheSmallerOfTwoLargeClaims(t *testing.T) {
	t.Parallel()
	c := contest{coins: []ln.Sat{250_000, 250_000}, others: []ln.Sat{booty}, large: 300_000}
	c.lie = func() ln.FeeRate { return ln.SatPerVByte(5000) }
	require.Zero(t, c.losses(t))
}

func TestABatchOfSmallClaimsLeavesTheCoinToALargerOne(t *testing.T) {
	t.Parallel()
	c := contest{coins: []ln.Sat{500_000}, others: slices.Repeat([]ln.Sat{28_000}, 10), large: 300_000}
	require.Zero(t, c.lossesWithAServerOff(t))
}

func TestAClaimOutbidsAChildThatPaidAsMuch(t *testing.T) {
	t.Parallel()
	c := contest{coins: []ln.Sat{99_000}, others: []ln.Sat{booty}, large: booty}
	require.Zero(t, c.losses(t))
	c.firstRise = 64
	require.Zero(t, c.losses(t))
}

var plainHubs = rig.Options{Features: lnwire.Offered().Without(lnwire.FixedKeys).Without(lnwire.ClaimWindow)}

// savesTheEarlier plays the last three runs for a plain HTLC, beside a larger one that has 60 blocks more. The claim of holder has
// the only coin when fees rise to 100 sat/vB, and the other server then gives that estimate.
func savesTheEarlier(t *testing.T, holder ln.Sat, estimate float64) bool {
	amounts := []ln.Sat{holder, earlierHTLC + laterHTLC - holder}
	last := slices.Index(amounts, laterHTLC)
	w := owed(t, plainHubs, last, 60, []ln.Sat{500_000}, amounts[:1], amounts[1:])
	due := w.prizes[1-last]
	w.phone.Stop()
	w.Mine(int(due.expiry - 11 - w.height()))
	w.phone.Restart()
	w.Advance(time.Second)
	for _, p := range w.prizes {
		if !w.published(p) {
			rig.Ask[op.Channel](w.phone, &op.Close{Channel: p.end.Alias, Force: true, AcceptRisk: true})
		}
	}
	w.Advance(time.Second)
	w.phone.Stop()
	w.Mine(4)
	w.runBriefly(false, func() {})
	require.True(t, slices.ContainsFunc(w.phone.Broadcast, func(tx *wire.MsgTx) bool {
		return len(tx.TxIn) > 1 && tx.TxIn[0].PreviousOutPoint == w.outputOf(w.prizes[0], holder)
	}))
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	w.lie = func() ln.FeeRate { return ln.SatPerVByte(estimate) }
	w.Mine(4)
	w.runBriefly(false, func() {})
	w.Mine(2)
	return w.minedSpendOf(w.outputOf(due, earlierHTLC))
}

const earlierHTLC, laterHTLC ln.Sat = 150_000, 200_000

func TestAClaimInItsLastRunYieldsToNoneThatCanWait(t *testing.T) {
	t.Parallel()
	require.True(t, savesTheEarlier(t, earlierHTLC, 100))
	require.True(t, savesTheEarlier(t, earlierHTLC, 400))
}

func TestAClaimThatCanWaitGivesTheCoinToOneInItsLastRun(t *testing.T) {
	t.Parallel()
	require.True(t, savesTheEarlier(t, laterHTLC, 100))
	require.True(t, savesTheEarlier(t, laterHTLC, 400))
}

func TestASmallClaimWaitsWhileALargerOnesCommitmentMayYetBeMined(t *testing.T) {
	t.Parallel()
	for _, hurried := range []bool{true, false} {
		w := owed(t, rig.Options{}, 1, 0, []ln.Sat{45_000}, []ln.Sat{100_000}, []ln.Sat{booty})
		small, large := w.prizes[0], w.prizes[1]
		w.phone.Stop()
		w.publishInCalm(siegeCalm)
		w.lie = w.Chain.FeeRate
		w.Chain.SetFeeRate(ln.SatPerVByte(100))
		w.hurry(small)
		w.Mine(1)
		for run := range bolt3.ClaimWindow / runGap {
			w.runBriefly(false, func() {})
			if run == 1 && hurried {
				w.hurry(large)
			}
			w.Mine(runGap)
		}
		require.Equal(t, hurried, w.minedSpendOf(w.outputOf(large, booty)))
		require.Equal(t, !hurried, w.minedSpendOf(w.outputOf(small, 100_000)))
	}
}

// savesAPlainHTLC has the child for a small plain HTLC left behind by a rise to 100 sat/vB. A large one then needs a child of its own.
// The phone runs at every other block, and its other server gives that estimate.
func savesAPlainHTLC(t *testing.T, estimate float64, coins ...ln.Sat) bool {
	w := owed(t, plainHubs, 1, 10, coins, []ln.Sat{40_000}, []ln.Sat{booty})
	small, large := w.prizes[0], w.prizes[1]
	w.phone.Stop()
	w.Mine(int(small.expiry - 11 - w.height()))
	w.Chain.SetFeeRate(ln.SatPerVByte(30))
	for w.runBriefly(false, func() {}); !w.published(small); w.runBriefly(false, func() {}) {
		require.Less(t, w.height(), small.expiry)
		w.Mine(1)
	}
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	w.lie = func() ln.FeeRate { return ln.SatPerVByte(estimate) }
	for w.height()+2 < large.expiry {
		w.runBriefly(false, func() {})
		w.Mine(2)
	}
	return w.minedSpendOf(w.outputOf(large, booty))
}

func TestAChildGetsTheCoinOfAnotherThatIsStuck(t *testing.T) {
	t.Parallel()
	require.True(t, savesAPlainHTLC(t, 100, 500_000))
	require.True(t, savesAPlainHTLC(t, 0, 500_000))
}

func TestAClaimOutbidsABatchThatWasGivenUp(t *testing.T) {
	t.Parallel()
	w := owed(t, rig.Options{}, 1, 0, []ln.Sat{500_000}, slices.Repeat([]ln.Sat{28_000}, 3), []ln.Sat{booty})
	small, large := w.prizes[0], w.prizes[1]
	order := func(p *prize) {
		w.phone.Restart()
		w.Advance(time.Minute)
		rig.Ask[op.Channel](w.phone, &op.Close{Channel: p.end.Alias, Force: true, AcceptRisk: true})
		w.Advance(time.Second)
		w.phone.Stop()
		w.hurry(p)
		w.Mine(4)
	}
	order(small)
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	for range 2 {
		w.runBriefly(false, func() {})
		w.Chain.SetFeeRate(ln.SatPerVByte(100))
		w.Mine(4)
	}
	require.NotEmpty(t, w.Chain.Spenders(w.outputOf(small, 28_000)))
	require.False(t, w.minedSpendOf(w.outputOf(small, 28_000)))
	order(large)
	w.runBriefly(false, func() {})
	w.Mine(1)
	require.True(t, w.minedSpendOf(w.outputOf(large, booty)))
}

func TestAnEstimateThatRisesWithinARunDoesNotPoolTwoClaimsCoins(t *testing.T) {
	t.Parallel()
	amounts := []ln.Sat{booty, booty - 1000}
	w := owed(t, rig.Options{}, 1, 0, []ln.Sat{11_250, 11_250}, amounts[:1], amounts[1:])
	w.phone.Stop()
	w.publishInCalm(siegeCalm)
	w.Mine(4)
	w.Chain.SetFeeRate(ln.SatPerVByte(30))
	w.lie = w.Chain.FeeRate
	w.runBriefly(false, func() { w.lie = func() ln.FeeRate { return ln.SatPerVByte(55) } })
	w.Mine(1)
	for i, p := range w.prizes {
		require.True(t, w.minedSpendOf(w.outputOf(p, amounts[i])))
	}
}

func TestAClaimThatNeedsTwoCoinsGetsThemWhileItCanStillOutbidBoth(t *testing.T) {
	t.Parallel()
	saved, best := scramble(t, 1191)
	require.Equal(t, best, saved)
	require.NotZero(t, saved)
}

// besideAnUnminedClose has the first of two published commitments mined, after a run in that market.
func besideAnUnminedClose(t *testing.T, satPerVByte float64, coin, first ln.Sat, second ...ln.Sat) (*siege, wire.OutPoint) {
	w := owed(t, rig.Options{}, 1, 0, []ln.Sat{coin}, second, []ln.Sat{first})
	w.phone.Stop()
	w.publishInCalm(siegeCalm)
	w.lie = w.Chain.FeeRate
	w.Chain.SetFeeRate(ln.SatPerVByte(satPerVByte))
	w.runBriefly(false, func() {})
	w.hurry(w.prizes[1])
	return w, w.outputOf(w.prizes[1], first)
}

func TestAClaimDoesNotWaitForAnUnminedCloseOfItsOwnSize(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 60, 25_000, 300_000, 400_000)
	w.Mine(1)
	w.runBriefly(false, func() {})
	w.Mine(1)
	require.True(t, w.minedSpendOf(payment))
}

func TestAClaimThatCanWaitLeavesAHealthyChildItsCoin(t *testing.T) {
	t.Parallel()
	for _, amount := range []ln.Sat{45_000, 300_000} {
		w, payment := besideAnUnminedClose(t, 50, 500_000, amount, 600_000)
		market := ln.SatPerVByte(55)
		w.Chain.SetFeeRate(market)
		for range 8 {
			w.Mine(1)
			w.runBriefly(false, func() {})
		}
		require.True(t, w.minedSpendOf(payment))
		for _, claim := range w.Chain.Spenders(payment) {
			require.LessOrEqual(t, claim.Fee, market.Fee(claimWeight))
		}
	}
}

func TestAClaimBesideAnotherCloseGetsAheadOfARisingMarket(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 40, 20_000, 900_000, 50_000)
	w.Mine(1)
	for range 4 {
		w.runBriefly(false, func() {})
		w.Chain.SetFeeRate(w.Chain.FeeRate() * 104 / 100)
		w.Mine(runGap)
	}
	require.True(t, w.minedSpendOf(payment))
}

func TestAClaimDoesNotWaitForPaymentsThatItsCoinCannotSave(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 60, 25_000, 150_000, 175_000, 175_001, 175_002, 175_003)
	w.Mine(1)
	w.runBriefly(false, func() {})
	w.Mine(1)
	require.True(t, w.minedSpendOf(payment), "a claim is made while its coin covers its fee")
}

func TestAClaimThatCanWaitLetsAChildFollowARise(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 50, 500_000, 80_000, 600_000)
	market := ln.SatPerVByte(65)
	w.Chain.SetFeeRate(market)
	for range 8 {
		w.Mine(1)
		w.runBriefly(false, func() {})
	}
	require.True(t, w.minedSpendOf(payment))
	var fee ln.Sat
	for _, claim := range w.Chain.Spenders(payment) {
		fee = max(fee, claim.Fee)
	}
	require.LessOrEqual(t, fee, market.Fee(claimWeight), "a claim with time left pays the market")
}

// The child of the smallest payment holds both coins, and two large claims then have one run left.
func TestAChildDoesNotMergeTheCoinsThatItKeepsForOtherClaims(t *testing.T) {
	t.Parallel()
	saved, best := scramble(t, 272)
	require.Equal(t, best, saved)
}
