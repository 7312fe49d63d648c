package cli

import (
	"context"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) historyCommand() *cobra.Command {
	c := command("history", "List a phone's payments, receipts, deposits and payouts, newest first")
	pages := addPageFlags(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListHistoryResponse, error) {
			request := &pb.ListHistoryRequest{PageSize: pages.size, PageToken: pages.token}
			return firstPage(ctx, node.ListHistory, request, &request.PageToken)
		},
		func(p *page, r *pb.ListHistoryResponse) {
			heading := []any{"TIME", "KIND", "STATUS", "AMOUNT", "FEE", "COUNTERPARTY", "DESCRIPTION"}
			table(p, r.Entries, "No history.", heading, func(e *pb.HistoryEntry) []any {
				return []any{e.At, e.Kind, e.Status, msat(e.AmountMsat), msat(e.FeeMsat), e.Counterparty, e.Description}
			})
			showMore(p, r)
		})
}

func addDescription(c *cobra.Command) *string {
	return c.Flags().String("description", "", "a `text` for this node's history")
}
