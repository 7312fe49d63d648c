package onchain_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// debt is a close's payments, the largest first, and the runs in which they can be claimed.
type debt struct {
	amounts     []ln.Sat
	first, last int
}

// bestAllotment tries every way to give the coins to the debts in each run, and returns the most that any saves. It knows the
// market and the future. A batch pays the market, and at most half of each payment. Its change is back for the next run.
func bestAllotment(debts []debt, coins []ln.Sat, market ln.FeeRate) ln.Sat {
	var try func(run int, open []debt, from int, free, change []ln.Sat) ln.Sat
	try = func(run int, open []debt, from int, free, change []ln.Sat) (best ln.Sat) {
		if slices.ContainsFunc(open, func(d debt) bool { return d.last > run }) {
			best = try(run+1, open, 0, slices.Concat(free, change), nil)
		}
		for i := from; i < len(open); i++ {
			for set := 1; set < 1<<len(free) && open[i].first <= run && run <= open[i].last; set++ {
				var funds, saved ln.Sat
				var rest []ln.Sat
				for n, coin := range free {
					if set>>n&1 == 1 {
						funds += coin
					} else {
						rest = append(rest, coin)
					}
				}
				for n, amount := range open[i].amounts {
					fee := market.Fee(onchain.ClaimsWeight(n+1) + ln.Weight(len(free)-len(rest)-1)*bolt3.KeyInputWeight)
					worth := market.Fee(onchain.ClaimsWeight(1)-onchain.ClaimsWeight(0)) <= amount/2
					if saved += amount; worth && fee <= min(funds, saved/2) {
						others := slices.Delete(slices.Clone(open), i, i+1)
						best = max(best, saved+try(run, others, i, rest, append(slices.Clip(change), funds-fee)))
					}
				}
			}
		}
		return best
	}
	return try(0, debts, 0, coins, nil)
}

// scramble plays two to four closes whose hubs begin their windows at different times of a spike. The phone may have bumped a commitment
// in a first rise, and may miss its first runs. It returns what the phone saves, and the bestAllotment in a market that is dearer by a margin.
func scramble(t *testing.T, seed uint64) (saved, best ln.Sat) {
	saved, best, _ = scrambleIn(t, seed, false)
	return saved, best
}

// scrambleIn also returns the phone's fees. If moving is set, the market rises or falls once more during the windows, and best is only that of the first spike.
func scrambleIn(t *testing.T, seed uint64, moving bool) (saved, best, fees ln.Sat) {
	r, lie := rand.New(rand.NewPCG(seed, 5)), seed%2*(seed/2%uint64(len(lies)-1)+1) // Even seeds have honest servers.
	peak := ln.SatPerVByte(float64(40 + r.IntN(120)))
	amounts := make([][]ln.Sat, 2+r.IntN(3))
	for i := range amounts {
		size, count := ln.Sat(25_000)<<r.IntN(6), 1
		if size <= 100_000 && r.IntN(2) == 0 {
			count += r.IntN(8)
		}
		for range count {
			amounts[i] = append(amounts[i], size+ln.Sat(r.Int64N(int64(size))))
		}
		slices.SortFunc(amounts[i], func(a, b ln.Sat) int { return cmp.Compare(b, a) })
	}
	coins := make([]ln.Sat, 1+r.IntN(3))
	for i := range coins {
		coins[i] = peak.Fee(claimWeight) * ln.Sat(4+r.IntN(4)) << r.IntN(5) / 8
	}
	w := owed(t, rig.Options{}, 0, 0, coins, amounts...)
	w.phone.Stop()
	w.publishInCalm(siegeCalm)
	w.lie = w.Chain.FeeRate
	firstRise, early := peak*ln.FeeRate(r.IntN(2)*(2+r.IntN(6)))/10, r.IntN(2) == 0
	if firstRise > 0 {
		w.Chain.SetFeeRate(firstRise)
		w.runBriefly(false, func() {})
	}
	w.Chain.SetFeeRate(peak)
	w.Mine(runGap)
	away := r.IntN(2) * r.IntN(bolt3.ClaimWindow)
	begins := make([]int, len(amounts))
	for i := range begins {
		begins[i] = r.IntN(2) * r.IntN(3*runGap)
	}
	t.Logf("payments %v, coins %v, rise %d, peak %d, lie %d, early %t, windows from %v, runs from %d", amounts, coins, firstRise, peak, lie, early, begins, away)
	w.lie = func() ln.FeeRate { return lies[lie](r, w.Chain.FeeRate()) }
	moves := rand.New(rand.NewPCG(seed, 6))
	movesAt, later := moves.IntN(bolt3.ClaimWindow), peak*ln.FeeRate(5+moves.IntN(21))/10
	var runs []int32
	for block := range slices.Max(begins) + bolt3.ClaimWindow {
		if moving && block == movesAt {
			w.Chain.SetFeeRate(later)
		}
		for i, p := range w.prizes {
			if block == begins[i] {
				w.hurry(p)
			}
		}
		if block >= away && (block-away)%runGap == 0 {
			runs = append(runs, w.height())
			w.runBriefly(early, func() {})
		}
		w.Mine(1)
	}
	var debts []debt
	for i, p := range w.prizes {
		mined := w.Chain.Spenders(p.funding)[0].Height
		first, _ := slices.BinarySearch(runs, mined)
		late, _ := slices.BinarySearch(runs, mined+p.delay-1)
		debts = append(debts, debt{amounts[i], first, late - 1})
		for _, amount := range amounts[i] {
			for _, claim := range w.Chain.Spenders(w.outputOf(p, amount)) {
				if claim.Height != 0 && claim.Height < mined+p.delay {
					saved += amount
				}
			}
		}
	}
	best = bestAllotment(debts, coins, 21*peak/20)
	paid := map[chainhash.Hash]ln.Sat{}
	for _, tx := range w.phone.Broadcast {
		if r, found := w.Chain.Lookup(tx.TxHash()); found && r.Height != 0 && len(tx.TxIn) > 1 {
			paid[r.ID] = r.Fee
		}
	}
	for _, fee := range paid {
		fees += fee
	}
	t.Logf("seed %d, lie %d: saved %d of %d for %d in fees", seed, lie, saved, best, fees)
	return saved, best, fees
}

// A phone knows neither the future nor which server lies, so single seeds fall short. See journal/planning-coins.md for the rates.
func TestAPhoneSavesNearlyAsMuchAsTheBestAllotmentOfItsCoins(t *testing.T) {
	t.Parallel()
	var possible, missed [2]atomic.Int64 // beside an honest server, and beside another
	t.Cleanup(func() {
		require.LessOrEqual(t, missed[0].Load(), possible[0].Load()/100, "beside honest servers")
		require.LessOrEqual(t, missed[1].Load(), possible[1].Load()/25, "beside a server that is off or lies")
	})
	for seed := range uint64(*sieges / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			saved, best := scramble(t, seed)
			possible[seed%2].Add(int64(best))
			missed[seed%2].Add(int64(max(0, best-saved)))
		})
	}
}

// One server gives half of the market's rate. Two coins of 135,843 sat in all could pay for three of four claims.
func TestOpenBugScarceCoinsSaveLessThanTheyCould(t *testing.T) {
	t.Parallel()
	saved, best := scramble(t, 175)
	openbugs.ExpectOver(t, "potter-9, wright-4", best-saved, 0, 1_777_831, "a phone's coins save all that they can pay for")
}
