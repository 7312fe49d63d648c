package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/keeper/token"
)

// service has the commands that the vault and the tower have in common.
type service struct {
	name string
	// port is the one on which it listens by default.
	port string
	dir  string
}

func (s *service) command(short string, own ...*cobra.Command) *cobra.Command {
	c := &cobra.Command{Use: s.name, Short: short, Args: cobra.NoArgs, RunE: func(c *cobra.Command, _ []string) error { return c.Help() }}
	c.PersistentFlags().StringVar(&s.dir, "dir", s.name, "the "+s.name+"'s own `directory`")
	c.AddCommand(s.initCommand(),
		s.printCommand("key", "Print the public key, which comes before the @ in the address", func(h *home) string { return h.key().String() }),
		s.printCommand("webhook-secret", "Print the secret that signs the webhook's messages", func(h *home) string { return h.webhookSecret().Text() }),
	)
	c.AddCommand(own...)
	return c
}

// inHome makes a command's function of one that needs the directory.
func (s *service) inHome(run func(*cobra.Command, []string, *home) error) func(*cobra.Command, []string) error {
	return func(c *cobra.Command, args []string) error {
		h, err := openHome(s.dir, s.name)
		if err != nil {
			return err
		}
		return run(c, args, h)
	}
}

func (s *service) initCommand() *cobra.Command {
	stored := homeJSON{Service: s.name}
	c := &cobra.Command{Use: "init", Short: "Make the directory and its key, and print the public key", Args: cobra.NoArgs}
	c.Flags().StringVar(&stored.Network, "network", "regtest", "regtest, signet or mainnet")
	c.Flags().StringVar(&stored.Challenge, "signet-challenge", "", "the `script` of a custom signet, in hex")
	c.RunE = func(c *cobra.Command, _ []string) error {
		h, err := makeHome(s.dir, stored)
		if err == nil {
			_, err = fmt.Fprintln(c.OutOrStdout(), h.key())
		}
		return err
	}
	return c
}

func (s *service) printCommand(use, short string, text func(*home) string) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: s.inHome(func(c *cobra.Command, _ []string, h *home) error {
		_, err := fmt.Fprintln(c.OutOrStdout(), text(h))
		return err
	})}
}

// tokenCommand issues tokens with terms, to which a service may bind flags of its own. unit is what one use enrols.
func (s *service) tokenCommand(terms *token.Terms, unit string, uses uint32) *cobra.Command {
	var lasts time.Duration
	c := &cobra.Command{Use: "token NAME", Short: "Print a token with which to enrol; tokens of one name share its counts", Args: cobra.ExactArgs(1)}
	c.Flags().Uint32Var(&terms.Uses, "uses", uses, "how many "+unit+" may enrol")
	c.Flags().DurationVar(&lasts, "expires-in", 0, "for how long it enrols, such as 720h; by default for good")
	c.RunE = s.inHome(func(c *cobra.Command, args []string, h *home) error {
		if lasts < 0 {
			return errors.New("--expires-in must not be negative")
		} else if lasts > 0 {
			terms.Expires = time.Now().Add(lasts).Unix()
		}
		terms.Name = args[0]
		text, err := token.Issuer{Secret: h.secret}.Issue(*terms)
		if err == nil {
			_, err = fmt.Fprintln(c.OutOrStdout(), text)
		}
		return err
	})
	return c
}
