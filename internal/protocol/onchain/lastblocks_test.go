package onchain

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

// The preimage comes so late that the first bid is the last, and the next block needs more than the estimate.
func TestAClaimInItsLastBlockStartsAheadOfTheMarket(t *testing.T) {
	for _, ours := range []bool{true, false} {
		t.Run(fmt.Sprint("on our commitment: ", ours), func(t *testing.T) {
			w := newWorld(t)
			p := w.alice.offer(7_384, 18)
			if ours {
				w.bob.close()
			} else {
				w.bob.watch(w.bob.latest())
				w.alice.close()
			}
			w.mineTo(int32(p.expiry) - 1)
			p.reveal()
			w.chain.SetFeeRate(market * 19 / 10)
			w.mine(1)
			require.Equal(t, []ln.Sat{7_384}, w.bob.claimedHTLCs())
		})
	}
}

// The market rises by half before each of the two blocks that are left.
func TestACloseInAnHTLCsLastBlocksStartsAheadOfTheMarket(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	p := w.alice.offer(90_000, 18)
	p.reveal()
	w.mineTo(int32(p.expiry) - 2)
	w.bob.close()
	for range 2 {
		w.chain.SetFeeRate(w.chain.FeeRate() * 3 / 2)
		w.mine(1)
	}
	require.Equal(t, []ln.Sat{90_000}, w.bob.claimedHTLCs())
}
