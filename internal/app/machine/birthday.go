package machine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/keys"
)

const (
	// birthdaySlack allows for a clock that was fast when the seed was made.
	birthdaySlack = 48 * time.Hour
	// birthdayPatience bounds the wait for the chain server.
	birthdayPatience = 2 * time.Minute
)

// RestoreHeight returns the height from which a restored seed's money is to be looked for. On a public network it asks the
// chain server for the height of the seed's birthday. A seed without one must be searched for from the first block.
func RestoreHeight(ctx context.Context, cfg *config.Config, seed keys.Root) (int64, error) {
	born := seed.Birthday()
	if born.IsZero() || !cfg.Consensus().Public() {
		return 1, nil
	}
	since := born.Add(-birthdaySlack)
	if since.After(time.Now()) {
		return 0, fmt.Errorf("the seed's birthday, %s, is in the future, so this clock is wrong or the one that made it was", born.Format(time.DateOnly))
	}
	ctx, cancel := context.WithTimeoutCause(ctx, birthdayPatience, errors.New("the chain server is too slow"))
	defer cancel()
	source, err := DialChain(ctx, cfg, nil)
	if err != nil {
		return 0, fmt.Errorf("cannot look up the height of the seed's birthday, %s: %w", born.Format(time.DateOnly), err)
	}
	defer source.Close()
	if height := source.HeightSince(ctx, since); height != 0 {
		return int64(height), nil
	}
	return int64(max(1, source.Tip().Height)), nil
}
