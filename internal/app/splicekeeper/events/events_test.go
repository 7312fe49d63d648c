package events

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/webhook"
)

func TestAnEventIsRepeatedOnceAMinuteAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		s := NewSink(slog.New(slog.NewTextHandler(&log, nil)), "", webhook.Secret{})
		for range 150 {
			s.Repeat("sponsor", "a", nil)
			time.Sleep(time.Second)
			synctest.Wait()
		}
		require.Equal(t, 3, strings.Count(log.String(), "sponsor"))
	})
}

func TestRepeatsKeepNoOtherEventWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSink(slog.New(slog.DiscardHandler), "https://example.invalid", webhook.Secret{})
		for n := range 2 * maxQueued {
			s.Repeat("sponsor", fmt.Sprint(n%16), nil)
		}
		require.Len(t, s.repeated, 16)
		for n := range 2 * maxQueued {
			s.Repeat("sponsor", fmt.Sprint(n), nil)
		}
		s.Raise("breach", nil)
		first, _ := s.next(t.Context())
		require.Contains(t, string(first.Body), "breach")
	})
}
