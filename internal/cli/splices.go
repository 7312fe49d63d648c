package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) spliceCommand() *cobra.Command {
	return parent("splice", "Resize a channel while it keeps paying",
		a.spliceInCommand(), a.spliceOutCommand(), a.spliceBumpCommand(),
		remote(a, command("cancel CHANNEL", "Withdraw a request for which no input has been signed"),
			func(ctx context.Context, node api.Client, args []string) (*pb.CancelSpliceResponse, error) {
				return node.CancelSplice(ctx, &pb.CancelSpliceRequest{Channel: args[0]})
			}, showSplice),
		remote(a, command("list [CHANNEL]", "List this node's requests"),
			func(ctx context.Context, node api.Client, args []string) (*pb.ListSplicesResponse, error) {
				return node.ListSplices(ctx, &pb.ListSplicesRequest{Channel: optional(args)})
			},
			func(p *page, r *pb.ListSplicesResponse) {
				heading := []any{"CREATED", "CHANNEL", "STATUS", "AMOUNT", "FEE", "TRANSACTION", "REASON"}
				table(p, r.Splices, "No splices.", heading, func(s *pb.Splice) []any {
					return []any{s.CreatedAt, s.Channel, s.Status, change(s.AmountSat), sat(s.FeeSat), s.Txid, s.Reason}
				})
			}),
	)
}

// modeFlag is a pflag.Value.
type modeFlag struct {
	name string
	mode pb.SpliceMode
}

var modes = map[string]pb.SpliceMode{
	"auto": pb.SpliceMode_SPLICE_MODE_UNSPECIFIED,
	"now":  pb.SpliceMode_SPLICE_MODE_NOW,
	"join": pb.SpliceMode_SPLICE_MODE_JOIN,
}

func (f *modeFlag) String() string { return f.name }
func (f *modeFlag) Type() string   { return "mode" }

func (f *modeFlag) Set(name string) error {
	mode, ok := modes[name]
	if !ok {
		return errors.New("must be auto, now or join")
	}
	*f = modeFlag{name, mode}
	return nil
}

// spliceFlags are what both directions take.
type spliceFlags struct {
	modeFlag
	feeLimit string
	rate     *float64
}

func addSpliceFlags(c *cobra.Command) *spliceFlags {
	f := &spliceFlags{modeFlag: modeFlag{name: "auto"}, rate: addFeeRate(c)}
	c.Flags().StringVar(&f.feeLimit, "fee-limit", "", "the largest `amount` to pay in fees (default: the node's)")
	c.Flags().Var(&f.modeFlag, "mode",
		"auto: in the hub's next settlement, or now if there is no hub\nnow: in a transaction of its own\njoin: in the peer's next splice or bump")
	return f
}

func (a *app) spliceInCommand() *cobra.Command {
	c := a.keyed(command("in CHANNEL AMOUNT", "Add to a channel from the wallet, which also pays the fee"))
	flags := addSpliceFlags(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.SpliceInResponse, error) {
			var parse amounts
			request := &pb.SpliceInRequest{
				IdempotencyKey: a.key, Channel: args[0], AmountSat: parse.sat("AMOUNT", args[1]), Mode: flags.mode,
				FeeLimitSat: parse.sat("--fee-limit", parse.limit(flags.feeLimit)), FeeRateSatPerVbyte: *flags.rate,
			}
			return send(ctx, parse, node.SpliceIn, request)
		}, showSplice)
}

func (a *app) spliceOutCommand() *cobra.Command {
	c := a.keyed(command("out CHANNEL AMOUNT [ADDRESS]", "Pay on chain from a channel, which also pays the fee; with no address, to our wallet"))
	flags := addSpliceFlags(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.SpliceOutResponse, error) {
			var parse amounts
			request := &pb.SpliceOutRequest{
				IdempotencyKey: a.key, Channel: args[0], AmountSat: parse.sat("AMOUNT", args[1]), Address: optional(args[2:]),
				Mode: flags.mode, FeeLimitSat: parse.sat("--fee-limit", parse.limit(flags.feeLimit)), FeeRateSatPerVbyte: *flags.rate,
			}
			return send(ctx, parse, node.SpliceOut, request)
		}, showSplice)
}

func (a *app) spliceBumpCommand() *cobra.Command {
	c := command("bump CHANNEL", "Replace a standard splice with one at a higher fee rate")
	rate := requireFeeRate(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.BumpSpliceResponse, error) {
			return node.BumpSplice(ctx, &pb.BumpSpliceRequest{Channel: args[0], FeeRateSatPerVbyte: *rate})
		}, showChannel)
}

func showSplice[A interface{ GetSplice() *pb.Splice }](p *page, answer A) {
	s := answer.GetSplice()
	p.field("Status", s.Status)
	p.field("Reason", s.Reason)
	p.field("Channel", s.Channel)
	p.field("Amount", change(s.AmountSat))
	p.field("Fee limit", sat(s.FeeLimitSat))
	if s.Txid != "" {
		p.field("Fee", sat(s.FeeSat))
		p.field("Transaction", s.Txid)
	}
	p.field("Key", s.IdempotencyKey)
}
