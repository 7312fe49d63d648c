package main

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

// No order is carried out, so nothing is dialled.
func FuzzChainArguments(f *testing.F) {
	const regtest = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
	for _, number := range []string{"1", "0", "-1", "2.5", "1e4", "NaN", "2100000000000001"} {
		f.Add(regtest, number)
	}
	f.Add("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "1000")
	f.Add("\x1b[2J", "1000")
	f.Fuzz(func(t *testing.T, to, number string) {
		whole, ok := new(big.Int).SetString(number, 10)
		count := ok && whole.Sign() > 0 && whole.IsInt64()
		amount := count && whole.Int64() <= int64(ln.MaxMoney)

		if _, err := parseFund([]string{to, number}); err == nil {
			require.True(t, amount)
		} else {
			require.False(t, amount && to == regtest, err)
			require.Regexp(t, `^(address|sat): [^\x1b]*$`, err.Error())
		}
		_, err := parseMine([]string{number})
		require.Equal(t, count, err == nil)
		if rate, err := parseFeeRate(number); err == nil {
			require.GreaterOrEqual(t, rate, ln.MinFeeRate)
			require.LessOrEqual(t, rate, ln.SatPerVByte(10_000))
		}
	})
}
