package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/keys"
)

const (
	// birthdaySlack allows for a clock that was fast when the seed was made.
	birthdaySlack = 48 * time.Hour
	// birthdayPatience bounds the wait for the chain server.
	birthdayPatience = 2 * time.Minute
	// A given height is checked against the firstAddresses of each branch, for at most firstUsePatience.
	firstAddresses, firstUsePatience = 20, 30 * time.Second
)

// RestoreHeight returns the height from which a restored seed's money is to be looked for. The settings may name one,
// which is lowered if the chain servers show that it may be too high.
func RestoreHeight(ctx context.Context, cfg *config.Config, seed keys.Root) (int64, error) {
	switch given := cfg.Wallet.RestoreHeight; {
	case given == 0:
		return birthHeight(ctx, cfg, seed)
	case given > 1 && cfg.Chain.Light():
		return min(given, cmp.Or(int64(firstUse(ctx, cfg, seed)), given)), nil
	case given > 1 && hasBirthday(cfg, seed):
		return min(given, cmp.Or(int64(servedBirthday(ctx, cfg, seed)), given)), nil
	default:
		return given, nil
	}
}

func hasBirthday(cfg *config.Config, seed keys.Root) bool {
	return !seed.Birthday().IsZero() && cfg.Consensus().Public()
}

// servedBirthday returns the height of the seed's birthday, or zero if the Bitcoin node is out of reach or has pruned that block.
func servedBirthday(ctx context.Context, cfg *config.Config, seed keys.Root) int32 {
	ctx, cancel := context.WithTimeout(ctx, firstUsePatience)
	defer cancel()
	source, err := dialNode(ctx, cfg, chainConfig(cfg, nil, nil))
	if err != nil {
		return 0
	}
	defer source.Close()
	if height := source.HeightSince(ctx, seed.Birthday().Add(-birthdaySlack)); source.Serves(ctx, height) {
		return height
	}
	return 0
}

// firstUse asks a light phone's servers when the seed's first addresses were paid, or for its birthday if that is earlier.
// It returns zero if there is neither, or if no server is in reach: a height is also given for such a restore.
func firstUse(ctx context.Context, cfg *config.Config, seed keys.Root) int32 {
	ctx, cancel := context.WithTimeout(ctx, firstUsePatience)
	defer cancel()
	source, err := dialElectrum(ctx, cfg, chainConfig(cfg, nil, nil), "")
	if err != nil {
		return 0
	}
	defer source.Close()
	var scripts [][]byte
	ring := seed.Ring(cfg.Consensus())
	for index := range uint32(firstAddresses) {
		for _, change := range []bool{false, true} {
			scripts = append(scripts, bolt3.KeyOutput(curve.Public(ring.Wallet(change, index))))
		}
	}
	height, _ := source.FirstUse(ctx, scripts) // One server's answer is better than none.
	if hasBirthday(cfg, seed) {
		born := source.HeightSince(ctx, seed.Birthday().Add(-birthdaySlack))
		return min(cmp.Or(born, height), cmp.Or(height, born))
	}
	return height
}

// birthHeight asks the chain server for the height of the seed's birthday, on a public network. A seed without one must be
// searched for from the first block.
func birthHeight(ctx context.Context, cfg *config.Config, seed keys.Root) (int64, error) {
	if !hasBirthday(cfg, seed) {
		return 1, nil
	}
	born := seed.Birthday()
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
