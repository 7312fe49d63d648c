package cli

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// tokenFlags gives c the flags for a token's terms, and returns what reads them.
func tokenFlags(c *cobra.Command, needsExpiry bool) func(name string) (*pb.CreateTokenRequest, error) {
	methods := c.Flags().StringSlice("methods", nil, "the API `methods` that it may call; read-only and invoice stand for those tokens' methods")
	limit := c.Flags().String("daily-limit", "", "the `amount` that it may spend in any 24 hours, with fees, or none for no limit")
	expires := c.Flags().String("expires", "", "`when` it ends: a date or time in UTC, a number of days such as 90d, or never")
	return func(name string) (*pb.CreateTokenRequest, error) {
		expiry, err := parseExpiry(*expires)
		if err != nil && (needsExpiry || *expires != "") {
			return nil, op.BadField("--expires", "must be like 2027-01-31, 2027-01-31T09:00:00Z or 90d, or be never")
		}
		var parse amounts
		request := &pb.CreateTokenRequest{Name: name, Methods: *methods, Unlimited: *limit == "none", ExpiresAt: expiry}
		if !request.Unlimited {
			request.DailyLimitMsat = parse.msat("--daily-limit", *limit)
		}
		return request, parse.err
	}
}

func (a *app) tokenCreateCommand() *cobra.Command {
	c := command("create NAME", "Make a named token, and print its secret")
	c.Example = "  spliced token create payouts --methods PayInvoice,GetPayment --daily-limit 0.01btc --expires 90d"
	terms := tokenFlags(c, true)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.CreateTokenResponse, error) {
			request, err := terms(args[0])
			if err != nil {
				return nil, err
			}
			return node.CreateToken(ctx, request)
		},
		func(p *page, r *pb.CreateTokenResponse) { p.row(r.Secret) })
}

func (a *app) tokenRotateCommand() *cobra.Command {
	c := command("rotate NAME", "Print a new secret for a named token, which keeps its keys, its splices and the terms that are not given")
	c.Example = "  spliced token rotate payouts --grace 1h --expires 90d"
	terms := tokenFlags(c, false)
	grace := c.Flags().Duration("grace", 0, "how long the former secret still works")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.RotateTokenResponse, error) {
			t, err := terms(args[0])
			if err != nil {
				return nil, err
			}
			if *grace < 0 || *grace > api.MaxGrace {
				return nil, op.BadField("--grace", "must be from 0 to %v", api.MaxGrace)
			}
			return node.RotateToken(ctx, &pb.RotateTokenRequest{
				Name: t.Name, GraceSeconds: uint32(grace.Seconds()), Methods: t.Methods, DailyLimitMsat: t.DailyLimitMsat, Unlimited: t.Unlimited,
				ExpiresAt: t.ExpiresAt, NeverExpires: c.Flags().Lookup("expires").Value.String() == "never",
			})
		},
		func(p *page, r *pb.RotateTokenResponse) { p.row(r.Secret) })
}

// parseExpiry counts days from the end of today, so that a repeat of the command asks for the same token.
func parseExpiry(text string) (*timestamppb.Timestamp, error) {
	if text == "never" {
		return nil, nil
	}
	number, inDays := strings.CutSuffix(text, "d")
	if !inDays {
		return parseTime(text)
	}
	days, err := strconv.ParseUint(number, 10, 16)
	return timestamppb.New(time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, int(days)+1)), err
}

func (a *app) tokenRevokeCommand() *cobra.Command {
	return remote(a, command("revoke NAME", "End a named token on every machine, and cancel the splices that it has queued"),
		func(ctx context.Context, node api.Client, args []string) (*pb.RevokeTokenResponse, error) {
			return node.RevokeToken(ctx, &pb.RevokeTokenRequest{Name: args[0]})
		},
		func(p *page, r *pb.RevokeTokenResponse) {
			showTokens(p, []*pb.Token{r.Token})
			if splices := slices.Concat(r.Cancelled, r.Uncancelled); len(splices) > 0 {
				p.row()
				table(p, splices, "", []any{"CHANNEL", "SPLICE", "AMOUNT", "KEY", "REASON"}, func(s *pb.Splice) []any {
					return []any{s.Channel, s.Status, change(s.AmountSat), s.IdempotencyKey, s.Reason}
				})
			}
		})
}

func (a *app) tokenListCommand() *cobra.Command {
	return remote(a, command("list", "List the named tokens, with what each has spent of its limit"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListTokensResponse, error) {
			request := &pb.ListTokensRequest{}
			return allPages(ctx, node.ListTokens, request, &request.PageToken)
		},
		func(p *page, r *pb.ListTokensResponse) { showTokens(p, r.Tokens) })
}

func showTokens(p *page, tokens []*pb.Token) {
	table(p, tokens, "No named tokens.", []any{"NAME", "STATUS", "SPENT", "DAILY LIMIT", "EXPIRES", "METHODS"}, func(t *pb.Token) []any {
		spent, limit := msat(t.SpentMsat), msat(t.DailyLimitMsat)
		if t.Unlimited {
			spent, limit = "", "none"
		}
		return []any{t.Name, t.Status, spent, limit, cmp.Or(cell(t.ExpiresAt), "never"), t.Methods}
	})
}
