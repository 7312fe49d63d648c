package htlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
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

func TestAFormerDeltaHasAFloor(t *testing.T) {
	now := time.Unix(1e9, 0)
	for former, want := range map[uint16]uint16{34: 145, 144: 145, 200: 200, 400: 289} {
		p := Policies{Current: ln.Policy{ExpiryDelta: former}}
		p.Change(ln.Policy{ExpiryDelta: 289}, now)
		require.Equal(t, want, p.LeastExpiryDelta(now))
		p.StrictDelta = true
		require.EqualValues(t, 289, p.LeastExpiryDelta(now))
	}
}
