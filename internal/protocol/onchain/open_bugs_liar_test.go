package onchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAHighLiarBurnsHalfOfALateClaim(t *testing.T) {
	const amount ln.Sat = 400_000
	w := owedToALightPhone(t, amount)
	w.bob.weigh(market, ln.SatPerVByte(5000))
	w.bob.nap(140, market, market)
	w.mine(1)
	fee := w.bob.feeOfClaim(amount)
	require.LessOrEqual(t, fee, amount/2)
	openbugs.Expect(t, "auction-6", fee <= amount/20, "a liar costs at most 5% of a claim that is first bid just before its deadline", fee)
}
