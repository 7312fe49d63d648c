package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAPayerWaitsAsLongAsARefusalAsks(t *testing.T) {
	p, busy := new(process), &op.Error{Code: op.Busy, RetryAfter: 3 * time.Second}
	require.Equal(t, busy.RetryAfter, p.retryDelay(longestRetry, busy))
	require.InEpsilon(t, longestRetry, p.retryDelay(longestRetry, &op.Error{Code: op.Paused}), retryJitter)
	p.ignoreRetryAfter = true
	require.InEpsilon(t, longestRetry, p.retryDelay(longestRetry, busy), retryJitter)
}
