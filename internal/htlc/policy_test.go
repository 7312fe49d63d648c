package htlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/ln"
)

func TestOnlyTheLatestFormerPoliciesAreKept(t *testing.T) {
	var p Policies
	now := time.Unix(1, 0)
	for fee := range ln.Msat(100) {
		p.Change(ln.Policy{BaseFee: fee + 1}, now)
	}
	require.EqualValues(t, 100-maxFormer, p.LeastFee(0, now))
	require.EqualValues(t, 100, p.LeastFee(0, now.Add(HintGrace)))
}
