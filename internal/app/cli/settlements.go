package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) settlementCommand() *cobra.Command {
	run := a.keyed(command("run", "Settle every waiting request now"))
	runRate := addFeeRate(run)
	bump := command("bump ID", "Order a higher fee rate, which the hub pays for")
	bumpRate := requireFeeRate(bump)
	child := bump.Flags().Bool("child", false, "spend the hub's change (CPFP) instead of replacing the transaction; no channel pauses")
	var budget string
	for _, c := range []*cobra.Command{run, bump} {
		c.Flags().StringVar(&budget, budgetFlag, "", "the largest `amount` that a settlement may cost the hub, with all its bumps")
	}
	list := command("list", "List settlements")
	openOnly := list.Flags().Bool("open", false, "only those that are neither locked nor abandoned")

	return parent("settlement", "Run a hub's shared splice transactions",
		remote(a, run, func(ctx context.Context, node api.Client, _ []string) (*pb.RunSettlementResponse, error) {
			var parse amounts
			request := &pb.RunSettlementRequest{IdempotencyKey: a.key, FeeRateSatPerVbyte: *runRate, FeeBudgetSat: parse.budget(budget)}
			return send(ctx, parse, node.RunSettlement, request)
		}, showSettlements),
		remote(a, bump, func(ctx context.Context, node api.Client, args []string) (*pb.BumpSettlementResponse, error) {
			id, err := settlementID(args[0])
			if err != nil {
				return nil, err
			}
			var parse amounts
			request := &pb.BumpSettlementRequest{SettlementId: id, FeeRateSatPerVbyte: *bumpRate, Child: *child, FeeBudgetSat: parse.budget(budget)}
			return send(ctx, parse, node.BumpSettlement, request)
		}, showSettlement),
		remote(a, list, func(ctx context.Context, node api.Client, _ []string) (*pb.ListSettlementsResponse, error) {
			request := &pb.ListSettlementsRequest{OpenOnly: *openOnly}
			return allPages(ctx, node.ListSettlements, request, &request.PageToken)
		}, func(p *page, answer *pb.ListSettlementsResponse) {
			showSettlements(p, answer)
			if answer.NextSettlementAt != nil {
				p.row("Next settlement:", answer.NextSettlementAt)
			}
		}),
		remote(a, command("requests", "List the members' unfinished splice requests"),
			func(ctx context.Context, node api.Client, _ []string) (*pb.ListSpliceRequestsResponse, error) {
				request := &pb.ListSpliceRequestsRequest{}
				return allPages(ctx, node.ListSpliceRequests, request, &request.PageToken)
			}, showSpliceRequests),
		remote(a, command("show ID", "Show a settlement's transactions and members"),
			func(ctx context.Context, node api.Client, args []string) (*pb.GetSettlementResponse, error) {
				id, err := settlementID(args[0])
				if err != nil {
					return nil, err
				}
				return node.GetSettlement(ctx, &pb.GetSettlementRequest{SettlementId: id})
			}, showSettlement),
	)
}

const budgetFlag = "fee-budget"

// budget refuses zero, which the node would take for no change.
func (a *amounts) budget(text string) int64 {
	amount := a.sat("--"+budgetFlag, text)
	if text != "" && amount == 0 {
		a.fail("--"+budgetFlag, text, "must be more than zero")
	}
	return amount
}

func settlementID(text string) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, op.BadField("ID", "%q is not a settlement's number", text)
	}
	return id, nil
}

// settlementList is an answer that holds several settlements.
type settlementList interface {
	GetSettlements() []*pb.Settlement
	GetWaiting() int32
}

func showSettlements[A settlementList](p *page, answer A) {
	heading := []any{"ID", "CREATED", "STATUS", "CALLED", "FEE RATE", "TRANSACTIONS", "CONFIRMATIONS", "REASON"}
	table(p, answer.GetSettlements(), "No settlements.", heading, func(s *pb.Settlement) []any {
		return []any{s.SettlementId, s.CreatedAt, s.Status, s.Called, feeRate(s.FeeRateSatPerVbyte), len(s.Transactions), s.Confirmations, s.Reason}
	})
	p.gap()
	p.row(fmt.Sprintf("Channels waiting for the next: %d", answer.GetWaiting()))
}

func showSpliceRequests(p *page, answer *pb.ListSpliceRequestsResponse) {
	heading := []any{"RECEIVED", "CHANNEL", "PEER", "ONLINE", "STATUS", "AMOUNT", "MISSED", "LEFT OUT"}
	table(p, answer.Requests, "No requests.", heading, func(r *pb.SpliceRequest) []any {
		return []any{r.ReceivedAt, r.Channel, r.NodeId, r.Online, r.Status, change(r.AmountSat), r.Missed, r.LeftOut}
	})
}

func showSettlement[A interface{ GetSettlement() *pb.Settlement }](p *page, answer A) {
	s := answer.GetSettlement()
	p.field("Settlement", s.SettlementId)
	p.field("Status", s.Status)
	p.field("Reason", s.Reason)
	p.field("Created", s.CreatedAt)
	p.field("Fee rate", feeRate(s.FeeRateSatPerVbyte))
	p.field("Fee budget", sat(s.FeeBudgetSat))
	p.field("Confirmed", s.ConfirmedTxid)
	p.field("Confirmations", s.Confirmations)
	heading := []any{"TRANSACTION", "RELEASED", "MEMBERS", "FEE RATE", "FEE", "HUB'S PART", "CHILD'S FEE", "WEIGHT"}
	table(p, s.Transactions, "", heading, func(t *pb.SettlementTransaction) []any {
		return []any{t.Txid, t.ReleasedAt, t.Members, feeRate(t.FeeRateSatPerVbyte), sat(t.FeeSat), sat(t.HubFeeSat), sat(t.ChildFeeSat), t.WeightWu}
	})
	table(p, s.Members, "", []any{"MEMBER", "PEER", "LEFT OUT"}, func(m *pb.Member) []any {
		return []any{m.Channel, m.NodeId, m.LeftOut}
	})
}
