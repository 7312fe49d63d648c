package config

import (
	"cmp"
	"fmt"

	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/keeper/link"
)

// Declined is the Address of a Keeper that the user has chosen to do without.
const Declined = "none"

// Keeper names a vault or a tower.
type Keeper struct {
	// Address is KEY@HOST:PORT, Declined, or empty if nobody has chosen.
	Address string `toml:"address"`
	// Token is needed only until the service knows the node.
	Token string `toml:"token"`
}

// Named returns the service's address, if the settings have one. They must have passed Check.
func (k Keeper) Named() (address link.Address, ok bool) {
	address, err := link.ParseAddress(k.Address)
	return address, err == nil
}

func (k Keeper) check(section string) error {
	if k.Address == "" || k.Address == Declined {
		return expect(k.Token == "", section+".token", "is only for a %s.address", section)
	}
	if _, err := link.ParseAddress(k.Address); err != nil {
		return fmt.Errorf("%s.address: %w, or %q", section, err, Declined)
	}
	return nil
}

// checkChosen is for a new directory only, since those of earlier releases have no such setting.
func (k Keeper) checkChosen(c *Config, section, purpose string) error {
	return expect(k.Address != "" || c.Role != Phone || c.Consensus() != consensus.Mainnet, section+".address",
		"is required for a new wallet on mainnet, because a %s %s; to do without one, set it to %q (--no-%s)", section, purpose, Declined, section)
}

// CheckNew is Check for a node that is about to be made.
func (c *Config) CheckNew() error {
	return cmp.Or(c.Check(), c.Vault.checkChosen(c, "vault", "keeps its channels if the device is lost"),
		c.Tower.checkChosen(c, "tower", "punishes a cheat while the wallet is off"))
}

// ShipsToVault reports whether the node keeps its whole state in a vault. Any other that names one keeps only its freshness marks there.
func (c *Config) ShipsToVault() bool {
	_, named := c.Vault.Named()
	return named && c.Role == Phone && c.Shards == 1 && len(c.Cluster.Machines) <= 1
}
