package risk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/money/risk"
)

func TestTheHeightsOfAnHTLC(t *testing.T) {
	for _, c := range []struct {
		windowed                        bool
		mined, lastSafe, claim, timeout int32
	}{
		{false, 500, 1000, 1000, 1012},
		{false, 2000, 1000, 1000, 1012},
		{true, 857, 1000, 1000, 1012},
		{true, 858, 1001, 1000, 1013},
		{true, 990, 1133, 1008, 1145},
		{true, 2000, 2143, 2018, 2155},
	} {
		lock := risk.Timelock{Expiry: 1000, Windowed: c.windowed}
		got := []int32{lock.LastSafeBlock(c.mined), lock.ClaimTarget(c.mined), lock.TimeoutTarget(c.mined)}
		require.Equal(t, []int32{c.lastSafe, c.claim, c.timeout}, got, c)
	}
}

func TestACommitmentThatIsOnTimeLetsTheTimeoutBeOnTime(t *testing.T) {
	f := risk.Forward{Timelock: risk.Timelock{Expiry: 1000, Windowed: true}, Slack: 288}
	require.Equal(t, []int32{1144, 1288}, []int32{f.CommitmentBy(), f.TimeoutBy()})
	require.Equal(t, f.TimeoutBy(), f.LastSafeBlock(f.CommitmentBy())+1)
	f.Windowed = false
	require.Equal(t, f.TimeoutBy(), f.CommitmentBy())
}

func TestAnUnrecordedForwardIsGivenUpAfterAnyWindowAndBeforeItsIncomingHTLCExpires(t *testing.T) {
	for delta := int32(risk.MinExpiryDelta); delta <= 1008; delta++ {
		plain, windowed := risk.UnrecordedForward(1000, delta), risk.UnrecordedForward(1000, delta+144)
		require.Less(t, plain.GiveUpAt(), plain.TimeoutBy())
		require.EqualValues(t, 1156, windowed.GiveUpAt())
	}
	require.EqualValues(t, 1012, risk.UnrecordedForward(1000, risk.DefaultExpiryDelta).GiveUpAt())
}
