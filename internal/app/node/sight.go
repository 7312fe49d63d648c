package node

import (
	"context"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/groups/shard"
)

// compareEvery is the time between a machine's looks at its own view of the chain and the others'.
const compareEvery = 250 * time.Millisecond

// Sight says whether this machine can see the chain. While it cannot, it takes no new HTLC.
func (n *Node) Sight() chain.Sight { return n.cfg.Chain.Lookout().Sight(time.Now()) }

// Unread counts the chain server's blocks that a group which this machine leads has yet to read.
func (n *Node) Unread() int32 { return n.cfg.Chain.Lookout().Unread() }

// compareViews has a machine measure its chain server against those of the others, and give up its leads
// before it would have to refuse payments.
func (n *Node) compareViews(ctx context.Context) {
	host, ticker := n.cfg.Host, time.NewTicker(compareEvery)
	defer ticker.Stop()
	for {
		host.SetHeight(n.cfg.Chain.Tip().Height)
		for machine, height := range host.Heights() {
			n.cfg.Chain.Lookout().Witness(time.Now(), fmt.Sprint("machine ", machine), height)
		}
		doubt, estimate := n.cfg.Chain.Lookout().Doubt(time.Now()), n.cfg.Chain.Lookout().Estimate()
		if doubt != "" {
			estimate = 0 // It may be an old one.
		}
		host.SetUnfit(doubt)
		host.SetEstimate(estimate)
		n.cfg.Chain.Lookout().Quote(host.Estimates())
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (n *Node) deadlines() shard.Deadlines {
	if n.cfg.Coordinator {
		return shard.ServerDeadlines
	}
	return shard.PhoneDeadlines
}

// DiskHung reports whether this machine's disk has stopped answering.
func (n *Node) DiskHung() bool { return n.cfg.Host.DiskHung() }
