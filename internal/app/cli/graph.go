package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) graphCommand() *cobra.Command {
	return parent("graph", "Show this machine's copy of the public network",
		a.graphStatusCommand(), a.graphChannelsCommand(), a.graphNodeCommand(), a.routeCommand())
}

func (a *app) graphStatusCommand() *cobra.Command {
	return remote(a, command("status", "Show the graph's size, and whether it is complete"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetGraphResponse, error) {
			return node.GetGraph(ctx, &pb.GetGraphRequest{})
		},
		func(p *page, g *pb.GetGraphResponse) {
			p.field("Synced", g.Synced)
			p.field("Channels", g.Channels)
			p.field("Nodes", g.Nodes)
			p.field("Messages waiting", g.WaitingMessages)
			p.field("Muted peers", g.MutedNodeIds)
		})
}

func (a *app) graphChannelsCommand() *cobra.Command {
	return remote(a, command("channels [NODE_ID]", "List all public channels, or one node's"),
		func(ctx context.Context, node api.Client, args []string) (*pb.ListGraphChannelsResponse, error) {
			request := &pb.ListGraphChannelsRequest{}
			if len(args) > 0 {
				request.NodeId = args[0]
			}
			return allPages(ctx, node.ListGraphChannels, request, &request.PageToken)
		},
		func(p *page, r *pb.ListGraphChannelsResponse) {
			heading := []any{"CHANNEL", "CAPACITY", "NODE 1", "ITS TERMS", "NODE 2", "ITS TERMS", "SPENT"}
			table(p, r.Channels, "No public channels.", heading, func(c *pb.GraphChannel) []any {
				row := []any{c.ShortChannelId, sat(c.CapacitySat)}
				for _, end := range c.Ends {
					row = append(row, short(end.NodeId), termsOfEnd(end))
				}
				return append(row, c.SpentHeight != 0)
			})
		})
}

func termsOfEnd(end *pb.GraphChannelEnd) string {
	switch {
	case end.Policy == nil:
		return "unknown"
	case end.Disabled:
		return "disabled"
	}
	return forwardingTerms(end.Policy)
}

func forwardingTerms(p *pb.Policy) string {
	return fmt.Sprintf("%s + %d ppm, %d blocks", msat(p.GetBaseFeeMsat()), p.GetFeePpm(), p.GetExpiryDeltaBlocks())
}

func (a *app) graphNodeCommand() *cobra.Command {
	return remote(a, command("node NODE_ID", "Show what a public node has announced"),
		func(ctx context.Context, node api.Client, args []string) (*pb.GetGraphNodeResponse, error) {
			return node.GetGraphNode(ctx, &pb.GetGraphNodeRequest{NodeId: args[0]})
		},
		func(p *page, n *pb.GetGraphNodeResponse) {
			p.field("Alias", n.Alias)
			p.field("Channels", n.Channels)
			p.field("Addresses", n.Addresses)
			p.field("Announced", n.UpdatedAt)
		})
}

func (a *app) routeCommand() *cobra.Command {
	c := command("route NODE_ID AMOUNT", "Show the paths that a payment would try first, without sending it")
	limit := c.Flags().String("fee-limit", "", "the largest `amount` to pay in fees (default: AMOUNT)")
	parts := c.Flags().Int32("max-parts", 0, "the most paths to split it over (default 16)")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.GetRouteResponse, error) {
			var parse amounts
			request := &pb.GetRouteRequest{NodeId: args[0], AmountMsat: parse.msat("AMOUNT", args[1]), FeeLimitMsat: parse.paymentLimit(*limit), MaxParts: *parts}
			return send(ctx, parse, node.GetRoute, request)
		},
		func(p *page, r *pb.GetRouteResponse) {
			p.field("Fee", msat(r.FeeMsat))
			for _, path := range r.Paths {
				p.gap()
				p.row(fmt.Sprintf("%s for a fee of %s and %d blocks:", msat(path.AmountMsat), msat(path.FeeMsat), path.ExpiryDeltaBlocks))
				table(p, path.Hops, "Directly to the payee.", []any{"NODE", "FORWARDS OVER", "TERMS"}, func(hop *pb.RouteHop) []any {
					return []any{hop.NodeId, hop.ShortChannelId, forwardingTerms(hop.Policy)}
				})
			}
		})
}
