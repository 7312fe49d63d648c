package drive

import (
	"context"
	"slices"
	"syscall"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// hubUpgradeAt is how long the hub carries the load as the earlier release.
const hubUpgradeAt = 20 * time.Second

// upgrade brings nodes to this release under a round's load. A third of the phones go before the hub, and a third soon after it.
// The rest go through the first round's faults as they are, and are upgraded in the second.
func (c client) upgrade(round int) {
	nodes := c.rig.Nodes()
	c.each(nodes, func(c client, n *rig.Node) {
		switch third := slices.Index(nodes, n) % 3; {
		case !n.Outdated():
		case n == c.rig.Hub:
			c.upgradeAfter(hubUpgradeAt, n, syscall.SIGTERM)
			close(c.hubUpgraded)
		case slices.Contains(c.rig.Newcomers, n):
			// Each is upgraded outside its own round, in which others stop and start it.
			if round > 0 || slices.Index(c.rig.Newcomers, n) >= newKinds {
				c.upgradeAfter(0, n, syscall.SIGTERM)
			}
		case round > 0:
			c.upgradeAfter(c.between(0, 5*time.Second), n, syscall.SIGKILL)
		case third == int(c.config.Seed%3):
			c.upgradeAfter(c.between(0, hubUpgradeAt), n, syscall.SIGKILL)
		case third == int((c.config.Seed+1)%3):
			c.upgradeAfter(hubUpgradeAt+c.between(0, 5*time.Second), n, syscall.SIGTERM)
		}
	})
}

// upgradeAfter stops all of a node's machines before it starts any, as the changelog says to.
func (c client) upgradeAfter(delay time.Duration, n *rig.Node, signal syscall.Signal) {
	sleep(c.ctx, delay)
	var stops []func()
	for _, p := range n.Machines {
		stops = append(stops, func() { p.Stop(signal) })
	}
	together(stops...)
	victim{c, n, 0}.during(record.Upgrade, func() {
		for _, p := range n.Machines {
			c.must(c.rig.Upgrade(p))
		}
	})
	for _, i := range c.serving(n) {
		c.must(n.Machines[i].Start())
	}
}

// onceUpgraded does work that needs this release on the hub.
func (c client) onceUpgraded(ctx context.Context, work func(client, context.Context)) {
	waitFor(ctx, c.hubUpgraded)
	work(c, ctx)
}

// hint returns the route hint for a keysend. A payer of this release must make do with the one from the start of the run.
// An earlier one cannot correct a hint from before the payee's upgrade, so it gets the present one.
func (c client) hint(p payment) *pb.Hint {
	first := c.first[p.payee]
	if !p.payer.Outdated() {
		return first.GetHint()
	}
	return answer[*pb.GetChannelResponse](c.need(p.payee, &pb.GetChannelRequest{Channel: first.ChannelId})).GetChannel().GetHint()
}
