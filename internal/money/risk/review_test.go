package risk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulator does not follow leases, so it would excuse this close for any phone with no reserve.
func TestALeaseSparesAChannelTheCloseAheadOfARise(t *testing.T) {
	t.Parallel()
	h := incoming(150_000)
	h.State = Settled
	p := hubAt(16).list(1, h)
	p.Coinless, p.Forwards, p.Held = true, false, perVByte(20)
	calm := perVByte(10)

	p.Coins = p.CoinsNeeded() - 1
	require.True(t, Default.CannotWait(p, h.Amount, calm))
	p.Coins++
	require.False(t, Default.CannotWait(p, h.Amount, calm))
}
