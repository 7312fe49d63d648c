package commitments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/ln"
)

func TestACommitmentMustHaveAnOutput(t *testing.T) {
	leaving := func(left ln.Sat) error {
		opener, other := newPair(t)
		opener.ours, other.ours = capacity.Msat(), 0
		rate := bolt3.RateFor(capacity-left, 0)
		opener.SetRate(rate)
		require.NoError(t, other.ReceiveRate(rate))
		return other.Accept(opener.SignNext(nil))
	}
	require.NoError(t, leaving(546))
	require.ErrorContains(t, leaving(540), "no output")
}
