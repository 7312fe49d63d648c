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

// Tower is what a phone's settings say of its watchtower.
type Tower struct {
	// Address is zero if they name none. The phone then keeps any that it has had.
	Address link.Address
	// Network is the chain's ID, and Token enrols new channels.
	Network, Token string
}

// withTower gives the shards their way to the tower.
func (n *Node) withTower(cfg shard.Config) shard.Config {
	t := n.cfg.Tower
	if t == nil {
		return cfg
	}
	cfg.ReachTower = func(name shard.TowerName) tower.Caller {
		address := link.Address{Key: name.Key, Host: name.Host}
		n.tower.CompareAndSwap(nil, tower.NewClient(link.Dialer{Address: address, Network: t.Network, Connect: n.cfg.Dial}))
		return n.tower.Load()
	}
	if t.Address != (link.Address{}) {
		name := shard.TowerName{Key: t.Address.Key, Host: t.Address.Host, Token: t.Token}
		cfg.Tower = &shard.Tower{Caller: cfg.ReachTower(name), TowerName: name}
	}
	return cfg
}

// flushTower sends the tower all that it lacks, and waits a little for its answers. It follows the end of the
// peers' connections, after which no secret or payment can arrive.
func (n *Node) flushTower() {
	// within allows for one call that is in flight, and for the next.
	const within, poll = 7 * time.Second, 10 * time.Millisecond
	if n.tower.Load() == nil {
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
