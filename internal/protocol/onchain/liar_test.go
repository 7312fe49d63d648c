package onchain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// owedToALightPhone has a settled payment to Bob in Alice's mined commitment, while he is off.
func owedToALightPhone(t *testing.T, amount ln.Sat) *world {
	w := newWorld(t)
	w.windowed = true
	w.alice.offer(amount, 100).reveal()
	w.bob.watch(w.bob.latest())
	w.bob.offline = true
	w.force(w.alice.commitment(1, w.fundings[0]))
	return w
}

const phoneDelay = 2016

// cheatedLightPhone has an output of that amount for Alice in her revoked commitment, which is mined while Bob is off.
func cheatedLightPhone(t *testing.T, amount ln.Sat) *world {
	w := newWorld(t)
	w.alice.party.Delay = phoneDelay
	fee := aliceStart + bobStart
	for _, out := range w.alice.commitment(0, w.fundings[0]).TxOut {
		fee -= ln.Sat(out.Value)
	}
	balance := amount + fee + 2*bolt3.AnchorAmount
	w.states[0].of = [2]ln.Sat{balance, aliceStart + bobStart - balance}
	w.alice.offer(amount/2, 8).fulfil()
	w.bob.watch(w.bob.latest())
	w.bob.offline = true
	w.force(w.alice.commitment(0, w.fundings[0]))
	return w
}

// weigh takes the estimates of a light phone's two servers as its node does. Zero stands for none.
func (n *node) weigh(one, other ln.FeeRate) {
	n.caveats.Unseconded = one == 0 || other == 0
	switch {
	case !n.caveats.Unseconded:
		n.estimate, n.dearest = min(one, other), max(one, other)
	case one+other > 0:
		n.estimate, n.dearest = min(one+other, chain.UnsecondedRate), one+other
	}
}

func (n *node) hear(one, other ln.FeeRate) {
	n.weigh(one, other)
	if n.closer.BidAgain(View{FeeRate: n.estimate, Dearest: n.dearest, Caveats: n.caveats}) {
		n.act()
	}
}

// show has a server give the chain up to a height, and call that the tip.
func (n *node) show(tip int32) {
	for n.cursor.Height < tip {
		b := n.chain.Block(n.cursor.Height + 1)
		n.cursor = b.Cursor
		n.closer.Connect(b)
	}
	n.shownTip = tip
	n.act()
}

// paidFor returns the fee of the mined claim of an output of that amount, or zero.
func (n *node) paidFor(amount ln.Sat) ln.Sat {
	for _, m := range n.mined() {
		if ln.Sat(m.Tx.TxOut[0].Value)+m.Fee == amount {
			return m.Fee
		}
	}
	return 0
}

func (n *node) feeOfClaim(amount ln.Sat) ln.Sat {
	fee := n.paidFor(amount)
	require.NotZero(n.t, fee, "the claim is not mined")
	return fee
}

func (n *node) highestBid() (highest bid) {
	for _, b := range n.closer.state.Bids {
		if b.Rate > highest.Rate {
			highest = b
		}
	}
	return highest
}

func TestALiarThatSpeaksFirstAndJustOutbidsUsLosesNoClaim(t *testing.T) {
	market := ln.SatPerVByte(150)
	for _, first := range []bool{false, true} {
		t.Run(fmt.Sprint("first ", first), func(t *testing.T) {
			w := owedToALightPhone(t, 120_000)
			for range 3 {
				lie := max(ln.MinFeeRate, w.bob.highestBid().Rate*51/50)
				if w.bob.weigh(lie, market); first {
					w.bob.weigh(lie, 0)
				}
				w.bob.nap(claimGap, market, market)
				w.bob.hear(lie, market)
			}
			w.mine(1)
			require.Positive(t, w.bob.feeOfClaim(120_000))
		})
	}
}

func TestNeitherOldBlocksNorNewRunsRaiseABid(t *testing.T) {
	const amount ln.Sat = 900_000
	for name, honest := range map[string]ln.FeeRate{"alone": 0, "contradicted": ln.SatPerVByte(5)} {
		t.Run(name, func(t *testing.T) {
			w := cheatedLightPhone(t, amount)
			w.mine(100)
			w.bob.weigh(honest, ln.SatPerVByte(5000))
			for w.bob.cursor.Height < w.height() {
				w.bob.show(min(w.height(), w.bob.cursor.Height+chain.FeeTarget))
				w.bob.restart()
				w.bob.act()
			}
			w.mine(1)
			require.LessOrEqual(t, w.bob.feeOfClaim(amount), amount/20)
		})
	}
}

func TestALateClaimFollowsOnlyAnEstimateThatNobodyContradicts(t *testing.T) {
	const amount ln.Sat = 400_000
	fee := func(t *testing.T, market, other ln.FeeRate) ln.Sat {
		w := owedToALightPhone(t, amount)
		w.bob.weigh(market, other)
		w.bob.nap(1000, market, market)
		w.mine(1)
		return w.bob.feeOfClaim(amount)
	}
	t.Run("contradicted", func(t *testing.T) { require.LessOrEqual(t, fee(t, ln.SatPerVByte(5), ln.SatPerVByte(5000)), amount/20) })
	t.Run("alone", func(t *testing.T) { require.Greater(t, fee(t, ln.SatPerVByte(500), 0), amount/10) })
}

// otherServers say what one estimates, or zero if it is off, behind or has no estimate.
var otherServers = []func(r *rand.Rand, market, lastBid ln.FeeRate) ln.FeeRate{
	func(_ *rand.Rand, market, _ ln.FeeRate) ln.FeeRate { return market },
	func(*rand.Rand, ln.FeeRate, ln.FeeRate) ln.FeeRate { return 0 },
	func(*rand.Rand, ln.FeeRate, ln.FeeRate) ln.FeeRate { return ln.MinFeeRate },
	func(*rand.Rand, ln.FeeRate, ln.FeeRate) ln.FeeRate { return ln.SatPerVByte(50_000) },
	func(_ *rand.Rand, market, _ ln.FeeRate) ln.FeeRate { return market * 9 / 10 },
	func(_ *rand.Rand, _, lastBid ln.FeeRate) ln.FeeRate { return max(ln.MinFeeRate, lastBid*51/50) },
	func(r *rand.Rand, market, _ ln.FeeRate) ln.FeeRate {
		return ln.MinFeeRate + ln.FeeRate(r.Int64N(int64(4*market)))
	},
}

// truthfulServers is how many of those come before the liars.
const truthfulServers = 2

// In each run the other server shows as much of the chain as it likes, in any steps and with any estimates, before and after the slow
// honest one is heard. The app runs as often as the manual asks, or more often, and the market may move until its last two runs.
func TestALightPhoneGetsItsMoneyAtABoundedFeeBesideAnyServer(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			const weight = 600
			peak := ln.SatPerVByte(float64(10 + r.IntN(40<<r.IntN(5))))
			amount := min(peak.Fee(weight)*ln.Sat(3+r.IntN(5<<r.IntN(5))), 900_000)
			scene, gap, window := owedToALightPhone, claimGap, int32(143)
			if seed%5 == 0 {
				scene, gap, window = cheatedLightPhone, penaltyGap, phoneDelay-1
			}
			w := scene(t, amount)
			phone, lastSafe := w.bob, w.height()+window
			kind, moves := r.IntN(len(otherServers)+2), r.IntN(3) == 0
			market, others := peak, func(market ln.FeeRate) ln.FeeRate {
				pick := kind
				if pick >= len(otherServers) {
					pick = r.IntN(len(otherServers))
				}
				return otherServers[pick](r, market, phone.highestBid().Rate)
			}
			w.chain.SetFeeRate(market)
			var lastRun int32
			for w.mine(1 + r.IntN(gap)); w.height() < lastSafe && phone.paidFor(amount) == 0; {
				if moves && lastSafe-w.height() > int32(2*gap) {
					market = max(ln.MinFeeRate, peak>>r.IntN(3))
					w.chain.SetFeeRate(market)
				}
				lastRun = w.height()
				phone.restart()
				for range r.IntN(8) {
					if said := others(market); said != 0 {
						phone.hear(0, said)
						phone.show(min(w.height(), phone.cursor.Height+r.Int32N(12)))
					}
				}
				phone.hear(market, others(market))
				phone.show(w.height())
				for range r.IntN(4) {
					phone.hear(market, others(market))
				}
				if moves && r.IntN(2) == 0 {
					market = peak
					w.chain.SetFeeRate(market)
				}
				w.mine(min(gap, r.IntN(2*gap), int(lastSafe-w.height())))
			}
			most := 2 * peak.Fee(weight)
			if kind >= truthfulServers {
				most = max(most, amount/20, 2*chain.UnsecondedRate.Fee(weight))
			}
			if percent := []ln.Sat{50, 50, 40, 20, 10, 5}; kind >= truthfulServers && moves { // A rise has used up runs.
				most = max(most, amount*percent[min((lastSafe+1-lastRun)/int32(gap), 5)]/100)
			}
			require.LessOrEqual(t, phone.feeOfClaim(amount), most, "amount %d, peak %d, server %d, moves %t", amount, peak, kind, moves)
		})
	}
}

func TestAHighLiarBurnsLittleOfABalanceHoweverLongItsDelay(t *testing.T) {
	w := newWorld(t)
	w.alice.party.Delay = 600
	w.alice.weigh(market, ln.SatPerVByte(5000))
	w.alice.close()
	w.mine(605)
	require.Len(t, w.alice.mined(), 2, "the commitment's child and the sweep")
	for _, m := range w.alice.mined() {
		require.LessOrEqual(t, m.Fee, chain.UnsecondedRate.Fee(2000))
	}
}

// takeChange gives the wallet that of the last block's transactions.
func (n *node) takeChange() {
	for _, m := range n.mined() {
		if last := len(m.Tx.TxOut) - 1; m.Height == n.height() {
			at := wire.OutPoint{Hash: m.ID, Index: uint32(last)}
			n.free = append(n.free, wallet.Coin{OutPoint: at, Amount: ln.Sat(m.Tx.TxOut[last].Value), Path: wallet.Path{Change: true}, Key: curve.Public(n.ring.Wallet(true, 0))})
		}
	}
}

func TestCoinsThatPayTheMarketClaimAPaymentOnOurCommitmentBesideAnyServer(t *testing.T) {
	for i := range uint64(200) {
		seed, naps := i/2, i%2 == 1
		t.Run(fmt.Sprint(seed, " naps ", naps), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 1))
			const amount, weightOfAll = 2_000_000, 3600
			w, market := newWorld(t), ln.SatPerVByte(float64(20+r.IntN(150)))
			phone, coins := w.bob, 1+r.IntN(2)
			worth := market.Fee(weightOfAll) * ln.Sat(10+r.IntN(20)) / 10
			phone.free = nil
			phone.receive(slices.Repeat([]ln.Sat{worth / ln.Sat(coins)}, coins)...)
			w.mine(1)
			w.windowed = r.IntN(2) == 0
			w.alice.offer(amount, 18).reveal()
			w.chain.SetFeeRate(market)
			others := func() ln.FeeRate { return otherServers[r.IntN(len(otherServers))](r, market, market/2) }
			phone.weigh(market, others())
			phone.close()
			for range 6 {
				for range r.IntN(4) {
					phone.hear(market, others())
				}
				w.mine(1)
				if phone.takeChange(); naps && w.windowed {
					phone.nap(claimGap-1, market, market)
				}
			}
			claimed := func(o output) bool { return o.Role == roleHTLC && o.SpentAt != 0 && o.SpentAt <= o.lastSafeBlock() }
			require.True(t, slices.ContainsFunc(phone.closer.state.Outputs, claimed), "market %d, %d sat in %d coins", market, worth, coins)
		})
	}
}

func TestAHighLiarBurnsLittleOfAPunishedPaymentOfOurs(t *testing.T) {
	const amount ln.Sat = 800_000
	for _, blocks := range []int{12, 100} {
		t.Run(fmt.Sprint(blocks), func(t *testing.T) {
			w := newWorld(t)
			phone := w.alice
			phone.offer(amount, 50)
			phone.offer(1000, 50).fulfil()
			phone.watch(phone.latest())
			phone.offline = true
			w.force(w.bob.commitment(1, w.fundings[0]))
			w.mine(blocks)
			phone.weigh(market, ln.SatPerVByte(5000))
			for phone.cursor.Height < w.height() {
				phone.show(phone.cursor.Height + 1)
			}
			w.mine(1)
			require.LessOrEqual(t, phone.feeOfClaim(amount), amount/20)
		})
	}
}

func TestAClaimOnCreditPaysTheMarketAtOnceIfOneOfItsCoinsCan(t *testing.T) {
	for _, small := range []int{0, 5} {
		t.Run(fmt.Sprint(small, " small coins"), func(t *testing.T) {
			w := newWorld(t)
			phone, dear := w.bob, ln.SatPerVByte(160)
			phone.free, w.windowed = nil, true
			phone.receive(52_000)
			for range small {
				phone.receive(5000)
			}
			w.alice.offer(2_000_000, 18).reveal()
			phone.close()
			phone.weigh(market, dear)
			w.mine(1)
			require.Positive(t, phone.highestBid().Claims)
			require.GreaterOrEqual(t, phone.highestBid().paid().Rate(), dear)
		})
	}
}

func TestACloseOnAnUnminedSpliceIsPaidForBesideAServerThatIsOffOrLow(t *testing.T) {
	for name, other := range map[string]ln.FeeRate{"off": 0, "low": ln.MinFeeRate} {
		t.Run(name, func(t *testing.T) {
			w, dear := newWorld(t), ln.SatPerVByte(120)
			w.windowed = true
			w.alice.offer(2_000_000, 18).reveal()
			w.mine(1)
			w.chain.SetFeeRate(dear)
			w.splice(2_000_000, 0, 1000, 0)
			require.NoError(t, w.chain.Submit(w.fundings[1].tx))
			w.bob.weigh(dear, other)
			w.bob.close()
			var all feebump.Bid
			for _, id := range w.chain.Mempool() {
				r, _ := w.chain.Lookup(id)
				all.Fee, all.Weight = all.Fee+r.Fee, all.Weight+ln.Weight(3*r.Tx.SerializeSizeStripped()+r.Tx.SerializeSize())
			}
			require.GreaterOrEqual(t, all.Rate(), withMargin(dear))
		})
	}
}

func TestBlocksThatWereAnnouncedBeforeABidDoNotRaiseIt(t *testing.T) {
	w := owedToALightPhone(t, 400_000)
	w.mine(200)
	w.bob.announced = w.height()
	w.bob.show(w.height() - 2)
	first := w.bob.highestBid()
	w.bob.show(w.height() - 1)
	w.bob.show(w.height())
	w.mine(1)
	require.Equal(t, first.Fee, w.bob.feeOfClaim(400_000))
}
