package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) forwardsCommand() *cobra.Command {
	c := command("forwards [PAYMENT_HASH]", "Look up the payments that this hub was asked to forward, newest first")
	c.Example = "  spliced forwards $HASH\n  spliced forwards --peer $ALICE --status failed --from 2027-01-31"
	request, paging := &pb.ListForwardsRequest{}, addPageFlags(c)
	c.Flags().StringVar(&request.NodeId, "peer", "", "only those from or to this `node-id`")
	c.Flags().StringVar(&request.Channel, "channel", "", "only those that came or went by this `channel`")
	addStatusFlag(c, &request.Status)
	addSpanFlags(c, &request.EndedFrom, &request.EndedUntil)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.ListForwardsResponse, error) {
			request.PaymentHash, request.PageSize, request.PageToken = optional(args), paging.size, paging.token
			return node.ListForwards(ctx, request)
		}, showForwards)
}

func showForwards(p *page, r *pb.ListForwardsResponse) {
	side := func(channel, peer string) string {
		if peer == "" {
			return cmp.Or(channel, "none")
		}
		return channel + " " + short(peer)
	}
	showInFlight(p, r)
	none := fmt.Sprintf("No forwards were found that have ended. The history goes back to %s.", cell(r.KeptFrom))
	table(p, r.Forwards, none, []any{"ENDED", "STATUS", "AMOUNT", "FEE", "IN", "OUT", "PAYMENT HASH", "CAUSE"}, func(f *pb.Forward) []any {
		cause := ""
		if f.Cause != "" {
			cause = fmt.Sprintf("%s (%s)", f.Detail, f.Cause)
		}
		return []any{f.EndedAt, f.Status, msat(f.AmountMsat), msat(f.FeeMsat),
			side(f.IncomingChannel, f.IncomingNodeId), side(f.OutgoingChannel, f.OutgoingNodeId), f.PaymentHash, cause}
	})
	if len(r.Gaps) > 0 {
		p.gap()
	}
	for _, gap := range r.Gaps {
		p.row(fmt.Sprintf("Incomplete: forwards that ended from %s to %s may be missing.", cell(gap.From), cell(gap.Until)))
	}
	for _, machine := range r.UnansweredMachines {
		p.row(fmt.Sprintf("Machine %d did not answer, and may have them.", machine))
	}
	showMore(p, r)
}

func showInFlight(p *page, r *pb.ListForwardsResponse) {
	if len(r.InFlight) > 0 {
		table(p, r.InFlight, "", []any{"IN FLIGHT FOR", "STATUS", "AMOUNT", "EXPIRY", "CHANNEL", "PEER", "ONLINE", "PAYMENT HASH"}, func(h *pb.Htlc) []any {
			lasted, direction := "", "to "
			if h.Since != nil {
				lasted = max(0, time.Since(h.Since.AsTime())).Truncate(time.Second).String()
			}
			if h.Older {
				lasted = "over " + lasted
			}
			if h.Incoming {
				direction = "from "
			}
			return []any{lasted, h.Status, msat(h.AmountMsat), h.ExpiryHeight, h.Channel, direction + short(h.NodeId), h.Online, h.PaymentHash}
		})
	}
	if r.InFlightIncomplete {
		p.row("Incomplete: some HTLCs that are in flight may be missing.")
	}
}
