package node

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/op"
)

// GiveNotice is for a server that is about to stop. It ends the foreground, and waits until the settled
// payments that were staying have left the channels whose peers are online.
func (n *Node) GiveNotice(ctx context.Context) error {
	const recheck = 20 * time.Millisecond
	if err := n.SetForeground(ctx, &op.SetForeground{}); err != nil {
		return err
	}
	for {
		channels, err := n.ListChannels(ctx, &op.ListChannels{Online: true})
		if err != nil || !slices.ContainsFunc(channels, func(c op.Channel) bool { return !c.Settled }) {
			return err
		}
		select {
		case <-time.After(recheck):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// EndHolds is for a hub of one machine that is about to stop.
func (n *Node) EndHolds(ctx context.Context) error {
	_, err := callShards[op.Done](ctx, n, &op.EndHolds{})
	return err
}
