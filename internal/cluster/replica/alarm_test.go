package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group/grouptest"
)

func TestATimerSetForADateGivesWayAfterASleep(t *testing.T) {
	var a alarm
	now := time.Now()
	require.True(t, a.advance(now, now.Round(0).Add(time.Hour)))
	now = grouptest.Slept(t, now, 2*time.Hour)
	require.True(t, a.advance(now, now.Add(3*time.Second)), "the timer has an hour to run")
	require.False(t, a.advance(now, now.Round(0).Add(time.Minute)))
	require.True(t, a.advance(now, now.Round(0).Add(time.Second)))
	require.Equal(t, time.Second, a.at.Sub(now))
}
