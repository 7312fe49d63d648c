package cli

import (
	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/config"
)

// keeperFlags name a vault or a tower, or decline one.
type keeperFlags struct {
	config.Keeper
	declined bool
}

func (k *keeperFlags) add(c *cobra.Command, service, purpose string) {
	c.Flags().StringVar(&k.Address, service, "", "the `KEY@HOST:PORT` of a "+service+", which "+purpose)
	c.Flags().StringVar(&k.Token, service+"-token", "", "the `token` by which that "+service+" enrols a new node")
	c.Flags().BoolVar(&k.declined, "no-"+service, false, "do without a "+service+"; on mainnet a node that can have one needs this or --"+service)
	c.MarkFlagsMutuallyExclusive(service, "no-"+service)
}

func (k *keeperFlags) setting() config.Keeper {
	setting := k.Keeper
	if k.declined {
		setting.Address = config.Declined
	}
	return setting
}
