package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// settle runs a slack for some time against a machine whose use depends on it.
func (s *slack) settle(span time.Duration, late time.Duration, use func(share float64) float64) float64 {
	for range span / probeEvery {
		s.observe(probeEvery, use(s.share()), late)
	}
	return s.share()
}

func TestRestsShrinkUntilHalfTheCoresAreUsed(t *testing.T) {
	var s slack
	idle, full := func(float64) float64 { return 0.1 }, func(float64) float64 { return 0.95 }
	require.InDelta(t, mostSlack, s.settle(time.Second/2, 0, idle), 0)
	require.Zero(t, s.settle(time.Second/2, 0, full), "a burst ends it")
	require.InDelta(t, mostSlack, s.settle(time.Second/2, 0, idle), 0, "it returns just after")
	require.Zero(t, s.settle(time.Second/2, fullLateness, idle), "other programs have the cores")
	require.InDelta(t, 0.4, s.settle(5*time.Second, 0, func(share float64) float64 { return 0.3 + share/2 }), 0.01)
}

func TestAMachineSpendsNoSlackInAFailover(t *testing.T) {
	var h Host
	h.slack.settle(time.Second, 0, func(float64) float64 { return 0.1 })
	require.False(t, h.ShortOfCPU())
	h.pulses.failingOver.Store(true)
	require.Zero(t, h.spareSlack())
	require.True(t, h.ShortOfCPU())
}
