package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
)

func TestOpenBugAClaimWaitsForPaymentsThatItsCoinCannotSave(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 60, 25_000, 150_000, 175_000, 175_001, 175_002, 175_003)
	w.Mine(1)
	w.runBriefly(false, func() {})
	w.Mine(1)
	openbugs.Expect(t, "wright-1, hooper-3", w.minedSpendOf(payment), "a claim is made while its coin covers its fee")
}

func TestOpenBugAClaimThatCanWaitOutbidsAStuckChild(t *testing.T) {
	t.Parallel()
	w, payment := besideAnUnminedClose(t, 50, 500_000, 80_000, 600_000)
	market := ln.SatPerVByte(65)
	w.Chain.SetFeeRate(market)
	for range 8 {
		w.Mine(1)
		w.runBriefly(false, func() {})
	}
	require.True(t, w.minedSpendOf(payment))
	var fee ln.Sat
	for _, claim := range w.Chain.Spenders(payment) {
		fee = max(fee, claim.Fee)
	}
	openbugs.ExpectOver(t, "wright-3", fee, market.Fee(claimWeight), 36_000, "a claim with time left pays the market")
}
