package onchain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

// shortOfCoins has bob's commitment mined with eight HTLCs that have nothing prepaid, and leaves him only the given coins.
func shortOfCoins(t *testing.T, offered bool, coins ...ln.Sat) (w *world, expiry int32) {
	w = newWorld(t)
	w.bob.free = nil
	w.bob.receive(coins...)
	w.mine(1)
	expiry = w.height() + 18
	for _, amount := range []ln.Sat{93_000, 98_000, 91_000, 96_000, 97_000, 92_000, 95_000, 94_000} {
		if offered {
			w.bob.offer(amount, 18)
		} else {
			w.alice.offer(amount, 18).reveal()
		}
	}
	w.bob.close()
	w.mine(1)
	return w, expiry
}

// claimedHTLCs returns the amounts of the HTLCs that blocks have spent, the largest first.
func (n *node) claimedHTLCs() (amounts []ln.Sat) {
	for _, o := range n.closer.state.Outputs {
		if o.Role == roleHTLC && o.SpentAt != 0 {
			amounts = append(amounts, o.Amount)
		}
	}
	slices.Sort(amounts)
	slices.Reverse(amounts)
	return amounts
}

func TestABatchThatTheMarketHasPassedShrinksToItsLargestClaims(t *testing.T) {
	w, expiry := shortOfCoins(t, false, 30_000)
	w.bob.forgetful = true
	w.chain.SetFeeRate(ln.SatPerVByte(40))
	w.mine(int(expiry - w.height()))
	require.Equal(t, []ln.Sat{98_000, 97_000, 96_000}, w.bob.claimedHTLCs())
	require.True(t, w.bob.status.NeedsCoins)
}

func TestABriefSpikeDoesNotSpendTheCoinOnAFewClaims(t *testing.T) {
	w, expiry := shortOfCoins(t, false, 30_000)
	w.chain.SetFeeRate(ln.SatPerVByte(40))
	w.mine(int(expiry-w.height()) - leaveOutAhead - 1)
	w.chain.SetFeeRate(ln.SatPerVByte(15))
	w.mine(2)
	require.Len(t, w.bob.claimedHTLCs(), 8)
}

func TestABatchShrinksWhenBlocksNeedMoreThanTheEstimate(t *testing.T) {
	w, expiry := shortOfCoins(t, false, 30_000)
	w.bob.estimate = ln.SatPerVByte(17)
	w.chain.SetFeeRate(ln.SatPerVByte(25))
	w.mine(int(expiry - w.height()))
	require.GreaterOrEqual(t, len(w.bob.claimedHTLCs()), 4)
}

func TestShortCoinsTimeOutTheLargestHTLCsFirst(t *testing.T) {
	w, expiry := shortOfCoins(t, true, 16_000, 16_000)
	w.chain.SetFeeRate(ln.SatPerVByte(40))
	w.mine(int(expiry-w.height()) + 10)
	require.Equal(t, []ln.Sat{98_000, 97_000, 96_000}, w.bob.claimedHTLCs())

	w.chain.SetFeeRate(market)
	w.bob.receive(coinAmount)
	w.mine(2)
	require.Len(t, w.bob.claimedHTLCs(), 8)
	for _, tx := range w.bob.sent {
		if change := ln.Sat(tx.TxOut[len(tx.TxOut)-1].Value); len(tx.TxOut) == 6 {
			require.Greater(t, change, coinAmount-15_000, "the rest do not outbid a batch that is mined")
		}
	}
}

// The market rises after each bid, so that no block takes one, and comes to rest where the coin can pay for some claims.
func TestNoRiseInFeesLeavesABatchThatCannotBeReplaced(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			coin := 20_000 + ln.Sat(r.IntN(40_000))
			w, expiry := shortOfCoins(t, false, coin)
			rate, most := 5.0, float64(coin)/330
			for w.height() < expiry-2 {
				rate = min(most, rate*(1.05+0.5*r.Float64()))
				w.chain.SetFeeRate(ln.SatPerVByte(1000))
				w.bob.estimate = ln.SatPerVByte(rate)
				w.mine(1)
			}
			w.chain.SetFeeRate(ln.SatPerVByte(rate))
			w.mine(2)
			require.Contains(t, w.bob.claimedHTLCs(), ln.Sat(98_000))
		})
	}
}
