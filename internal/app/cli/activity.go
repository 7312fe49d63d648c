package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

const day = 24 * time.Hour

// parseAge is time.ParseDuration with whole days too.
func parseAge(text string) (time.Duration, error) {
	if digits, inDays := strings.CutSuffix(text, "d"); inDays {
		if days, err := strconv.ParseUint(digits, 10, 14); err == nil {
			return time.Duration(days) * day, nil
		}
	} else if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return age, nil
	}
	return 0, errors.New("must be like 30d or 12h")
}

func addIdleFlag(c *cobra.Command, since **timestamppb.Timestamp, usage string) {
	c.Flags().Func("idle", usage, func(text string) error {
		age, err := parseAge(text)
		*since = timestamppb.New(time.Now().Add(-age))
		return err
	})
}

func age(since *timestamppb.Timestamp) string {
	switch d := max(0, time.Since(since.AsTime())); {
	case d >= day:
		return fmt.Sprintf("%dd", d/day)
	case d >= time.Hour:
		return fmt.Sprintf("%dh", d/time.Hour)
	default:
		return fmt.Sprintf("%dm", d/time.Minute)
	}
}

func lastSeen(c *pb.Channel) any {
	switch {
	case c.Online:
		return "now"
	case c.Activity.LastSeenAt == nil:
		return "unknown"
	}
	return c.Activity.LastSeenAt
}

func withActivity(channels []*pb.Channel) []*pb.Channel {
	return slices.DeleteFunc(slices.Clone(channels), func(c *pb.Channel) bool { return c.Activity == nil })
}

func showActivities(p *page, channels []*pb.Channel) {
	none := "No channels."
	if len(channels) > 0 {
		none = "These channels have no activity on record. Only a node that forwards keeps it."
	}
	heading := []any{"CHANNEL", "PEER", "STATUS", "LOCAL", "AGE", "IDLE", "LAST SEEN", "VOLUME IN", "FEES IN", "VOLUME OUT", "FEES OUT"}
	table(p, withActivity(channels), none, heading, func(c *pb.Channel) []any {
		a := c.Activity
		return []any{c.Alias, short(c.NodeId), c.Status, msat(c.LocalMsat), age(a.Since), age(a.LastUsedAt), lastSeen(c),
			msat(a.Incoming.AmountMsat), msat(a.Incoming.FeesMsat), msat(a.Outgoing.AmountMsat), msat(a.Outgoing.FeesMsat)}
	})
}

func showActivity(p *page, c *pb.Channel) {
	a := c.Activity
	if a == nil {
		return
	}
	volume := func(v *pb.ForwardVolume) string {
		return fmt.Sprintf("%d, for %s, with %s in fees", v.Count, msat(v.AmountMsat), msat(v.FeesMsat))
	}
	p.field("Since", a.Since)
	p.field("Last seen", lastSeen(c))
	p.field("Last used", a.LastUsedAt)
	p.field("Forwards in", volume(a.Incoming))
	p.field("Forwards out", volume(a.Outgoing))
}

// exportByChannel prints each channel's volume and fees, closed ones included.
func (a *app) exportByChannel(ctx context.Context) error {
	client, err := a.client()
	if err != nil {
		return err
	}
	list, err := allChannels(ctx, client, "")
	if err != nil {
		return err
	}
	if a.json {
		return writeJSON(a.stdout, list)
	}
	out := csv.NewWriter(a.stdout)
	write := func(cells ...any) {
		texts := make([]string, len(cells))
		for i, c := range cells {
			texts[i] = cell(c)
		}
		_ = out.Write(texts) // Error has its failure too.
	}
	write("channel", "node_id", "status", "since", "last_used", "local_msat", "in_count", "in_msat", "in_fees_msat", "out_count", "out_msat", "out_fees_msat")
	for _, c := range withActivity(list.Channels) {
		came, left := c.Activity.Incoming, c.Activity.Outgoing
		write(c.Alias, c.NodeId, c.Status, c.Activity.Since, c.Activity.LastUsedAt, c.LocalMsat, came.Count, came.AmountMsat, came.FeesMsat, left.Count, left.AmountMsat, left.FeesMsat)
	}
	out.Flush()
	return out.Error()
}
