package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestACoinsReturnCountsTowardItsSplicesFeeLimit(t *testing.T) {
	t.Parallel()
	// The return costs about half the quote, and the replacement of the dead candidate as much as the quote.
	for quarters, want := range map[ln.Sat]op.SpliceStatus{5: op.SpliceQueued, 8: op.SpliceFailed, 12: op.SpliceLocked} {
		w, alice, bob := standardPair(t)
		funds := func() ln.Sat { return alice.Wallet().Spendable + alice.View().Local.Sat() }
		before := funds()
		request := op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: 300_000, Mode: op.SpliceNow}
		request.FeeLimit = quarters * rig.Ask[op.SpliceQuote](alice.Node, rig.Ask[op.PriceSplice](alice.Node, &op.QuoteSplice{Request: request})).Fee / 4
		bob.Out.HoldAt(lnwire.TypeTxSignatures)
		rig.Ask[op.Splice](alice.Node, &request)
		w.Run()
		alice.Wire.Cut()
		w.Mine(145) // The return is mined, and not final.
		for range 3 {
			reunite(w)
		}
		rig.Equal(w, "status", alice.Splice().Status, want)
		w.Must(before-funds() <= request.FeeLimit, "a splice-in costs no more than its limit", before-funds(), request.FeeLimit)
		paysBothWays(alice)
		if want == op.SpliceQueued {
			w.Must(alice.View().Alarm != "", "the user hears that it needs a higher limit")
			alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 2 * market, FeeLimit: 4 * request.FeeLimit})
			reunite(w)
			reunite(w)
		}
		alice.Agree(0)
	}
}

func TestACheapReturnLeavesTheRestOfTheLimitToTheReplacement(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: 300_000, Mode: op.SpliceNow, FeeLimit: 12_000})
	w.Run()
	alice.Wire.Cut()
	w.Mine(36)
	w.Chain.SetFeeRate(ln.SatPerVByte(200))
	w.Mine(1)
	rig.Equal(w, "the cancel", cancelling(w, alice), op.NoAnswer)
	w.Heal()
	w.Advance(rest)
	w.Chain.SetFeeRate(market)
	for range 3 {
		reunite(w)
	}
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceCancelled)
	alice.Agree(0)
}
