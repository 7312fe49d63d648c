package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
)

func (a *app) tokenCommand() *cobra.Command {
	c := command("token SCOPE", "Print the API token of a scope: admin, invoice, read-only, channels or metrics; or manage named tokens")
	c.AddCommand(a.tokenCreateCommand(), a.tokenListCommand(), a.tokenRotateCommand(), a.tokenRevokeCommand())
	for _, scope := range config.Scopes {
		c.ValidArgs = append(c.ValidArgs, string(scope))
	}
	c.RunE = func(c *cobra.Command, args []string) error {
		if !slices.Contains(c.ValidArgs, args[0]) {
			return op.BadField("SCOPE", "%q must be admin, invoice, read-only, channels or metrics", args[0])
		}
		dir, err := a.dir()
		if err != nil {
			return err
		}
		token, err := dir.ScopedToken(config.Scope(args[0]))
		if err != nil {
			return err
		}
		return a.printWord("token", token)
	}
	return c
}

func (a *app) pageCommand() *cobra.Command {
	c := command("page", "Print a link to a hub's status page, with the read-only token in it")
	c.RunE = func(*cobra.Command, []string) error {
		dir, err := a.dir()
		if err != nil {
			return err
		}
		cfg, err := dir.Config()
		if err != nil {
			return err
		}
		if cfg.Role != config.Hub {
			return op.Errorf(op.Unsupported, "only a hub serves the status page, and this node is not one")
		}
		base, urlErr := apiURL(a.url, cfg.API)
		token, tokenErr := dir.ScopedToken(config.ReadOnly)
		if err := cmp.Or(urlErr, tokenErr); err != nil {
			return err
		}
		return a.printWord("url", strings.TrimSuffix(base, "/")+"/#token="+token)
	}
	return c
}

// printWord prints an answer that is one value.
func (a *app) printWord(name, value string) error {
	if a.json {
		return json.NewEncoder(a.stdout).Encode(map[string]string{name: value})
	}
	_, err := fmt.Fprintln(a.stdout, value)
	return err
}
