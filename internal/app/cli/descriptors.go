package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/keys"
)

func (a *app) descriptorsCommand() *cobra.Command {
	c := command("descriptors", "Print the output descriptors by which another wallet finds this node's on-chain coins")
	c.Long = c.Short + ".\n\nIt reads the node's directory, so the node need not run. Money in channels is not covered."
	private := c.Flags().Bool("private", false, "include the private keys, with which anybody can spend those coins")
	c.RunE = a.withSeed(func(_ context.Context, dir config.Dir, seed keys.Root) error {
		return a.printDescriptors(dir, seed, *private)
	})
	return c
}

func (a *app) printDescriptors(dir config.Dir, seed keys.Root, private bool) error {
	cfg, cfgErr := dir.Config()
	ring, ringErr := dir.RingOf(seed)
	if err := cmp.Or(cfgErr, ringErr); err != nil {
		return err
	}
	shown := struct {
		keys.Descriptors
		Birthday string `json:"birthday,omitempty"`
	}{Descriptors: ring.PublicDescriptors(cfg.Consensus().Params)}
	if private {
		shown.Descriptors = ring.PrivateDescriptors(cfg.Consensus().Params)
	}
	if born := seed.Birthday(); !born.IsZero() {
		shown.Birthday = born.Format(time.DateOnly)
	}
	if a.json {
		return json.NewEncoder(a.stdout).Encode(shown)
	}
	out := newPage(a.stdout)
	out.field("Receive", shown.Receive)
	out.field("Change", shown.Change)
	out.field("Birthday", cmp.Or(shown.Birthday, "unknown"))
	return out.flush()
}
