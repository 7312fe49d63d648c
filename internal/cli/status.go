package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/api"
	"harborlane.example/spliced/internal/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) infoCommand() *cobra.Command {
	return remote(a, command("info", "Show the node's id, addresses and chain height"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetInfoResponse, error) {
			return node.GetInfo(ctx, &pb.GetInfoRequest{})
		},
		func(p *page, info *pb.GetInfoResponse) {
			role := config.Phone
			if info.Hub {
				role = config.Hub
			}
			p.field("Node id", info.NodeId)
			p.field("Addresses", info.Addresses)
			p.field("Role", role)
			p.field("Shards", info.Shards)
			p.field("Network", info.Network)
			p.field("Block height", info.BlockHeight)
			p.field("Fee rate", feeRate(info.FeeRateSatPerVbyte))
			p.field("Forwarding", fmt.Sprintf("%s + %d ppm, %d blocks",
				msat(info.Policy.GetBaseFeeMsat()), info.Policy.GetFeePpm(), info.Policy.GetExpiryDeltaBlocks()))
		})
}

func (a *app) clusterCommand() *cobra.Command {
	var all bool
	status := remote(a, command("status", "Show the machines, and the groups that need attention"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetClusterResponse, error) {
			return node.GetCluster(ctx, &pb.GetClusterRequest{})
		},
		func(p *page, cluster *pb.GetClusterResponse) { showCluster(p, cluster, all) })
	status.Flags().BoolVar(&all, "all", false, "list every group")
	var current bool
	override := remote(a, command("override", "Let this machine go on without one that is gone for good"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.OverrideRestartResponse, error) {
			return node.OverrideRestart(ctx, &pb.OverrideRestartRequest{ThisDiskIsCurrent: current})
		},
		func(p *page, r *pb.OverrideRestartResponse) { p.field("Groups that were waiting", r.Groups) })
	override.Flags().BoolVar(&current, "this-disk-is-current", false, "confirm that this data directory was not restored from a copy")
	return parent("cluster", "Look after the node's machines", status, override)
}

func showCluster(p *page, cluster *pb.GetClusterResponse, all bool) {
	led := 0
	var shown []*pb.Group
	for _, g := range cluster.Groups {
		if g.Leader != nil {
			led++
		}
		if all || g.Leader == nil || g.Waiting != "" {
			shown = append(shown, g)
		}
	}
	p.row(fmt.Sprintf("As machine %d sees it, %d of %d groups have a leader.", cluster.Machine, led, len(cluster.Groups)))
	table(p, cluster.Machines, "", []any{"MACHINE", "REACHABLE", "LEADS", "ADDRESS"}, func(m *pb.Machine) []any {
		return []any{m.Index, m.Reachable, m.Leads, m.Address}
	})
	table(p, shown, "", []any{"GROUP", "LEADER", "ROLE HERE", "TERM", "APPLIED", "WAITING"}, func(g *pb.Group) []any {
		var leader any = "none"
		if g.Leader != nil {
			leader = *g.Leader
		}
		return []any{g.Name, leader, g.Role, g.Term, g.AppliedIndex, g.Waiting}
	})
}

func (a *app) balanceCommand() *cobra.Command {
	return remote(a, command("balance", "Show what can be spent and what is pending"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetBalanceResponse, error) {
			return node.GetBalance(ctx, &pb.GetBalanceRequest{})
		},
		func(p *page, b *pb.GetBalanceResponse) {
			c := b.Channels
			p.row("In channels", msat(c.GetLocalMsat()))
			p.row("  spendable", msat(c.GetSpendableMsat()))
			p.row("  receivable", msat(c.GetReceivableMsat()))
			p.row("Pending", "")
			p.row("  payments in flight", msat(c.GetInFlightMsat()))
			p.row("  splicing in", sat(c.GetPendingInSat()))
			p.row("  splicing out", sat(c.GetPendingOutSat()))
			p.row("  opening", msat(c.GetOpeningMsat()))
			p.row("  closing", msat(c.GetClosingMsat()))
			showWalletBalance(p, b.Wallet)
		})
}
