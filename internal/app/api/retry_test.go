package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAHubsWordOnWhenToRetryReachesTheCaller(t *testing.T) {
	err := wireError(&op.Error{Code: op.Busy, RetryAfter: 4100 * time.Millisecond})
	require.EqualValues(t, 4100, Detail(err).GetRetryAfterMs())
	require.Equal(t, "5", err.Meta().Get("Retry-After"))
	require.EqualValues(t, 1000, errorMessage(&op.Error{Code: op.Busy}).GetRetryAfterMs())
}
