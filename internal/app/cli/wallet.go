package cli

import (
	"context"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const feeRateFlag = "sat-per-vbyte"

func addFeeRate(c *cobra.Command) *float64 {
	return c.Flags().Float64(feeRateFlag, 0, "the fee rate (default: the market's)")
}

// requireFeeRate is for a bump, which has no default.
func requireFeeRate(c *cobra.Command) *float64 {
	rate := c.Flags().Float64(feeRateFlag, 0, "the new fee rate (required)")
	cobra.CheckErr(c.MarkFlagRequired(feeRateFlag))
	return rate
}

func (a *app) addressCommand() *cobra.Command {
	c := command("address", "Print an address of the on-chain wallet")
	swapIn := c.Flags().Bool("swap-in", false, "splice whatever is paid to it into the largest channel")
	current := c.Flags().Bool("current", false, "print the last one again, unless it has been paid")
	return remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.NewAddressResponse, error) {
			return node.NewAddress(ctx, &pb.NewAddressRequest{SwapIn: *swapIn, Current: *current})
		},
		func(p *page, r *pb.NewAddressResponse) { p.row(r.Address) })
}

func (a *app) walletCommand() *cobra.Command {
	return remote(a, command("wallet", "Show the on-chain wallet's coins"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetWalletResponse, error) {
			return node.GetWallet(ctx, &pb.GetWalletRequest{})
		},
		func(p *page, w *pb.GetWalletResponse) {
			showWalletBalance(p, w.Balance)
			table(p, w.Coins, "No coins.", []any{"COIN", "AMOUNT", "CONFIRMATIONS", "RESERVED BY"}, func(c *pb.Coin) []any {
				return []any{c.Outpoint, sat(c.AmountSat), c.Confirmations, c.ReservedBy}
			})
			if len(w.Incoming) > 0 {
				table(p, w.Incoming, "", []any{"UNCONFIRMED DEPOSIT", "AMOUNT", "ADDRESS"}, func(d *pb.Deposit) []any {
					return []any{d.Outpoint, sat(d.AmountSat), d.Address}
				})
			}
		})
}

func showWalletBalance(p *page, w *pb.WalletBalance) {
	p.row("On chain", sat(w.GetSpendableSat()+w.GetPendingSat()+w.GetReservedSat()+w.GetAnchorReserveSat()))
	p.row("  spendable", sat(w.GetSpendableSat()))
	if w.GetSwapInWaitingSat() > 0 {
		p.row("    waiting to join a channel", sat(w.GetSwapInWaitingSat()), w.GetSwapInReason())
	}
	p.row("  pending", sat(w.GetPendingSat()))
	p.row("  reserved", sat(w.GetReservedSat()))
	if w.GetAnchorReserveSat() > 0 {
		p.row("  kept for closes", sat(w.GetAnchorReserveSat()))
	}
	if w.GetIncomingSat() > 0 {
		p.row("Unconfirmed deposits", sat(w.GetIncomingSat()))
	}
}

func (a *app) withdrawCommand() *cobra.Command {
	c := a.keyed(command("withdraw ADDRESS AMOUNT", "Pay from the on-chain wallet. AMOUNT may be all"))
	rate, limit, description := addFeeRate(c), addChainFeeLimit(c), addDescription(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.WithdrawResponse, error) {
			var parse amounts
			amount, all := parse.satOrAll("AMOUNT", args[1])
			request := &pb.WithdrawRequest{IdempotencyKey: a.key, Address: args[0], AmountSat: amount, All: all, FeeRateSatPerVbyte: *rate, Description: *description}
			request.FeeLimitSat = parse.sat("--fee-limit", parse.limit(*limit))
			return send(ctx, parse, node.Withdraw, request)
		}, showWithdrawal)
}

func showWithdrawal(p *page, r *pb.WithdrawResponse) {
	p.field("Transaction", r.Txid)
	p.field("Amount", sat(r.AmountSat))
	p.field("Fee", sat(r.FeeSat))
	if r.LeftOutSat > 0 {
		p.field("Left out", sat(r.LeftOutSat)+", in small coins; withdraw again to send them")
	}
	p.field("Warning", r.Warning)
}

func addChainFeeLimit(c *cobra.Command) *string {
	return c.Flags().String("fee-limit", "", "refuse a fee over this `amount` (default: as for a splice)")
}

func (a *app) transactionsCommand() *cobra.Command {
	return remote(a, command("transactions", "List the on-chain wallet's transactions, oldest first"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListTransactionsResponse, error) {
			request := &pb.ListTransactionsRequest{}
			return allPages(ctx, node.ListTransactions, request, &request.PageToken)
		},
		func(p *page, r *pb.ListTransactionsResponse) {
			table(p, r.Transactions, "No transactions.", []any{"BLOCK", "TRANSACTION", "AMOUNT", "FEE", ""}, func(tx *pb.Transaction) []any {
				var block any = tx.BlockHeight
				if tx.BlockHeight == 0 {
					block = "unconfirmed"
				}
				return []any{block, tx.Txid, change(tx.ReceivedSat - tx.SpentSat), sat(tx.FeeSat), tx.Warning}
			})
		})
}

func (a *app) bumpCommand() *cobra.Command {
	c := command("bump TXID", "Raise the fee of an unconfirmed withdrawal or opening")
	rate := addFeeRate(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.BumpTransactionResponse, error) {
			return node.BumpTransaction(ctx, &pb.BumpTransactionRequest{Txid: args[0], FeeRateSatPerVbyte: *rate})
		},
		func(p *page, r *pb.BumpTransactionResponse) {
			p.field("Paid for by", r.Txid)
			p.field("Its fee", sat(r.FeeSat))
		})
}
