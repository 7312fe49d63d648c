package monitor

import (
	"bytes"
	"context"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGrowingProcessWarnsBeforeItsLimitAndThenOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged bytes.Buffer
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
		defer cancel()
		warnOfMemory(ctx, slog.New(slog.NewTextHandler(&logged, nil)), func() memory {
			return memory{resident: 10 * uint64(time.Since(began)/time.Second), limit: 1000}
		})
		lines := strings.Split(strings.TrimSpace(logged.String()), "\n")
		require.Len(t, lines, 2)
		require.Contains(t, lines[0], "resident_bytes=800 limit_bytes=1000")
	})
}

func TestMemoryIsMeasured(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc")
	}
	m := measureMemory()
	require.Positive(t, m.resident)
	require.Greater(t, m.limit, m.resident)
}
