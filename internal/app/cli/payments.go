package cli

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// payFlags are what both ways of paying take.
type payFlags struct{ feeLimit, channel string }

func addPayFlags(c *cobra.Command) *payFlags {
	f := &payFlags{}
	c.Flags().StringVar(&f.feeLimit, "fee-limit", "", "the largest `amount` that the route may charge (default: the node's)")
	c.Flags().StringVar(&f.channel, "channel", "", "the only one of our channels to use")
	return f
}

func addTrustFlag(c *cobra.Command) *bool {
	return c.Flags().Bool("trust-hub", false, "let the hub find the route for an invoice with no amount, although it could deliver less")
}

func (a *app) quoteCommand() *cobra.Command {
	c := command("quote INVOICE [AMOUNT]", "Say what paying an invoice would cost. AMOUNT may be all")
	channel := c.Flags().String("channel", "", "the only one of our channels to use")
	trust := addTrustFlag(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.QuotePaymentResponse, error) {
			var parse amounts
			request := &pb.QuotePaymentRequest{Invoice: args[0], All: optional(args[1:]) == "all", Channel: *channel, TrustHub: *trust}
			if !request.All {
				request.AmountMsat = parse.optionalMsat(args[1:])
			}
			return send(ctx, parse, node.QuotePayment, request)
		},
		func(p *page, quote *pb.QuotePaymentResponse) {
			p.field("Amount", msat(quote.AmountMsat))
			p.field("Fee", msat(quote.FeeMsat))
			if quote.Parts > 1 {
				p.field("Parts", quote.Parts)
			}
			if quote.Trampoline {
				p.field("Route", "found by the hub")
			}
		})
}

func (a *app) pruneCommand() *cobra.Command {
	return remote(a, command("prune DATE", "Delete finished payments and invoices from before a date, at least 30 days ago"),
		func(ctx context.Context, node api.Client, args []string) (*pb.PruneHistoryResponse, error) {
			before, err := parseTime(args[0])
			if err != nil {
				return nil, op.BadField("DATE", "%v", err)
			}
			return node.PruneHistory(ctx, &pb.PruneHistoryRequest{Before: before})
		},
		func(p *page, pruned *pb.PruneHistoryResponse) {
			p.field("Payments", pruned.Payments)
			p.field("Invoices", pruned.Invoices)
			p.field("Events", pruned.Events)
		})
}

func (a *app) keysendCommand() *cobra.Command {
	c := a.keyed(command("keysend NODE_ID AMOUNT", "Pay without an invoice"))
	flags := addPayFlags(c)
	hints := c.Flags().StringArray("hint", nil, "a `hint` that the payee's \"spliced hint\" printed; not needed to pay a peer")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.KeysendResponse, error) {
			var parse amounts
			request := &pb.KeysendRequest{
				IdempotencyKey: a.key, NodeId: args[0], AmountMsat: parse.msat("AMOUNT", args[1]),
				FeeLimitMsat: parse.paymentLimit(flags.feeLimit), Channel: flags.channel,
			}
			for _, text := range *hints {
				hint, err := parseHint(text)
				if err != nil {
					return nil, err
				}
				request.Hints = append(request.Hints, hint)
			}
			return send(ctx, parse, node.Keysend, request)
		}, showPayment)
}

func (a *app) hintCommand() *cobra.Command {
	return remote(a, command("hint [CHANNEL]", "Print how a keysend reaches this node; by default, over the channel that can receive most"),
		func(ctx context.Context, node api.Client, args []string) (*pb.Hint, error) {
			channels, err := namedOrAll(ctx, node, optional(args))
			if err != nil {
				return nil, err
			}
			var best *pb.Channel
			for _, c := range channels {
				if c.Hint != nil && c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && (best == nil || c.ReceivableMsat > best.ReceivableMsat) {
					best = c
				}
			}
			if best == nil {
				return nil, op.Errorf(op.NotFound, "a hint needs an open channel whose peer has said how it forwards")
			}
			return best.Hint, nil
		},
		func(p *page, hint *pb.Hint) { p.row(formatHint(hint)) })
}

func namedOrAll(ctx context.Context, node api.Client, name string) ([]*pb.Channel, error) {
	if name == "" {
		all, err := allChannels(ctx, node, "")
		return all.GetChannels(), err
	}
	one, err := node.GetChannel(ctx, &pb.GetChannelRequest{Channel: name})
	return []*pb.Channel{one.GetChannel()}, err
}

// formatHint makes one word that needs no quoting in a shell.
func formatHint(h *pb.Hint) string {
	return fmt.Sprintf("%s:%s:%d:%d:%d", h.NodeId, h.Alias, h.Policy.GetBaseFeeMsat(), h.Policy.GetFeePpm(), h.Policy.GetExpiryDeltaBlocks())
}

var hintForm = regexp.MustCompile(`^(\w+):(\w+):(\d+):(\d+):(\d+)$`)

func parseHint(text string) (*pb.Hint, error) {
	bad := op.BadField("--hint", "%q is not NODE_ID:ALIAS:BASE_FEE_MSAT:FEE_PPM:EXPIRY_DELTA_BLOCKS, as \"spliced hint\" prints it", text)
	parts := hintForm.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return nil, bad
	}
	var terms [3]uint32
	for i := range terms {
		term, err := strconv.ParseUint(parts[3+i], 10, 32)
		if err != nil {
			return nil, bad
		}
		terms[i] = uint32(term)
	}
	policy := &pb.Policy{BaseFeeMsat: int64(terms[0]), FeePpm: terms[1], ExpiryDeltaBlocks: terms[2]}
	return &pb.Hint{NodeId: parts[1], Alias: parts[2], Policy: policy}, nil
}

func (a *app) paymentCommand() *cobra.Command {
	c := command("payment [PAYMENT_HASH]", "Look up a payment that this node sent")
	key := c.Flags().String("keysend-key", "", "find a keysend, or a payment to a Lightning address, by its idempotency key instead")
	a.keyOwnerFlag(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.GetPaymentResponse, error) {
			return node.GetPayment(ctx, &pb.GetPaymentRequest{PaymentHash: optional(args), IdempotencyKey: *key})
		}, showPayment)
}

func showPayment[A interface{ GetPayment() *pb.Payment }](p *page, answer A) {
	payment := answer.GetPayment()
	p.field("Status", payment.Status)
	p.field("Failure", describe(payment.Failure))
	p.field("Payee", payment.NodeId)
	p.field("Amount", msat(payment.AmountMsat))
	if payment.DeliveredMsat != 0 && payment.DeliveredMsat != payment.AmountMsat {
		p.field("Delivered", msat(payment.DeliveredMsat))
	}
	p.field("Fee", msat(payment.FeeMsat))
	if payment.Parts > 1 {
		p.field("Parts", payment.Parts)
	}
	p.field("Payment hash", payment.PaymentHash)
	p.field("Preimage", payment.Preimage)
	p.field("Key", payment.IdempotencyKey)
}

func (a *app) paymentsCommand() *cobra.Command {
	c := command("payments", "List the payments that this node sent, newest first")
	request := &pb.ListPaymentsRequest{}
	flags := addPageFlags(c)
	addSpanFlags(c, &request.CreatedFrom, &request.CreatedUntil)
	addStatusFlag(c, &request.Status)
	return remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListPaymentsResponse, error) {
			request.PageSize, request.PageToken = flags.size, flags.token
			return firstPage(ctx, node.ListPayments, request, &request.PageToken)
		},
		func(p *page, r *pb.ListPaymentsResponse) {
			heading := []any{"CREATED", "PAYMENT HASH", "PAYEE", "STATUS", "AMOUNT", "FEE"}
			table(p, r.Payments, "No payments.", heading, func(m *pb.Payment) []any {
				return []any{m.CreatedAt, m.PaymentHash, short(m.NodeId), m.Status, msat(m.AmountMsat), msat(m.FeeMsat)}
			})
			showMore(p, r)
		})
}
