package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) recoverCommand() *cobra.Command {
	c := command("recover", "Go on from a stale backup, and have the peers close its channels")
	c.Long = `A node that finds its data directory to be a stale backup freezes its channels, and begins nothing new.

If you still have the current directory, stop the node and put that back instead. Otherwise this command
asks each peer to close its channel, and lets the node take new requests and new channels. The node has
forgotten the idempotency keys since the backup, so first make sure that no client still retries an older call.

On a node whose directory is not stale, it does nothing. A node on a new host cannot tell a backup from
a move, so use --declare-stale on each of its machines before you start them.`
	status := c.Flags().Bool("status", false, "only show whether a recovery is needed, and how far it has come")
	declare := c.Flags().Bool("declare-stale", false, "only tell this stopped machine that its directory is a restored backup; all its channels will have to close")
	c.MarkFlagsMutuallyExclusive("status", "declare-stale")
	ask := remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetRecoveryResponse, error) {
			if *status {
				return node.GetRecovery(ctx, &pb.GetRecoveryRequest{})
			}
			r, err := node.Recover(ctx, &pb.RecoverRequest{})
			return &pb.GetRecoveryResponse{Recovery: r.GetRecovery()}, err
		},
		func(p *page, r *pb.GetRecoveryResponse) {
			p.field("Recovery", recoveryStage(r.Recovery))
			p.field("Stale channels to close", r.Recovery.StaleChannels)
			p.field("Our share of them", sat(r.Recovery.StaleBalanceSat))
		}).RunE
	c.RunE = func(c *cobra.Command, args []string) error {
		if *declare {
			return a.declareStale()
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

func (a *app) declareStale() error {
	dir, err := a.dir()
	if err != nil {
		return err
	}
	if err := dir.DeclareStale(); err != nil {
		return err
	}
	_, err = fmt.Fprintln(a.stderr, "The next start will treat this directory as a stale backup. Then run `spliced recover`.")
	return err
}
