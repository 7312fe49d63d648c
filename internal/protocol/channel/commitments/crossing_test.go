package commitments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

func TestACommitmentMustHaveAnOutput(t *testing.T) {
	leaving := func(left ln.Sat) error {
		opener, other := newPair(t)
		opener.ours, other.ours = capacity.Msat(), 0
		rate := bolt3.RateFor(capacity-left, 0)
		opener.SetRate(rate)
		require.NoError(t, other.ReceiveRate(rate))
		return other.checkAndAccept(opener.signed(opener.SignNext))
	}
	require.NoError(t, leaving(546))
	require.ErrorContains(t, leaving(540), "no output")
}
