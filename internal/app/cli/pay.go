package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/bip21"
	"harborlane.example/spliced/internal/lnurl"
	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// payCommand chooses the way to pay from the text alone, and never falls back to another, so a repeat makes the same call.
func (a *app) payCommand() *cobra.Command {
	c := a.keyed(command("pay DESTINATION [AMOUNT]", "Pay an invoice, a Lightning address, an LNURL or a bitcoin: URI; the amount is for one that has none"))
	flags, trust := addPayFlags(c), addTrustFlag(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (proto.Message, error) {
			var parse amounts
			destination, amount := args[0], parse.optionalMsat(args[1:])
			if bip21.Is(destination) {
				uri, err := send(ctx, parse, node.DecodeDestination, &pb.DecodeDestinationRequest{Destination: destination})
				if err != nil {
					return nil, err
				}
				destination, amount = cmp.Or(uri.Invoice, uri.LightningAddress), cmp.Or(amount, uri.AmountMsat)
				if destination == "" {
					return a.payOnChain(ctx, node, args, uri.OnChainAmountSat, flags)
				}
				if uri.AmountMsat != 0 && amount != uri.AmountMsat {
					return nil, op.BadField("AMOUNT", "differs from the %s that the URI asks for", msat(uri.AmountMsat))
				}
			}
			limit := parse.paymentLimit(flags.feeLimit)
			if lnurl.Is(destination) {
				return send(ctx, parse, node.PayLightningAddress, &pb.PayLightningAddressRequest{
					IdempotencyKey: a.key, Address: destination, AmountMsat: amount, FeeLimitMsat: limit, Channel: flags.channel,
				})
			}
			return send(ctx, parse, node.PayInvoice, &pb.PayInvoiceRequest{
				IdempotencyKey: a.key, Invoice: destination, AmountMsat: amount, FeeLimitMsat: limit, Channel: flags.channel, TrustHub: *trust,
			})
		},
		func(p *page, answer proto.Message) {
			if sent, ok := answer.(*pb.WithdrawResponse); ok {
				showWithdrawal(p, sent)
			} else {
				showPayment(p, answer.(interface{ GetPayment() *pb.Payment }))
			}
		})
}

// payOnChain always limits the fee, as any other payment does.
func (a *app) payOnChain(ctx context.Context, node api.Client, args []string, amountSat int64, flags *payFlags) (*pb.WithdrawResponse, error) {
	if flags.channel != "" {
		return nil, op.BadField("--channel", "the URI can only be paid on chain; to do that from a channel, use `spliced splice out CHANNEL AMOUNT URI`")
	}
	var parse amounts
	if len(args) > 1 {
		amountSat = parse.sat("AMOUNT", args[1])
	}
	limit := parse.sat("--fee-limit", parse.limit(flags.feeLimit))
	return send(ctx, parse, node.Withdraw, &pb.WithdrawRequest{IdempotencyKey: a.key, Address: args[0], AmountSat: amountSat, FeeLimitSat: limit})
}

func (a *app) destinationCommand() *cobra.Command {
	return remote(a, command("decode DESTINATION", "Show the ways to pay a scanned or pasted code"),
		func(ctx context.Context, node api.Client, args []string) (*pb.DecodeDestinationResponse, error) {
			return node.DecodeDestination(ctx, &pb.DecodeDestinationRequest{Destination: args[0]})
		},
		func(p *page, d *pb.DecodeDestinationResponse) {
			p.field("Label", d.Label)
			p.field("Description", d.Description)
			p.field("Invoice", d.Invoice)
			p.field("Lightning address", d.LightningAddress)
			if d.AmountMsat != 0 {
				p.field("Amount", msat(d.AmountMsat))
			}
			p.field("Bitcoin address", d.BitcoinAddress)
			if d.OnChainAmountSat != 0 {
				p.field("Amount on chain", sat(d.OnChainAmountSat))
			}
		})
}

func (a *app) resolveCommand() *cobra.Command {
	return remote(a, command("resolve ADDRESS", "Ask the server of a Lightning address or an LNURL which amounts it takes"),
		func(ctx context.Context, node api.Client, args []string) (*pb.ResolveLightningAddressResponse, error) {
			return node.ResolveLightningAddress(ctx, &pb.ResolveLightningAddressRequest{Address: args[0]})
		},
		func(p *page, r *pb.ResolveLightningAddressResponse) {
			p.field("Domain", r.Domain)
			p.field("Description", r.Description)
			p.field("Minimum", msat(r.MinAmountMsat))
			p.field("Maximum", msat(r.MaxAmountMsat))
		})
}
