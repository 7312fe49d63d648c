package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) offerCommand() *cobra.Command {
	return parent("offer", "Give payers a BOLT 12 code that lasts",
		a.createOfferCommand(),
		remote(a, command("list", "List the wallet's offers, newest first"),
			func(ctx context.Context, client api.Client, _ []string) (*pb.ListOffersResponse, error) {
				return client.ListOffers(ctx, &pb.ListOffersRequest{})
			},
			func(p *page, r *pb.ListOffersResponse) {
				table(p, r.Offers, "No offers.", []any{"CREATED", "ID", "AMOUNT", "WITHDRAWN", "DESCRIPTION", "OFFER"}, func(o *pb.Offer) []any {
					return []any{o.CreatedAt, o.Id, invoiceAmount(o.AmountMsat), o.Withdrawn, o.Description, o.Text}
				})
			}),
		remote(a, command("withdraw OFFER", "Make no more invoices for an offer, given its id or its text"),
			func(ctx context.Context, client api.Client, args []string) (*pb.WithdrawOfferResponse, error) {
				return client.WithdrawOffer(ctx, &pb.WithdrawOfferRequest{Offer: args[0]})
			}, showOffer),
	)
}

func (a *app) createOfferCommand() *cobra.Command {
	c, request := command("create [AMOUNT]", "Make an offer; with no amount, each payer chooses"), new(pb.CreateOfferRequest)
	c.Flags().StringVar(&request.Description, "description", "", "a `text` that payers see")
	c.Flags().StringVar(&request.IdempotencyKey, "key", "", "a `name` under which a repeat gives the same offer")
	until := c.Flags().Time("expires-at", time.Time{}, []string{time.RFC3339, time.DateOnly}, "the `date` or RFC 3339 time at which it ends")
	return remote(a, c,
		func(ctx context.Context, client api.Client, args []string) (*pb.CreateOfferResponse, error) {
			var parse amounts
			if len(args) > 0 {
				request.AmountMsat = parse.msat("AMOUNT", args[0])
			}
			if !until.IsZero() {
				request.ExpiresAt = timestamppb.New(*until)
			}
			return send(ctx, parse, client.CreateOffer, request)
		}, showOffer)
}

func showOffer[A interface{ GetOffer() *pb.Offer }](p *page, answer A) {
	o := answer.GetOffer()
	p.field("Offer", o.Text)
	p.field("ID", o.Id)
	p.field("Amount", invoiceAmount(o.AmountMsat))
	p.field("Description", o.Description)
	p.field("Expires", o.ExpiresAt)
	p.field("Withdrawn", o.Withdrawn)
}
