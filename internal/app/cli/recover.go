package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) recoverCommand() *cobra.Command {
	c := command("recover", "Go on from a stale backup, and have the peers close its channels")
	c.Long = `A node that finds its data directory to be a stale backup freezes its channels, and begins nothing new.

If you still have the current directory, stop the node and put that back instead. Otherwise this command
asks each peer to close its channel, and lets the node take new requests and new channels. The node has
forgotten the idempotency keys since the backup, so first make sure that no client still retries an older call.
For 30 days it refuses a withdrawal, a keysend, or a payment to an address or an offer, whose key is new to it
and comes without a history. So does a hub after an override. Once no such retry can come, end that with --retries-ended.

On a node whose directory is not stale, it does nothing else. A node on a new host cannot tell a backup from
a move, so use --declare-stale on each of its machines before you start them. Where another copy has
run, a machine may refuse to start until it is given either that or --declare-current.`
	status := c.Flags().Bool("status", false, "only show whether a recovery is needed, and how far it has come")
	stale := c.Flags().Bool("declare-stale", false, "only tell this stopped machine that its directory is a restored backup; all its channels will have to close")
	current := c.Flags().Bool("declare-current", false, "only tell a machine that has refused to start that its directory is no backup; if it is one, its channels can be forfeited")
	ended := c.Flags().Bool("retries-ended", false, "also say that no client still retries a call from before the restore")
	c.MarkFlagsMutuallyExclusive("status", "retries-ended", "declare-stale", "declare-current")
	ask := remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetRecoveryResponse, error) {
			if *status {
				return node.GetRecovery(ctx, &pb.GetRecoveryRequest{})
			}
			r, err := node.Recover(ctx, &pb.RecoverRequest{RetriesEnded: *ended})
			return &pb.GetRecoveryResponse{Recovery: r.GetRecovery()}, err
		},
		func(p *page, r *pb.GetRecoveryResponse) {
			p.field("Recovery", recoveryStage(r.Recovery))
			p.field("Stale channels to close", r.Recovery.StaleChannels)
			p.field("Our share of them", sat(r.Recovery.StaleBalanceSat))
			if r.Recovery.AwaitsRetries {
				p.field("New keys", awaitedRetries)
			}
			showVault(p, r.Recovery.Vault)
		}).RunE
	c.RunE = func(c *cobra.Command, args []string) error {
		switch {
		case *stale:
			return a.declare(config.Dir.DeclareStale, "The next start will treat this directory as a stale backup. Then run `spliced recover`.")
		case *current:
			return a.declare(config.Dir.DeclareCurrent, "The next start will treat this directory as current, unless its host has proof that it is stale.")
		}
		return ask(c, args)
	}
	return c
}

func recoveryStage(r *pb.Recovery) string {
	switch {
	case r.Needed:
		return "needed: the data directory is a stale backup"
	case r.StaleChannels > 0:
		return "under way: the node is in service, and waits for its stale channels to close"
	default:
		return "not needed: the node is in service"
	}
}

func (a *app) declare(tell func(config.Dir) error, effect string) error {
	dir, err := a.dir()
	if err != nil {
		return err
	}
	if err := tell(dir); err != nil {
		return err
	}
	_, err = fmt.Fprintln(a.stderr, effect)
	return err
}

const awaitedRetries = "need a history to withdraw, or to pay a node, an address or an offer, until `spliced recover --retries-ended`"
