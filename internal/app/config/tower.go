package config

import (
	"cmp"

	"harborlane.example/spliced/internal/app/node"
)

func (c *Config) checkTower() error {
	_, named := c.Tower.Named()
	return cmp.Or(c.Tower.check("tower"),
		expect(!named || c.mayHaveTower(), "tower.address", "is only for a wallet of one machine, and not for a hub"))
}

func (c *Config) mayHaveTower() bool { return c.Role == Phone && len(c.Cluster.Machines) <= 1 }

// Watchtower returns nil if the settings decline one, or the node can have none.
func (c *Config) Watchtower() *node.Tower {
	if c.Tower.Address == Declined || !c.mayHaveTower() {
		return nil
	}
	address, _ := c.Tower.Named()
	return &node.Tower{Address: address, Network: c.Consensus().ID(), Token: c.Tower.Token}
}

// SetTower replaces the tower in the directory's settings, and leaves the rest of the file as it is.
func (d Dir) SetTower(tower Keeper) error {
	if _, err := d.Config(); err != nil {
		return err
	}
	text, _, err := d.withSection("tower", func(c *Config) { c.Tower = tower })
	if err != nil {
		return err
	}
	return d.ReplaceSettings(text)
}
