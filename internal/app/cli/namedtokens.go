package cli

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) tokenCreateCommand() *cobra.Command {
	c := command("create NAME", "Make a named token, and print its secret")
	c.Example = "  spliced token create payouts --methods PayInvoice,GetPayment --daily-limit 0.01btc --expires 90d"
	methods := c.Flags().StringSlice("methods", nil, "the API `methods` that it may call; read-only and invoice stand for those tokens' methods")
	limit := c.Flags().String("daily-limit", "", "the `amount` that it may spend in any 24 hours, with fees, or none for no limit")
	expires := c.Flags().String("expires", "", "`when` it ends: a date or time in UTC, a number of days such as 90d, or never")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.CreateTokenResponse, error) {
			expiry, err := parseExpiry(*expires)
			if err != nil {
				return nil, op.BadField("--expires", "must be like 2027-01-31, 2027-01-31T09:00:00Z or 90d, or be never")
			}
			var parse amounts
			request := &pb.CreateTokenRequest{Name: args[0], Methods: *methods, Unlimited: *limit == "none", ExpiresAt: expiry}
			if !request.Unlimited {
				request.DailyLimitMsat = parse.msat("--daily-limit", *limit)
			}
			return send(ctx, parse, node.CreateToken, request)
		},
		func(p *page, r *pb.CreateTokenResponse) { p.row(r.Secret) })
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
	return remote(a, command("revoke NAME", "End a named token on every machine, at once and for good"),
		func(ctx context.Context, node api.Client, args []string) (*pb.RevokeTokenResponse, error) {
			return node.RevokeToken(ctx, &pb.RevokeTokenRequest{Name: args[0]})
		},
		func(p *page, r *pb.RevokeTokenResponse) { showTokens(p, []*pb.Token{r.Token}) })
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
