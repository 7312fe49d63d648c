package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHubAddsAllButTwoRoundTripsWithEachPeer(t *testing.T) {
	s := newScene()
	s.plan.Warmup = sec(2)
	s.plan.Peers[0].RTT, s.plan.Peers[1].RTT = sec(0.06), sec(0.02)
	s.pay(1, 1.9)
	s.pay(3, 3.2)
	s.pay(4, 4.21)
	s.pay(4, 4.46)
	r, _ := s.judge()
	require.Equal(t, [2]Millis{Millis(sec(0.05)), Millis(sec(0.3))}, [2]Millis{r.P50Added, r.P99Added})
	require.Equal(t, Millis(sec(0.74)), r.Timeline[1].P99Added)
}
