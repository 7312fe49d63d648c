package onchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// The market jumps after the outputs are in. The commitment lacks more of the market's rate than the payment is worth, so Bob pays for no child.
func TestOpenBugAJumpInFeesPricesOutTheCloseOfABloatedCommitment(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.states[0].of = [2]ln.Sat{aliceStart + bobStart, 0}
	p := w.alice.offer(400_000, 18).reveal()
	for range 480 {
		w.alice.offer(600, 500)
	}
	w.chain.SetFeeRate(ln.SatPerVByte(50))
	w.bob.close()
	w.mineTo(int32(p.expiry))
	openbugs.Expect(t, "money-3", w.bob.status.Pending >= p.amount, "a payment is claimed before its payer can take it back", w.bob.status.Outpriced)
}

func TestOpenBugAPinnedPenaltyWaitsWithoutEnd(t *testing.T) {
	w := newWorld(t)
	w.bob.offer(900_000, 1).fulfil()
	pin := w.pinPenalty()
	w.mine(patience)
	openbugs.Expect(t, "guile-5", !w.chain.Output(pin.TxIn[0].PreviousOutPoint).Unspent, "a revoked HTLC is collected within a week")
}

func TestOpenBugOutputsAddedAfterAPaymentCostMostOfIt(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.states[0].of = [2]ln.Sat{aliceStart + bobStart, 0}
	p := w.alice.offer(100_000, 18).reveal()
	for range 400 {
		w.alice.offer(600, 500)
	}
	w.bob.close()
	w.mineTo(int32(p.expiry))
	require.Equal(t, p.amount, w.bob.status.Pending)
	openbugs.Expect(t, "core-4", w.bob.fees() <= p.amount/2, "enforcing a plain payment costs at most half of it", w.bob.fees())
}

func TestOpenBugAParkedCommitmentWithLittleToPunishOutlastsAnHTLC(t *testing.T) {
	const reserve ln.Sat = 2000
	w := newWorld(t)
	w.feeRate, w.bob.free = 300, nil
	w.chain.SetFeeRate(ln.SatPerVByte(20))
	w.states[0].of = [2]ln.Sat{reserve, aliceStart + bobStart - reserve}
	w.advance().of = [2]ln.Sat{aliceStart, bobStart}
	p := w.alice.offer(900_000, 18).reveal()
	parked := w.alice.commitment(0, w.fundings[0])
	require.NoError(t, w.chain.Submit(parked))
	w.bob.close()
	for w.height() < int32(p.expiry) {
		w.bob.closer.Overhear(parked)
		w.bob.act()
		w.mine(1)
	}
	openbugs.Expect(t, "spike-2", w.bob.status.Kind != Unspent, "the channel is closed before a plain HTLC expires")
}
