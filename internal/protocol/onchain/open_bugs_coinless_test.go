package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// minesItsCloseInTime has a phone with no coin, paid at 5 sat/vB, claim from a silent hub in another market.
func minesItsCloseInTime(t *testing.T, market float64) bool {
	w := coinlessOf(t, ln.SatPerVByte(5), rig.Options{Features: rig.Plain()}, rig.Options{})
	funding := w.payee.View().Funding
	p, expiry := w.hold(stake)
	w.hub.Stop()
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	w.Chain.SetFeeRate(ln.SatPerVByte(market))
	w.Mine(int(expiry - w.height()))
	require.NotEmpty(t, published(w.payee.Node, funding))
	mined, _ := w.minedSpend(funding)
	return mined != 0
}

func TestOpenBugAPhoneWithNoCoinLosesAPaymentWhenTheMarketQuadruples(t *testing.T) {
	t.Parallel()
	require.True(t, minesItsCloseInTime(t, 9))
	openbugs.Expect(t, "known-5", minesItsCloseInTime(t, 20), "its commitment is mined before the payment expires")
}
