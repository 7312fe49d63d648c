package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAClaimThatWaitsForALargerCloseIsLostInARise(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 60, 25_000, 150_000, 700_000)
	w.Mine(1)
	w.runBriefly(false, func() {})
	w.Mine(1)
	w.Chain.SetFeeRate(ln.SatPerVByte(120))
	for range 5 {
		w.Mine(runGap)
		w.runBriefly(false, func() {})
	}
	w.Mine(1)
	openbugs.Expect(t, "hooper-3", w.minedSpendOf(payment), "a claim is made while its coin covers its fee")
}

// This is TestAClaimThatCanWaitLetsAChildFollowARise with the phone off for the first blocks of the rise.
func TestOpenBugAClaimThatCanWaitEvictsAChildThatBlocksHavePassedOver(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 50, 500_000, 80_000, 600_000)
	market := ln.SatPerVByte(65)
	w.Chain.SetFeeRate(market)
	w.Mine(4)
	for range 8 {
		w.Mine(1)
		w.runBriefly(false, func() {})
	}
	require.True(t, w.minedSpendOf(payment))
	openbugs.ExpectOver(t, "wright-3", w.Chain.Spenders(payment)[0].Fee, market.Fee(claimWeight), 33_000, "a claim with time left pays the market")
}
