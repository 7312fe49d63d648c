package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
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

// claimsItsLargestPayment gives a phone one coin of 30,000 sat, and four payments on its own mined commitment.
func claimsItsLargestPayment(t *testing.T, market float64) bool {
	w := coinless(t, ln.SatPerVByte(5))
	w.Fund([]*rig.Node{w.payee.Node}, 30_000)
	var held []*rig.Payment
	for _, amount := range []ln.Sat{70_000, 60_000, 25_000, 24_000} {
		p, _ := w.hold(amount)
		held = append(held, p)
	}
	w.hub.Stop()
	w.payee.Wire.Cut()
	for _, p := range held {
		p.Settle()
	}
	w.forceClose(w.payee)
	w.payee.Stop()
	w.Mine(1)
	w.Chain.SetFeeRate(ln.SatPerVByte(market))
	w.payee.Restart()
	w.Mine(144)
	mined, _ := w.minedSpend(w.outputOf(w.closedBy(w.payee), 70_000))
	return mined != 0
}

func TestOpenBugACoinThatIsShortForABatchOfClaimsPaysForNoneOfThem(t *testing.T) {
	t.Parallel()
	require.True(t, claimsItsLargestPayment(t, 25))
	openbugs.Expect(t, "batch-2", claimsItsLargestPayment(t, 40), "the coin pays for the largest claims")
}
