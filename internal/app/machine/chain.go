package machine

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/chain/electrum"
)

// hubQuorum keeps any one peer from blinding a hub. A phone has only its hub to ask.
const hubQuorum = 2

// mainnetTipAge is a gap between blocks that comes by chance about once in a thousand years.
const mainnetTipAge = 3 * time.Hour

// Chain is a client of a Bitcoin node, or of a light phone's Electrum servers.
type Chain interface {
	chain.Source
	HeightSince(ctx context.Context, t time.Time) int32
	Close()
}

// DialChain connects to the chain server that the settings name, and checks them against its chain.
func DialChain(ctx context.Context, cfg *config.Config, log *slog.Logger) (Chain, error) {
	return dialChain(ctx, cfg, log, nil, "")
}

func dialServers(ctx context.Context, cfg *config.Config, settings chain.Config, dir config.Dir) (Chain, error) {
	if cfg.Chain.Light() {
		return dialElectrum(ctx, cfg, settings, dir)
	}
	return dialNode(ctx, cfg, settings)
}

func dialChain(ctx context.Context, cfg *config.Config, log *slog.Logger, offline *chain.Offline, dir config.Dir) (Chain, error) {
	source, err := dialServers(ctx, cfg, chainConfig(cfg, log, offline), dir)
	if err != nil {
		return nil, err
	}
	// Such a node would read no block until then, and show an empty wallet as the truth.
	sight := source.Lookout().Sight(time.Now())
	if from, tip := cfg.Wallet.RestoreHeight, source.Tip().Height; from > int64(tip)+1 && sight.ChainUnsynced == "" && !sight.Waking {
		source.Close()
		return nil, fmt.Errorf("wallet.restore_height %d is past the chain's tip, %d: set it from before the node's first coin or channel", from, tip)
	}
	return source, nil
}

func chainConfig(cfg *config.Config, log *slog.Logger, offline *chain.Offline) chain.Config {
	c := cfg.Chain
	settings := chain.Config{
		Network: cfg.Consensus(), URL: c.URL, User: c.User, Password: c.Password, CookieFile: c.CookieFile, Fees: c.Fees, Poll: c.Poll.Duration(), Log: log,
		MaxTipAge: c.MaxTipAge.Duration(), Paced: c.MaxTipAge == config.Auto, Offline: offline, ServersClock: cfg.Role != config.Hub,
	}
	if settings.Paced && settings.Network == consensus.Mainnet {
		settings.MaxTipAge = mainnetTipAge
	}
	for _, f := range c.Fallbacks {
		settings.Fallbacks = append(settings.Fallbacks, chain.Server(f))
	}
	if cfg.Role == config.Hub {
		settings.Quorum = hubQuorum
	}
	return settings
}

func dialNode(ctx context.Context, cfg *config.Config, settings chain.Config) (*chain.Client, error) {
	source, err := chain.Dial(ctx, settings)
	if err != nil {
		return nil, fmt.Errorf("chain.url: %w", err)
	}
	if genesis := source.Genesis(); genesis != *cfg.Consensus().GenesisHash {
		source.Close()
		return nil, fmt.Errorf("wrong network: chain.url does not serve %s; its first block is %s", cfg.Network, genesis)
	}
	return source, nil
}

func dialElectrum(ctx context.Context, cfg *config.Config, s chain.Config, dir config.Dir) (*electrum.Client, error) {
	servers, err := cfg.ElectrumServers()
	if err != nil {
		return nil, err
	}
	source, err := electrum.Dial(ctx, electrum.Config{
		Network: s.Network, Servers: servers, Dir: string(dir), Fees: s.Fees, MaxTipAge: s.MaxTipAge, Paced: s.Paced, Offline: s.Offline, Log: s.Log,
	})
	if err != nil {
		return nil, fmt.Errorf("chain.electrum: %w", err)
	}
	return source, nil
}
