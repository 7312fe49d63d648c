package chain

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFailedTurnIsRetriedBeforeTheServerCountsAsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		signal := make(chan struct{}, 1)
		signal <- struct{}{}
		began := time.Now()
		var turnsMs []int64
		c := &Client{log: slog.New(slog.DiscardHandler)}
		c.repeat(ctx, "testing", 10*time.Second, signal, func(context.Context) error {
			turnsMs = append(turnsMs, time.Since(began).Milliseconds())
			if time.Since(began) < 3*time.Second {
				return errors.New("the radio is not up yet")
			}
			return nil
		})
		require.Equal(t, []int64{0, 250, 750, 1750, 3750, 10_000, 20_000}, turnsMs[:min(7, len(turnsMs))])
	})
}
