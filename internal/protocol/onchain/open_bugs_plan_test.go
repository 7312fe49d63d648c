package onchain_test

import (
	"testing"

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
