package cli

import (
	"context"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) reloadCommand() *cobra.Command {
	return remote(a, command("reload", "Have this machine charge the fees that its settings now have"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.ReloadPricesResponse, error) {
			return node.ReloadPrices(ctx, &pb.ReloadPricesRequest{})
		},
		func(p *page, r *pb.ReloadPricesResponse) {
			p.row("PRICE OF", "BASE OR LEAST", "PPM")
			p.row("forwarding", msat(r.Forwarding.BaseMsat), r.Forwarding.Ppm)
			p.row("trampoline", msat(r.Trampoline.BaseMsat), r.Trampoline.Ppm)
			p.row("liquidity", msat(r.Liquidity.BaseMsat), r.Liquidity.Ppm)
			p.gap()
			p.row("Do the same on every machine. Other settings change only at a restart.")
		})
}
