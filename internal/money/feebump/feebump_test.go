package feebump

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestNext(t *testing.T) {
	out := Tx{Weight: 1000, Replaces: Bid{Fee: 1000, Weight: 1000}}
	for name, c := range map[string]struct {
		tx                  Tx
		wanted, budget, fee ln.Sat
	}{
		"a first bid pays what is wanted":           {Tx{Weight: 1000}, 700, 5000, 700},
		"but at least for its relay":                {Tx{Weight: 1000}, -50, 5000, 253},
		"and is not made if it cannot":              {Tx{Weight: 1000}, 700, 252, 0},
		"a bid that pays enough stands":             {out, 1000, 5000, 0},
		"a small raise grows to what RBF asks":      {out, 1001, 5000, 1253},
		"a large one stops at the budget":           {out, 9000, 5000, 5000},
		"one that cannot outbid is not made":        {out, 9000, 1252, 0},
		"a heavier one keeps the old feerate":       {Tx{Weight: 2000, Replaces: out.Replaces}, 1000, 5000, 2506},
		"a changed one goes out with what there is": {Tx{Weight: 2000, Replaces: out.Replaces}, 1000, 900, 900},
	} {
		fee, ok := c.tx.Next(c.wanted, c.budget)
		require.Equal(t, c.fee, fee, name)
		require.Equal(t, c.fee != 0, ok, name)
	}
}

func TestAFeeReachesItsRateAndReplacesTheLast(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	bid := func() Bid { return Bid{Fee: ln.Sat(random.Int64N(1e6)), Weight: ln.Weight(400 + random.Int64N(4e5))} }
	for range 10_000 {
		tx, rate := Tx{Weight: bid().Weight, Parent: bid(), Replaces: bid()}, ln.FeeRate(random.Int64N(1e5))
		next := Bid{Fee: tx.Fee(rate), Weight: tx.Weight}
		require.GreaterOrEqual(t, tx.Reaches(next.Fee), rate)
		require.Greater(t, next.Rate(), tx.Replaces.Rate())
		require.GreaterOrEqual(t, int64(next.Fee-tx.Replaces.Fee), int64(tx.Weight+3)/4, "1 sat for each vbyte")
	}
}

func TestAClaimDoublesTowardItsDeadline(t *testing.T) {
	require.Equal(t, []ln.Sat{0, 250, 500, 500}, []ln.Sat{Due(1000, 500, 100), Due(1000, 102, 100), Due(1000, 101, 100), Due(1000, 90, 100)})
	require.Equal(t, ln.FeeRate(2000), ClaimRate(1000, 1000, 9000, false))
	require.Equal(t, ln.FeeRate(1500), ClaimRate(1000, 1000, 1500, false))
	require.Equal(t, ln.FeeRate(1000), ClaimRate(1000, 800, 0, false))
	require.Equal(t, ln.FeeRate(1250), ClaimRate(1000, 1000, 0, true))
}

func TestASettlementPassesTheMarketOnlyNearItsDeadline(t *testing.T) {
	require.Equal(t, ln.FeeRate(1000), SettlementRate(1000, 1253, 1000, 2, 6, true))
	require.Equal(t, ln.FeeRate(1500), SettlementRate(1000, 1253, 1000, 3, 6, true))
	require.Equal(t, ln.FeeRate(4000), SettlementRate(3500, 3753, 1000, 9, 6, true))
	require.Equal(t, ln.FeeRate(2000), SettlementRate(1500, 1753, 1000, 9, 6, false))
}
