package cli

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) spliceCommand() *cobra.Command {
	cancel := command("cancel CHANNEL", "Withdraw a request for which no input has been signed")
	key := cancel.Flags().String("splice-key", "", "the key of the request to withdraw, so that a repeat spares a newer one")
	a.keyOwnerFlag(cancel)
	return parent("splice", "Resize a channel while it keeps paying",
		a.spliceQuoteCommand(), a.spliceInCommand(), a.spliceOutCommand(), a.spliceBuyCommand(), a.spliceBumpCommand(),
		remote(a, cancel,
			func(ctx context.Context, node api.Client, args []string) (*pb.CancelSpliceResponse, error) {
				return node.CancelSplice(ctx, &pb.CancelSpliceRequest{Channel: args[0], SpliceKey: *key})
			}, showSplice),
		remote(a, command("list [CHANNEL]", "List this node's requests"),
			func(ctx context.Context, node api.Client, args []string) (*pb.ListSplicesResponse, error) {
				request := &pb.ListSplicesRequest{Channel: optional(args)}
				return allPages(ctx, node.ListSplices, request, &request.PageToken)
			},
			func(p *page, r *pb.ListSplicesResponse) {
				heading := []any{"CREATED", "CHANNEL", "STATUS", "AMOUNT", "FEE", "TRANSACTION", "KEY", "REASON"}
				table(p, r.Splices, "No splices.", heading, func(s *pb.Splice) []any {
					return []any{s.CreatedAt, s.Channel, s.Status, change(s.AmountSat), sat(s.FeeSat), s.Txid, s.IdempotencyKey, s.Reason}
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
	feeLimit *string
	rate     *float64
}

func addFeeLimit(c *cobra.Command) *string {
	return c.Flags().String("fee-limit", "", "the largest `amount` to pay in fees (default: by the splice's amount)")
}

func addSpliceFlags(c *cobra.Command) *spliceFlags {
	f := &spliceFlags{modeFlag: modeFlag{name: "auto"}, rate: addFeeRate(c), feeLimit: addFeeLimit(c)}
	c.Flags().Var(&f.modeFlag, "mode",
		"auto: in the hub's next settlement, or now if there is no hub\nnow: in a transaction of its own\njoin: in the peer's next splice or bump")
	// It fails only for a flag that does not exist.
	_ = c.RegisterFlagCompletionFunc("mode", cobra.FixedCompletions(slices.Sorted(maps.Keys(modes)), cobra.ShellCompDirectiveNoFileComp))
	return f
}

func (f *spliceFlags) in(parse *amounts, key string, args []string) *pb.SpliceInRequest {
	amount, all := parse.satOrAll("AMOUNT", args[1])
	return &pb.SpliceInRequest{
		IdempotencyKey: key, Channel: args[0], AmountSat: amount, All: all, Mode: f.mode,
		FeeLimitSat: parse.sat("--fee-limit", parse.limit(*f.feeLimit)), FeeRateSatPerVbyte: *f.rate,
	}
}

func (f *spliceFlags) out(parse *amounts, key string, args []string) *pb.SpliceOutRequest {
	amount, all := parse.satOrAll("AMOUNT", args[1])
	return &pb.SpliceOutRequest{
		IdempotencyKey: key, Channel: args[0], AmountSat: amount, All: all, Address: optional(args[2:]),
		Mode: f.mode, FeeLimitSat: parse.sat("--fee-limit", parse.limit(*f.feeLimit)), FeeRateSatPerVbyte: *f.rate,
	}
}

func (a *app) spliceInCommand() *cobra.Command {
	c := a.keyed(command("in CHANNEL AMOUNT", "Add to a channel from the wallet, which also pays the fee. AMOUNT may be all"))
	flags := addSpliceFlags(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.SpliceInResponse, error) {
			var parse amounts
			request := flags.in(&parse, a.key, args)
			return send(ctx, parse, node.SpliceIn, request)
		}, showSplice)
}

func (a *app) spliceOutCommand() *cobra.Command {
	c := a.keyed(command("out CHANNEL AMOUNT [ADDRESS]", "Pay on chain from a channel, which also pays the fee; with no address, to our wallet. AMOUNT may be all"))
	flags, description := addSpliceFlags(c), addDescription(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.SpliceOutResponse, error) {
			var parse amounts
			request := flags.out(&parse, a.key, args)
			request.Description = *description
			return send(ctx, parse, node.SpliceOut, request)
		}, showSplice)
}

func (a *app) spliceBuyCommand() *cobra.Command {
	c := a.keyed(command("buy CHANNEL AMOUNT PRICE_LIMIT", "Buy room to receive from the hub, in its next settlement; the channel pays the price and the fee"))
	request := &pb.BuyInboundRequest{}
	feeLimit := addFeeLimit(c)
	addHubToken(c, &request.Token)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.BuyInboundResponse, error) {
			var parse amounts
			request.IdempotencyKey, request.Channel, request.AmountSat = a.key, args[0], parse.sat("AMOUNT", args[1])
			request.PriceLimitSat, request.FeeLimitSat = parse.sat("PRICE_LIMIT", args[2]), parse.sat("--fee-limit", parse.limit(*feeLimit))
			return send(ctx, parse, node.BuyInbound, request)
		}, showSplice)
}

func (a *app) spliceQuoteCommand() *cobra.Command {
	c := command("quote DIRECTION CHANNEL AMOUNT [ADDRESS]", "Say what a splice, in or out, would cost now")
	c.ValidArgs = []string{"in", "out"}
	flags := addSpliceFlags(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.QuoteSpliceResponse, error) {
			var parse amounts
			request := &pb.QuoteSpliceRequest{}
			switch {
			case args[0] == "in" && len(args) == 3:
				request.Request = &pb.QuoteSpliceRequest_SpliceIn{SpliceIn: flags.in(&parse, "", args[1:])}
			case args[0] == "out":
				request.Request = &pb.QuoteSpliceRequest_SpliceOut{SpliceOut: flags.out(&parse, "", args[1:])}
			default:
				return nil, errors.New("usage: spliced splice quote in CHANNEL AMOUNT, or out CHANNEL AMOUNT [ADDRESS]")
			}
			return send(ctx, parse, node.QuoteSplice, request)
		},
		func(p *page, q *pb.QuoteSpliceResponse) {
			p.field("Fee", sat(q.FeeSat))
			p.field("Fee rate", feeRate(q.FeeRateSatPerVbyte))
			p.field("Our balance", change(q.LocalChangeSat))
			p.field("Waits for a settlement", q.InSettlement)
		})
}

func (a *app) spliceBumpCommand() *cobra.Command {
	c := command("bump CHANNEL", "Replace a standard splice with one at a higher fee rate")
	rate := requireFeeRate(c)
	limit := c.Flags().String("fee-limit", "", "the largest `amount` to pay in fees (default: the request's)")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.BumpSpliceResponse, error) {
			var parse amounts
			request := &pb.BumpSpliceRequest{Channel: args[0], FeeRateSatPerVbyte: *rate, FeeLimitSat: parse.sat("--fee-limit", parse.limit(*limit))}
			return send(ctx, parse, node.BumpSplice, request)
		}, showChannel)
}

func showSplice[A interface{ GetSplice() *pb.Splice }](p *page, answer A) {
	s := answer.GetSplice()
	p.field("Status", s.Status)
	p.field("Reason", s.Reason)
	p.field("Channel", s.Channel)
	p.field("Amount", change(s.AmountSat))
	if s.InboundSat != 0 {
		p.field("Inbound capacity", sat(s.InboundSat))
	}
	p.field("Fee limit", sat(s.FeeLimitSat))
	if s.Txid != "" {
		p.field("Fee", sat(s.FeeSat))
		p.field("Transaction", s.Txid)
	}
	p.field("Key", s.IdempotencyKey)
	if warns, ok := any(answer).(interface{ GetWarning() string }); ok {
		p.field("Warning", warns.GetWarning())
	}
}
