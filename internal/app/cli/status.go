package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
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
			p.field("History", info.History)
			p.field("Block height", info.BlockHeight)
			if info.Blind != "" {
				p.field("Taking no payments", info.Blind)
			}
			p.field("Fee rate", feeRate(info.FeeRateSatPerVbyte))
			p.field("Forwarding", fmt.Sprintf("%s + %d ppm, %d blocks",
				msat(info.Policy.GetBaseFeeMsat()), info.Policy.GetFeePpm(), info.Policy.GetExpiryDeltaBlocks()))
		})
}

func (a *app) balanceCommand() *cobra.Command {
	return remote(a, command("balance", "Show what can be spent and what is pending"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetBalanceResponse, error) {
			return node.GetBalance(ctx, &pb.GetBalanceRequest{})
		},
		func(p *page, b *pb.GetBalanceResponse) {
			c := b.Channels
			if b.Stale != "" {
				p.row("This may be out of date: " + b.Stale)
				p.gap()
			}
			p.row("Total", msat(b.TotalMsat))
			p.row("In channels", msat(c.GetLocalMsat()))
			p.row("  spendable", msat(c.GetSpendableMsat()))
			if c.GetReserveMsat() != 0 {
				p.row("  channel reserve", msat(c.GetReserveMsat()))
			}
			p.row("  receivable", msat(c.GetReceivableMsat()))
			if c.GetReceivableInPartsMsat() > c.GetReceivableMsat() {
				p.row("  receivable in parts", msat(c.GetReceivableInPartsMsat()))
			}
			if c.GetUnconfirmedMsat() != 0 {
				p.row("  unconfirmed, on trust", msat(c.GetUnconfirmedMsat()))
			}
			p.row("Pending", "")
			p.row("  payments in flight", msat(c.GetInFlightMsat()))
			p.row("  splicing in", sat(c.GetPendingInSat()))
			p.row("  splicing out", sat(c.GetPendingOutSat()))
			p.row("  queued to splice in", sat(c.GetQueuedInSat()))
			p.row("  queued to splice out", sat(c.GetQueuedOutSat()))
			p.row("  opening", msat(c.GetOpeningMsat()))
			p.row("  closing", msat(c.GetClosingMsat()))
			showWalletBalance(p, b.Wallet)
			for _, why := range b.Incomplete {
				p.field("May be missing", why)
			}
		})
}
