package node

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/tower"
)

// Tower names a phone's watchtower.
type Tower struct {
	Address link.Address
	// Network is the chain's ID, and Token enrols new channels.
	Network, Token string
}

// startTower returns nil for a node that has none.
func (n *Node) startTower() *shard.Tower {
	t := n.cfg.Tower
	if t == nil {
		return nil
	}
	n.tower = tower.NewClient(link.Dialer{Address: t.Address, Network: t.Network, Connect: n.cfg.Dial})
	return &shard.Tower{Caller: n.tower, Key: t.Address.Key, Token: t.Token}
}

// flushTower sends the tower all that it lacks, and waits a little for its answers. It follows the end of the
// peers' connections, after which no secret or payment can arrive.
func (n *Node) flushTower() {
	// within allows for one call that is in flight, and for the next.
	const within, poll = 7 * time.Second, 10 * time.Millisecond
	if n.tower == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	for {
		duties, err := callShards[op.Duty](ctx, n, &op.GetDuty{})
		if err != nil || !slices.ContainsFunc(duties, func(d *op.Duty) bool { return d.AwaitsTower }) {
			return
		}
		time.Sleep(poll)
	}
}
