package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAnOperatorsCommandWaitsForLateReports(t *testing.T) {
	for name, c := range map[string]struct {
		refusal         op.Code
		reported, takes time.Duration
	}{
		"a late report":       {op.Busy, time.Second, time.Second},
		"a machine that died": {op.Busy, time.Hour, reportPatience},
		"a lasting refusal":   {op.Conflict, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, refusal := time.Now(), op.Errorf(c.refusal, "machine 2 has not joined")
				_, err := onceReported(t.Context(), func() (int, error) {
					if time.Since(began) < c.reported {
						return 0, refusal
					}
					return 9, nil
				})
				require.Equal(t, c.takes, time.Since(began))
				require.Equal(t, c.takes == c.reported, err == nil, err)
			})
		})
	}
}
