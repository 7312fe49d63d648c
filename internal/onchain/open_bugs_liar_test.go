package onchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
)

func TestOpenBugAHighLiarBurnsHalfOfALateClaim(t *testing.T) {
	const amount ln.Sat = 400_000
	feeAfter := func(t *testing.T, blocks int) ln.Sat {
		w := owedToALightPhone(t, amount)
		honest := ln.SatPerVByte(5)
		w.bob.estimate, w.bob.dearest, w.bob.lightRun = honest, ln.SatPerVByte(5000), 1
		w.bob.nap(blocks, honest, honest)
		w.mine(1)
		return w.bob.feeOfClaim(amount)
	}
	t.Run("not before the deadline", func(t *testing.T) { require.LessOrEqual(t, feeAfter(t, 24), amount/20) })
	fee := feeAfter(t, 1000)
	require.LessOrEqual(t, fee, amount/2)
	openbugs.Expect(t, "auction-6", fee <= amount/20, "a liar costs at most 5% of a claim that is first bid long after its deadline", fee)
}

func TestOpenBugASecondRunQuadruplesABidThatMissedNoBlock(t *testing.T) {
	const amount ln.Sat = 900_000
	w := owedToALightPhone(t, amount)
	phone, honest := w.bob, ln.SatPerVByte(5)
	phone.estimate, phone.dearest, phone.lightRun = honest, ln.SatPerVByte(5000), 1
	w.chain.SetFeeRate(honest)
	old := w.height() + 3
	w.mine(30)
	for _, shown := range []int32{old, w.height()} { // by the liar, and then by the honest server
		for phone.cursor.Height < shown {
			b := w.chain.Block(phone.cursor.Height + 1)
			phone.cursor = b.Cursor
			phone.closer.Connect(b)
		}
		phone.backlog, phone.shownTip = shown, shown
		phone.act()
		require.Positive(t, phone.highestBid().Fee)
		require.LessOrEqual(t, phone.highestBid().Fee, amount/20)
	}
	phone.lightRun++
	phone.restart()
	phone.act()
	w.mine(1)
	fee := phone.feeOfClaim(amount)
	require.LessOrEqual(t, fee, amount/5)
	openbugs.Expect(t, "auction-4", fee <= amount/20, "a liar costs at most 5% of a claim whose bid has missed no block", fee)
}
