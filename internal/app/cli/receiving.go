package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) receivingCommand() *cobra.Command {
	return parent("receiving", "Say once what the hub may keep of a payment that needs more room",
		a.setReceivingCommand(),
		remote(a, command("show", "Show the policy"),
			func(ctx context.Context, client api.Client, _ []string) (*pb.GetReceivingResponse, error) {
				return client.GetReceiving(ctx, &pb.GetReceivingRequest{})
			}, showReceiving),
		remote(a, command("off", "Buy no more room, and answer no more requests for invoices"),
			func(ctx context.Context, client api.Client, _ []string) (*pb.SetReceivingResponse, error) {
				return client.SetReceiving(ctx, &pb.SetReceivingRequest{})
			}, showReceiving),
	)
}

func (a *app) setReceivingCommand() *cobra.Command {
	c := command("set FEE_LIMIT", "Let the hub keep up to that much of each payment that finds no room")
	policy := &pb.ReceivingPolicy{}
	least := c.Flags().String("min", "0sat", "the smallest `amount` that the policy covers")
	most := c.Flags().String("max", "0sat", "the largest `amount`; zero is no bound")
	c.Flags().Uint32Var(&policy.FeeLimitPpm, "fee-limit-ppm", 0, "also limit the fee to this many `millionths` of the payment (default 250000)")
	c.Flags().BoolVar(&policy.TrustUnconfirmed, "trust-unconfirmed", false, trustUsage)
	addHubFlags(c, &policy.NodeId, &policy.Token)
	return remote(a, c,
		func(ctx context.Context, client api.Client, args []string) (*pb.SetReceivingResponse, error) {
			var parse amounts
			policy.FeeLimitMsat = parse.msat("FEE_LIMIT", args[0])
			policy.MinAmountMsat, policy.MaxAmountMsat = parse.msat("--min", *least), parse.msat("--max", *most)
			return send(ctx, parse, client.SetReceiving, &pb.SetReceivingRequest{Policy: policy})
		},
		func(p *page, answer *pb.SetReceivingResponse) {
			showReceiving(p, answer)
			if answer.Warning != "" {
				p.field("Warning", answer.Warning)
			}
		})
}

func showReceiving[A interface{ GetPolicy() *pb.ReceivingPolicy }](p *page, answer A) {
	policy := answer.GetPolicy()
	if policy == nil {
		p.field("Policy", "none")
		return
	}
	p.field("Hub", policy.NodeId)
	p.field("Fee limit", msat(policy.FeeLimitMsat))
	if policy.FeeLimitPpm != 0 {
		p.field("Share limit", fmt.Sprintf("%d ppm", policy.FeeLimitPpm))
	}
	p.field("Smallest amount", invoiceAmount(policy.MinAmountMsat))
	p.field("Largest amount", invoiceAmount(policy.MaxAmountMsat))
}

func (a *app) requestInvoiceCommand() *cobra.Command {
	return remote(a, command("request NODE_ID AMOUNT DESCRIPTION_HASH", "On a hub, fetch an invoice from a wallet, and wake it if need be"),
		func(ctx context.Context, client api.Client, args []string) (*pb.RequestInvoiceResponse, error) {
			var parse amounts
			request := &pb.RequestInvoiceRequest{NodeId: args[0], AmountMsat: parse.msat("AMOUNT", args[1]), DescriptionHash: args[2]}
			return send(ctx, parse, client.RequestInvoice, request)
		},
		func(p *page, answer *pb.RequestInvoiceResponse) { p.field("Invoice", answer.Invoice) })
}
