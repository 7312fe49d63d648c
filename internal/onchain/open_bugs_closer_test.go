package onchain

import (
	"testing"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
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
