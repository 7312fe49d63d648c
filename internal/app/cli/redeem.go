package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) redeemCommand() *cobra.Command {
	return remote(a, command("redeem CODE [AMOUNT]", "Ask the server of an LNURL-withdraw code to pay this node, by default all that it offers"),
		func(ctx context.Context, node api.Client, args []string) (*pb.RedeemWithdrawCodeResponse, error) {
			var parse amounts
			amount := parse.optionalMsat(args[1:])
			terms, err := send(ctx, parse, node.ResolveWithdrawCode, &pb.ResolveWithdrawCodeRequest{Address: args[0]})
			if err != nil {
				return nil, err
			}
			made, err := node.CreateInvoice(ctx, &pb.CreateInvoiceRequest{AmountMsat: cmp.Or(amount, mostToRedeem(terms)), Description: terms.Description})
			if err != nil {
				return nil, err
			}
			return node.RedeemWithdrawCode(ctx, &pb.RedeemWithdrawCodeRequest{Address: args[0], PaymentHash: made.Invoice.PaymentHash})
		},
		func(p *page, r *pb.RedeemWithdrawCodeResponse) {
			p.field("Hash", r.Invoice.PaymentHash)
			p.field("Amount", msat(r.Invoice.AmountMsat))
			p.field("Status", r.Invoice.Status)
		})
}

// mostToRedeem is in whole satoshis if the code allows that, since many servers pay no fraction.
func mostToRedeem(terms *pb.ResolveWithdrawCodeResponse) int64 {
	if whole := terms.MaxAmountMsat / 1000 * 1000; whole >= terms.MinAmountMsat {
		return whole
	}
	return terms.MaxAmountMsat
}
