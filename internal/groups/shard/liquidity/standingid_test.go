package liquidity

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestAnIDCarriesItsAmountRoundedUpALittle(t *testing.T) {
	random, order := rand.New(rand.NewPCG(1, 2)), standingID(ln.SlotOrderID(9, 0xabcdef12345))
	for range 10_000 {
		amount := ln.Msat(random.Int64N(1 << random.IntN(47)))
		named := withAmount(order, amount)
		require.Equal(t, order, standingID(named))
		require.GreaterOrEqual(t, amountIn(named), amount)
		require.LessOrEqual(t, amountIn(named), (amount+1000)*102/100)
	}
	require.Zero(t, amountIn(withAmount(order, 0)))
	require.Zero(t, amountIn(withAmount(order, ln.MaxMoney.Msat())))
}

func TestAnIDForPartsCarriesItsAmountRoundedDownALittle(t *testing.T) {
	random, order := rand.New(rand.NewPCG(1, 2)), standingID(ln.SlotOrderID(9, 0xabcdef12345))
	for range 10_000 {
		amount := 256_000 + ln.Msat(random.Int64N(1<<random.IntN(47)))
		require.False(t, isForParts(withAmount(order, amount)))
		hints := HintsTo(ln.Hop{Channel: forParts(order, amount)})
		require.NotEqual(t, hints[0], hints[1])
		for _, hint := range hints {
			named := hint[0].Channel
			require.True(t, isForParts(named) && standingID(named) == order)
			require.LessOrEqual(t, amountIn(named), amount)
			require.GreaterOrEqual(t, amountIn(named), amount*96/100)
		}
	}
	require.True(t, isForParts(forParts(order, 0)))
	require.Zero(t, amountIn(forParts(order, 0)|twinBit))
}
