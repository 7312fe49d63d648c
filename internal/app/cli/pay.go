package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var errOnlyForOffers = op.BadField("DESTINATION", "is no BOLT 12 offer, so it takes no --quantity, --note or --max-amount")

// payCommand chooses the way to pay from the text alone, and never falls back to another, so a repeat makes the same call.
func (a *app) payCommand() *cobra.Command {
	c := a.keyed(command("pay DESTINATION [AMOUNT]", "Pay an invoice, an offer, a Lightning address, an LNURL or a bitcoin: URI; the amount is for one that has none, and may be all"))
	flags, trust := addPayFlags(c), addTrustFlag(c)
	quantity := c.Flags().Uint64("quantity", 0, "for an offer: how many items to buy")
	note := c.Flags().String("note", "", "for an offer: a text for its issuer")
	most := c.Flags().String("max-amount", "", "for an offer in another currency: the most that its invoice may ask")
	comment := c.Flags().String("comment", "", "a `text` for the payee of a Lightning address")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (proto.Message, error) {
			if optional(args[1:]) == "all" && destination.Classify(args[0]).Kind != destination.URI {
				amount, err := a.allFor(ctx, node, args[0], flags, *trust)
				if err != nil {
					return nil, err
				}
				args = []string{args[0], fmt.Sprint(amount, "msat")}
			}
			if *comment != "" && destination.Classify(args[0]).Kind != destination.LNURL {
				return nil, op.BadField("--comment", "is only for a Lightning address or an LNURL")
			}
			var parse amounts
			forOffer := *quantity != 0 || *note != "" || *most != ""
			code, amount := args[0], parse.optionalMsat(args[1:])
			if destination.Classify(code).Kind == destination.URI {
				uri, err := send(ctx, parse, node.DecodeDestination, &pb.DecodeDestinationRequest{Destination: code})
				if err != nil {
					return nil, err
				}
				code, amount = cmp.Or(uri.Invoice, uri.LightningAddress, uri.Offer), cmp.Or(amount, uri.AmountMsat)
				if code == "" && !forOffer {
					return a.payOnChain(ctx, node, args, uri.OnChainAmountSat, flags)
				}
				if uri.AmountMsat != 0 && amount != uri.AmountMsat {
					return nil, op.BadField("AMOUNT", "differs from the %s that the URI asks for", msat(uri.AmountMsat))
				}
			}
			limit := parse.paymentLimit(flags.feeLimit)
			switch kind := destination.Classify(code).Kind; {
			case kind == destination.Offer:
				request := &pb.PayOfferRequest{
					IdempotencyKey: a.key, Offer: code, AmountMsat: amount, Quantity: *quantity, Note: *note, FeeLimitMsat: limit, Channel: flags.channel,
				}
				if *most != "" {
					request.MaxAmountMsat = parse.msat("--max-amount", *most)
				}
				return send(ctx, parse, node.PayOffer, request)
			case forOffer:
				return nil, errOnlyForOffers
			case kind == destination.LNURL:
				return send(ctx, parse, node.PayLightningAddress, &pb.PayLightningAddressRequest{
					IdempotencyKey: a.key, Address: code, AmountMsat: amount, FeeLimitMsat: limit, Channel: flags.channel, Comment: *comment,
				})
			}
			return send(ctx, parse, node.PayInvoice, &pb.PayInvoiceRequest{
				IdempotencyKey: a.key, Invoice: code, AmountMsat: amount, FeeLimitMsat: limit, Channel: flags.channel, TrustHub: *trust,
			})
		},
		func(p *page, answer proto.Message) {
			if sent, ok := answer.(*pb.WithdrawResponse); ok {
				showWithdrawal(p, sent)
			} else {
				showPayment(p, answer.(interface{ GetPayment() *pb.Payment }))
			}
			if paid, ok := answer.(*pb.PayLightningAddressResponse); ok {
				p.field("Payee's message", paid.SuccessAction.GetMessage())
				p.field("Link", paid.SuccessAction.GetUrl())
				p.field("Secret", paid.SuccessAction.GetSecret())
			}
		})
}

// allFor returns the most that can be paid to a code. A repeat gets the amount that its key already stands for.
func (a *app) allFor(ctx context.Context, node api.Client, code string, flags *payFlags, trust bool) (int64, error) {
	if a.keyGiven {
		earlier, err := node.GetPayment(ctx, &pb.GetPaymentRequest{IdempotencyKey: a.key})
		if api.Detail(err).GetCode() != string(op.NotFound) {
			return earlier.GetPayment().GetAmountMsat(), err
		}
	}
	request := &pb.QuotePaymentRequest{All: true, Invoice: code, Channel: flags.channel, TrustHub: trust}
	quote, err := node.QuotePayment(ctx, request)
	return quote.GetAmountMsat(), err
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
			p.field("Offer", d.Offer)
			showOfferTerms(p, d.OfferTerms)
			if d.AmountMsat != 0 {
				p.field("Amount", msat(d.AmountMsat))
			}
			p.field("Bitcoin address", d.BitcoinAddress)
			if d.OnChainAmountSat != 0 {
				p.field("Amount on chain", sat(d.OnChainAmountSat))
			}
		})
}

func showOfferTerms(p *page, t *pb.OfferTerms) {
	p.field("Issuer", t.GetIssuer())
	if t.GetCurrency() != "" {
		p.field("Price", fmt.Sprintf("%d of the smallest unit of %s", t.CurrencyAmount, t.Currency))
	}
	if t.GetMaxQuantity() != 0 {
		p.field("Most items", fmt.Sprint(*t.MaxQuantity))
	}
	if t.GetExpiresAt() != nil {
		p.field("Expires", t.ExpiresAt.AsTime().Format(time.RFC3339))
	}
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
