package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/electrum"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/recovery/channels"
)

const (
	// birthdaySlack allows for a clock that was fast when the seed was made.
	birthdaySlack = 48 * time.Hour
	// birthdayPatience bounds the wait for the chain server.
	birthdayPatience = 2 * time.Minute
	// A given height is checked against the firstAddresses of each branch, for at most firstUsePatience.
	firstAddresses, firstUsePatience = 20, 30 * time.Second
)

// RestoreHeight returns the height from which a restored seed's money is to be looked for. The settings may name one, which is
// lowered if the chain servers show that it may be too high. unchecked says that they could not, so that the first start must ask again.
func RestoreHeight(ctx context.Context, cfg *config.Config, seed keys.Root) (height int64, unchecked bool, err error) {
	given := cfg.Wallet.RestoreHeight
	if given == 0 {
		height, err = birthHeight(ctx, cfg, seed)
		return height, false, err
	}
	if given <= 1 || !cfg.Chain.Light() && !hasBirthday(cfg, seed) {
		return given, false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, firstUsePatience)
	defer cancel()
	source, err := dialServers(ctx, cfg, chainConfig(cfg, nil, nil), "")
	if err != nil {
		return given, true, nil // A height is also given for a restore with no server in reach.
	}
	defer source.Close()
	first, answered := firstUse(ctx, cfg, seed, source, given)
	if served, err := firstServed(ctx, source, first, given); err != nil || served > first {
		return given, true, nil
	}
	return first, !answered || first > int64(source.Tip().Height)+1, nil
}

// restoreHeight is that of a start, which makes the check that init could not.
func (s Setup) restoreHeight(ctx context.Context, source Chain, log *slog.Logger) (int64, error) {
	height, unchecked := s.Dir.RestoreHeight(s.Config)
	if height == 0 && s.Dir.SeedMayBeUsed() {
		used, err := s.usedBefore(ctx, source)
		if err != nil {
			return 0, fmt.Errorf("cannot ask the chain server whether the seed has been used; start again: %w", err)
		}
		if used == 0 && s.Dir.SeedIsUnvouched() && !s.Config.Chain.Light() {
			return 0, s.Dir.BeganUnchecked(int64(source.Tip().Height))
		}
		if used == 0 {
			return 0, s.Dir.CheckedRestoreHeight(0, 0, false)
		}
		log.Warn("the seed may have had a node before, so this one is restored from it")
		height, unchecked = used, true
	}
	if !unchecked {
		return height, nil
	}
	given := height
	height, _ = firstUse(ctx, s.Config, s.seed, source, given) // A server that is in reach and refuses may do so for good.
	if tip := source.Tip().Height; height > int64(tip)+1 {
		return 0, fmt.Errorf("the chain server is at height %d, so it cannot check wallet.restore_height yet; start again once it has caught up", tip)
	}
	served, err := firstServed(ctx, source, height, given)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return 0, fmt.Errorf("cannot check wallet.restore_height with the chain server; start again: %w", err)
	}
	pruned := served > height
	if pruned {
		log.Warn("the chain server lacks the first blocks since the seed's birthday; to find any coins in them, restore again with a server that has them",
			"birthday_height", height, "oldest_served", served, "read_from", given)
		// The oldest block is the next to be pruned, and a node that still needs it then is stuck.
		height = given
	}
	return height, s.Dir.CheckedRestoreHeight(s.Config.Wallet.RestoreHeight, height, pruned)
}

// usedBefore returns a height by which a seed that was passed off as new may have had money, or zero. An app that has been installed again
// finds its words in the key store and no directory. A light phone can ask its servers, and any other has only the birthday to go by.
func (s Setup) usedBefore(ctx context.Context, source Chain) (int64, error) {
	tip := source.Tip().Height
	if tip == 0 { // A node that begins with no server reads the whole chain.
		return 0, nil
	}
	if light, ok := source.(*electrum.Client); ok {
		ctx, cancel := context.WithTimeout(ctx, firstUsePatience)
		defer cancel()
		paid, err := light.QuickFirstUse(ctx, firstScripts(s.Config, s.seed))
		return int64(min(paid, tip)), err
	}
	if made, _ := s.Dir.Made(); hasBirthday(s.Config, s.seed) && (s.Dir.SeedIsUnvouched() || made.Sub(s.seed.Birthday()) > birthdaySlack) {
		return int64(tip), nil
	}
	return 0, nil
}

// firstScripts returns those that a phone's first money is paid to: its first addresses, and its balance in a peer's commitment.
func firstScripts(cfg *config.Config, seed keys.Root) [][]byte {
	ring := seed.Ring(cfg.Consensus())
	scripts := channels.PhonePayouts(ring)
	for index := range uint32(firstAddresses) {
		for _, change := range []bool{false, true} {
			scripts = append(scripts, bolt3.KeyOutput(curve.Public(ring.Wallet(change, index))))
		}
	}
	return scripts
}

// firstServed raises a height past the blocks that a Bitcoin node has pruned, but not past the given one.
func firstServed(ctx context.Context, source Chain, height, given int64) (int64, error) {
	full, ok := source.(*chain.Client)
	if !ok {
		return height, nil
	}
	ctx, cancel := context.WithTimeout(ctx, birthdayPatience)
	defer cancel()
	served, err := full.FirstServed(ctx, int32(height), int32(given))
	return int64(served), err
}

func hasBirthday(cfg *config.Config, seed keys.Root) bool {
	return !seed.Birthday().IsZero() && cfg.Consensus().Public()
}

// firstUse returns the earliest of the given height, that of the seed's birthday, and that at which a light phone's servers list its first scripts as paid.
func firstUse(ctx context.Context, cfg *config.Config, seed keys.Root, source Chain, given int64) (height int64, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, firstUsePatience)
	defer cancel()
	height, answered = given, true
	if light, ok := source.(*electrum.Client); ok {
		paid, err := light.FirstUse(ctx, firstScripts(cfg, seed)) // One server's answer is better than none.
		height, answered = min(height, cmp.Or(int64(paid), height)), err == nil
	}
	if hasBirthday(cfg, seed) {
		born := source.HeightSince(ctx, seed.Birthday().Add(-birthdaySlack))
		return min(height, cmp.Or(int64(born), height)), true
	}
	return height, answered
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
