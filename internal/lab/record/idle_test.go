package record_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/rig"
)

// The audit reads the two ends of a channel at different moments, so nothing may happen once both have been seen idle.
func TestAnIdleChannelSignsNothingMore(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 1, rig.Options{})
	phone := phones[0]
	phone.Wire.Cut()
	w.Run()
	before := phone.View()
	phone.SetFeeRate(3 * before.CommitFeeRate)
	phone.Far.SetFeeRate(3 * before.CommitFeeRate)
	phone.Wire.Connect()
	w.Run()
	for limit := w.Now().Add(time.Minute); !record.Idle(phone.View()) || !record.Idle(phone.Far.View()); w.Advance(100 * time.Millisecond) {
		require.True(t, w.Now().Before(limit), "the channel never becomes idle")
	}

	idle := phone.View()
	w.Advance(time.Minute)
	w.Mine(1)
	require.Greater(t, phone.View().CommitFeeRate, before.CommitFeeRate)
	require.Equal(t, idle.LocalNumber, phone.View().LocalNumber)
	require.Equal(t, idle.LocalNumber, phone.Far.View().RemoteNumber)
}
