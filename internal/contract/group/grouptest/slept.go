package grouptest

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// Slept returns what the clock reads after a sleep: the wall reading has moved, and the monotonic one has not.
// Package time cannot make such a value. It keeps the wall's seconds from bit 30 of the first word.
func Slept(t *testing.T, before time.Time, sleep time.Duration) time.Time {
	after := before
	*(*uint64)(unsafe.Pointer(&after)) += uint64(sleep/time.Second) << 30
	require.Zero(t, after.Sub(before))
	require.Equal(t, sleep, after.Round(0).Sub(before))
	return after
}

// SetClock changes the date as a host's owner does: from then on the clock has a monotonic reading, which does not jump.
func (w *World) SetClock(t *testing.T, by time.Duration) {
	if !w.monotonic {
		host := time.Now()
		w.now, w.monotonic = host.Add(w.now.Sub(host)), true
	}
	w.now = Slept(t, w.now, by)
}
