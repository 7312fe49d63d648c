package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) invoiceCommand() *cobra.Command {
	return parent("invoice", "Ask to be paid",
		a.listInvoicesCommand(),
		a.quoteChannelCommand(),
		a.decodeCommand(),
		a.requestInvoiceCommand(),
		a.newInvoiceCommand(command("create [AMOUNT]", "Make an invoice; with no amount, the payer chooses"), false),
		a.newInvoiceCommand(command("hold PAYMENT_HASH [AMOUNT]", "Make an invoice whose payment waits to be settled or cancelled"), true),
		remote(a, command("settle PREIMAGE", "Accept a held payment"),
			func(ctx context.Context, node api.Client, args []string) (*pb.SettleInvoiceResponse, error) {
				return node.SettleInvoice(ctx, &pb.SettleInvoiceRequest{Preimage: args[0]})
			}, showInvoice),
		remote(a, command("cancel PAYMENT_HASH", "Turn down held and future payments of an invoice"),
			func(ctx context.Context, node api.Client, args []string) (*pb.CancelInvoiceResponse, error) {
				return node.CancelInvoice(ctx, &pb.CancelInvoiceRequest{PaymentHash: args[0]})
			}, showInvoice),
		a.showInvoiceCommand(),
	)
}

func (a *app) showInvoiceCommand() *cobra.Command {
	c := command("show PAYMENT_HASH", "Look up an invoice, or a keysend that was received")
	check := c.Flags().Bool("check-final", false, "also say whether it is paid beyond the reach of a force-close")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.GetInvoiceResponse, error) {
			return node.GetInvoice(ctx, &pb.GetInvoiceRequest{PaymentHash: args[0], CheckFinal: *check})
		},
		func(p *page, r *pb.GetInvoiceResponse) {
			showInvoice(p, r)
			if *check {
				p.field("Final", r.Final)
			}
		})
}

func (a *app) newInvoiceCommand(c *cobra.Command, hold bool) *cobra.Command {
	description := c.Flags().StringP("description", "m", "", "what the payment is for")
	descriptionHash := c.Flags().String("description-hash", "", "the SHA-256, in `hex`, of a description that the payer gets another way")
	expiry := c.Flags().Duration("expiry", node.DefaultExpiry, "how long the invoice can be paid")
	externalID := c.Flags().String("external-id", "", "your own name for it, such as an order number")
	buy := &pb.BuyChannel{}
	feeLimit := c.Flags().String("buy-channel", "", "if no channel can receive the amount, have the hub resize or open one for at most this `fee`")
	c.Flags().BoolVar(&buy.TrustUnconfirmed, "trust-unconfirmed", false, trustUsage)
	addHubFlags(c, &buy.NodeId, &buy.Token)
	return remote(a, a.keyed(c),
		func(ctx context.Context, client api.Client, args []string) (*pb.CreateInvoiceResponse, error) {
			if *expiry < time.Second || *expiry > node.MaxExpiry {
				return nil, op.BadField("--expiry", "must be from 1s to %.0fh", node.MaxExpiry.Hours())
			}
			request := &pb.CreateInvoiceRequest{Description: *description, ExpirySeconds: uint32(expiry.Seconds()), IdempotencyKey: a.key, ExternalId: *externalID}
			request.DescriptionHash = *descriptionHash
			if hold {
				request.PaymentHash, args = args[0], args[1:]
			}
			var parse amounts
			request.AmountMsat = parse.optionalMsat(args)
			if *feeLimit != "" {
				buy.OpeningFeeLimitMsat, request.BuyChannel = parse.msat("--buy-channel", *feeLimit), buy
			}
			return send(ctx, parse, client.CreateInvoice, request)
		},
		func(p *page, answer *pb.CreateInvoiceResponse) {
			showInvoice(p, answer)
			if answer.Warning != "" {
				p.field("Warning", answer.Warning)
			}
		})
}

const trustUsage = "take the payment at once; until that transaction confirms, the hub could take the payment back"

func addHubFlags(c *cobra.Command, id, token *string) {
	c.Flags().StringVar(id, "hub", "", "the `id` of the hub to buy from, if the node dials several peers")
	addHubToken(c, token)
}

func addHubToken(c *cobra.Command, token *string) {
	c.Flags().StringVar(token, "hub-token", "", "the `text` that the hub asks of its buyers, if any")
}

func (a *app) quoteChannelCommand() *cobra.Command {
	c := command("quote AMOUNT", "Ask what the hub would keep of a payment to open a channel for it")
	request := &pb.QuoteChannelRequest{}
	addHubFlags(c, &request.NodeId, &request.Token)
	return remote(a, c,
		func(ctx context.Context, client api.Client, args []string) (*pb.QuoteChannelResponse, error) {
			var parse amounts
			request.AmountMsat = parse.msat("AMOUNT", args[0])
			return send(ctx, parse, client.QuoteChannel, request)
		},
		func(p *page, quote *pb.QuoteChannelResponse) {
			p.field("Hub", quote.NodeId)
			p.field("Opening fee", msat(quote.OpeningFeeMsat))
			if quote.ReserveSat != 0 {
				p.field("Reserve of a new channel", sat(quote.ReserveSat))
			}
		})
}

func (a *app) decodeCommand() *cobra.Command {
	return remote(a, command("decode INVOICE", "Show what any node's invoice says"),
		func(ctx context.Context, client api.Client, args []string) (*pb.DecodeInvoiceResponse, error) {
			return client.DecodeInvoice(ctx, &pb.DecodeInvoiceRequest{Invoice: args[0]})
		},
		func(p *page, i *pb.DecodeInvoiceResponse) {
			p.field("Payee", i.NodeId)
			p.field("Payment hash", i.PaymentHash)
			p.field("Amount", invoiceAmount(i.AmountMsat))
			p.field("Description", cmp.Or(i.Description, i.DescriptionHash))
			p.field("Network", i.Network)
			p.field("Created", i.CreatedAt)
			p.field("Expires", i.ExpiresAt)
		})
}

func invoiceAmount(amountMsat int64) string {
	if amountMsat == 0 {
		return "any"
	}
	return msat(amountMsat)
}

func optional(args []string) string {
	if len(args) == 0 {
		return ""
	}
	return args[0]
}

func showInvoice[A interface{ GetInvoice() *pb.Invoice }](p *page, answer A) {
	i := answer.GetInvoice()
	p.field("Invoice", i.Text)
	p.field("Payment hash", i.PaymentHash)
	p.field("Status", i.Status)
	p.field("Amount", invoiceAmount(i.AmountMsat))
	if i.OpeningFeeMsat != 0 {
		p.field("Opening fee", msat(i.OpeningFeeMsat))
	}
	if i.FallbackFeeMsat != 0 {
		p.field("Fee limit if it finds no room", msat(i.FallbackFeeMsat))
	}
	p.field("Received", msat(i.ReceivedMsat))
	if i.ReversedMsat != 0 {
		p.field("Taken back", msat(i.ReversedMsat))
	}
	if i.PreimageRevealed {
		p.field("Preimage", "the hub has it, and says that it has collected nothing")
	}
	p.field("Description", i.Description)
	if i.ExternalId != "" {
		p.field("External id", i.ExternalId)
	}
	p.field("Created", i.CreatedAt)
	p.field("Expires", i.ExpiresAt)
}

func (a *app) listInvoicesCommand() *cobra.Command {
	c := command("list", "List invoices and received keysends, newest first")
	request := &pb.ListInvoicesRequest{}
	flags := addPageFlags(c)
	addSpanFlags(c, &request.CreatedFrom, &request.CreatedUntil)
	addStatusFlag(c, &request.Status)
	c.Flags().StringVar(&request.ExternalId, "external-id", "", "only those with this external id")
	return remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListInvoicesResponse, error) {
			request.PageSize, request.PageToken = flags.size, flags.token
			return firstPage(ctx, node.ListInvoices, request, &request.PageToken)
		},
		func(p *page, r *pb.ListInvoicesResponse) {
			heading := []any{"CREATED", "PAYMENT HASH", "STATUS", "AMOUNT", "RECEIVED", "DESCRIPTION"}
			table(p, r.Invoices, "No invoices.", heading, func(i *pb.Invoice) []any {
				return []any{i.CreatedAt, i.PaymentHash, i.Status, msat(i.AmountMsat), msat(i.ReceivedMsat), i.Description}
			})
			showMore(p, r)
		})
}
