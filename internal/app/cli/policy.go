package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) policyCommand() *cobra.Command {
	c := command("policy CHANNEL", "Change what the node charges to forward over one channel")
	c.Example = "  spliced policy $CHANNEL --base-fee 0msat --fee-ppm 250\n  spliced policy $CHANNEL --default"
	base := c.Flags().String("base-fee", "", "the `amount` charged on each payment")
	ppm := c.Flags().Uint32("fee-ppm", 0, "the `millionths` of its amount that are charged on top")
	delta := c.Flags().Uint32("expiry-delta", 0, "the CLTV expiry delta, in `blocks`")
	reset := c.Flags().Bool("default", false, "follow the node's settings again")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.SetChannelPolicyResponse, error) {
			var parse amounts
			request := &pb.SetChannelPolicyRequest{Channel: args[0], UseDefault: *reset}
			if *base != "" {
				request.BaseFeeMsat = new(parse.msat("--base-fee", *base))
			}
			if c.Flags().Changed("fee-ppm") {
				request.FeePpm = ppm
			}
			if c.Flags().Changed("expiry-delta") {
				request.ExpiryDeltaBlocks = delta
			}
			return send(ctx, parse, node.SetChannelPolicy, request)
		}, showChannel)
}

func policyText(p *pb.Policy) string {
	return fmt.Sprintf("%v + %d ppm, %d blocks", msat(p.GetBaseFeeMsat()), p.GetFeePpm(), p.GetExpiryDeltaBlocks())
}

func showRouting(p *page, r *pb.ChannelRouting) {
	if r == nil {
		return
	}
	if r.Public {
		p.field("Announced as", cmp.Or(r.ShortChannelId, "not yet"))
		p.field("Disabled", r.Disabled)
	}
	p.field("Forwarding", policyText(r.Policy))
	if r.PolicyChangesAt == nil {
		return
	}
	next := "the node's default"
	if r.ChosenPolicy != nil {
		next = policyText(r.ChosenPolicy)
	}
	p.field("Changes to", next)
	p.field("Changes at", r.PolicyChangesAt)
}

func announcedCells(a *pb.Announced) []any {
	terms := policyText(a.Policy)
	if a.Disabled {
		terms = "disabled"
	}
	return []any{"announced", a.Channel, a.ShortChannelId, terms}
}
