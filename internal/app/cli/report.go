package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) reportCommand() *cobra.Command {
	c := command("report", "Set a period's income against its fees, and show the money in dormant channels")
	c.Example = "  spliced report --from 2027-01-01 --until 2027-02-01"
	request := &pb.GetReportRequest{}
	addSpanFlags(c, &request.From, &request.Until)
	addIdleFlag(c, &request.IdleSince, "call a channel dormant if it has had no settled payment or splice for this `long` (default 30d)")
	return remote(a, c, func(ctx context.Context, node api.Client, _ []string) (*pb.GetReportResponse, error) {
		return node.GetReport(ctx, request)
	}, showReport)
}

func showReport(p *page, r *pb.GetReportResponse) {
	p.row("Income", msat(r.IncomeMsat))
	p.row("  forwarding", msat(r.ForwardingFeesMsat), fmt.Sprintf("on %d, which carried %s", r.Forwards, msat(r.ForwardedMsat)))
	p.row("  opening fees", msat(r.OpeningFeesMsat))
	p.row("  capacity sold", msat(r.CapacitySalesMsat))
	p.row("Chain fees", msat(r.ChainFeesMsat))
	p.row("  fundings and CPFP", msat(r.FundingFeesMsat))
	p.row("  our splices", msat(r.SpliceFeesMsat))
	p.row("  settlements", msat(r.SettlementFeesMsat), fmt.Sprintf("on %d, with %d splices of %.0f vbytes each", r.Settlements, r.Splices, r.VbytesPerSplice))
	p.row("  closes", msat(r.CloseFeesMsat))
	p.row("  withdrawals", msat(r.WithdrawalFeesMsat))
	p.row("Fees to other nodes", msat(r.LightningFeesMsat))
	p.row("Losses", msat(r.LossesMsat))
	p.row("Net", msat(r.NetMsat))
	p.gap()
	p.row(fmt.Sprintf("We now have %s in %d open channels. Of that, %s is in %d dormant ones.", msat(r.LocalMsat), r.OpenChannels, msat(r.DormantMsat), r.DormantChannels))
}
