package replica

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// slept returns what the clock reads after a sleep: the wall reading has moved, and the monotonic one has not.
// Package time cannot make such a value. It keeps the wall's seconds from bit 30 of the first word.
func slept(t *testing.T, before time.Time, sleep time.Duration) time.Time {
	after := before
	*(*uint64)(unsafe.Pointer(&after)) += uint64(sleep/time.Second) << 30
	require.Zero(t, after.Sub(before))
	require.Equal(t, sleep, after.Round(0).Sub(before))
	return after
}

func TestATimerSetForADateGivesWayAfterASleep(t *testing.T) {
	var a alarm
	now := time.Now()
	require.True(t, a.advance(now, now.Round(0).Add(time.Hour)))
	now = slept(t, now, 2*time.Hour)
	require.True(t, a.advance(now, now.Add(3*time.Second)), "the timer has an hour to run")
	require.False(t, a.advance(now, now.Round(0).Add(time.Minute)))
	require.True(t, a.advance(now, now.Round(0).Add(time.Second)))
	require.Equal(t, time.Second, a.at.Sub(now))
}
