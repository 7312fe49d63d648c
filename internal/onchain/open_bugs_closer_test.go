package onchain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestOpenBugACoinThatIsShortForABatchClaimsNoneOfIt(t *testing.T) {
	claimsLargest := func(t *testing.T, coin ln.Sat) bool {
		w := newWorld(t)
		w.bob.free = nil
		w.bob.receive(coin)
		w.mine(1)
		for _, amount := range []ln.Sat{70_000, 60_000, 15_000, 15_000} {
			w.alice.offer(amount, 40)
		}
		w.bob.close()
		w.mine(1)
		w.chain.SetFeeRate(40 * 250)
		for _, p := range w.payments {
			require.True(t, w.bob.closer.Fulfil(p.id, p.preimage))
		}
		w.mineTo(int32(w.payments[0].expiry))
		return slices.ContainsFunc(w.bob.closer.state.Outputs, func(o output) bool { return o.Amount == 70_000 && o.SpentAt != 0 })
	}
	t.Run("a coin for all", func(t *testing.T) { require.True(t, claimsLargest(t, 40_000)) })
	t.Run("a coin for three of four", func(t *testing.T) {
		openbugs.Expect(t, "batch-2", claimsLargest(t, 30_000), "the largest HTLC is claimed before it expires")
	})
}
