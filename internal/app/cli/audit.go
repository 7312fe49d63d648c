package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) auditCommand() *cobra.Command {
	c := command("audit", "List the calls that moved money or administered the node, newest first, with their tokens' names")
	request, paging := &pb.ListAuditLogRequest{}, addPageFlags(c)
	c.Flags().StringVar(&request.TokenName, "token", "", "only those of the token with this `name`")
	addSpanFlags(c, &request.From, &request.Until)
	c.AddCommand(a.auditPruneCommand())
	return remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListAuditLogResponse, error) {
			request.PageSize, request.PageToken = paging.size, paging.token
			return firstPage(ctx, node.ListAuditLog, request, &request.PageToken)
		},
		func(p *page, answer *pb.ListAuditLogResponse) {
			heading := []any{"AT", "TOKEN", "CALLER", "METHOD", "OUTCOME", "COST", "REFERENCE", "REQUEST"}
			table(p, answer.Records, "No calls.", heading, func(r *pb.AuditRecord) []any {
				cost := ""
				if r.CostMsat != 0 {
					cost = msat(r.CostMsat)
				}
				return []any{r.At, r.TokenName, r.Caller, r.Method, cmp.Or(r.Outcome, "unfinished"), cost, r.Reference, r.Request}
			})
			showMore(p, answer)
		})
}

func (a *app) auditPruneCommand() *cobra.Command {
	return remote(a, command("prune BEFORE", "Delete the audit records from before a date, which must be at least 30 days ago"),
		func(ctx context.Context, node api.Client, args []string) (*pb.PruneAuditLogResponse, error) {
			before, err := parseTime(args[0])
			if err != nil {
				return nil, op.BadField("BEFORE", "%v", err)
			}
			return node.PruneAuditLog(ctx, &pb.PruneAuditLogRequest{Before: before})
		},
		func(p *page, r *pb.PruneAuditLogResponse) { p.field("Records deleted", r.Records) })
}
