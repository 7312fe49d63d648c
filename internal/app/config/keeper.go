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

// Choice is a service that a node on mainnet should name or decline.
type Choice struct{ Section, Purpose string }

// Unchosen lists those of which the settings say nothing, as in a directory of an earlier release.
func (c *Config) Unchosen() (open []Choice) {
	if c.Consensus() != consensus.Mainnet {
		return nil
	}
	if c.Vault.Address == "" && c.Role == Phone {
		open = append(open, Choice{"vault", "keeps its channels if the device is lost"})
	} else if c.Vault.Address == "" {
		open = append(open, Choice{"vault", "shows when its hosts have been restored from snapshots"})
	}
	if c.Tower.Address == "" && c.Role == Phone {
		open = append(open, Choice{"tower", "punishes a cheat while the wallet is off"})
	}
	return open
}

// CheckNew is Check for a node that is about to be made.
func (c *Config) CheckNew() error { return c.checkChosen("") }

// CheckRestored is CheckNew for one that gets its rows back, which name any tower that it had.
func (c *Config) CheckRestored() error { return c.checkChosen("tower") }

func (c *Config) checkChosen(optional string) error {
	err := c.Check()
	for _, s := range c.Unchosen() {
		err = cmp.Or(err, expect(s.Section == optional, s.Section+".address",
			"is required for a new node on mainnet, because a %s %s; to do without one, set it to %q (--no-%s)", s.Section, s.Purpose, Declined, s.Section))
	}
	return err
}

// ShipsToVault reports whether the node keeps its whole state in a vault. Any other that names one keeps only its freshness marks there.
func (c *Config) ShipsToVault() bool {
	_, named := c.Vault.Named()
	return named && c.Role == Phone && c.Shards == 1 && len(c.Cluster.Machines) <= 1
}
