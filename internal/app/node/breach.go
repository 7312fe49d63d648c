package node

import (
	"context"
	"sync"
	"time"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/breach"
	"harborlane.example/spliced/internal/sys/bell"
)

// askWithin bounds a question to another machine's shard.
const askWithin = 30 * time.Second

// breachGuard runs a hub machine's breach.Watcher.
type breachGuard struct {
	meter   breach.Meter
	running sync.WaitGroup
}

// Breaches says what this machine does for the shards that are not reading the chain.
func (n *Node) Breaches() *breach.Meter { return &n.guard.meter }

func (g *breachGuard) start(ctx context.Context, n *Node) {
	woken := bell.New()
	watcher := breach.New(breach.Config{
		Replicas: replicas{n, ctx}, Founded: n.cfg.Shards, Chain: n.cfg.Chain, Ring: n.ring, Curve: curve.NewBatch(), Wake: woken.Ring, Meter: &g.meter, Log: n.cfg.Log,
		Ask: func(shard group.Index, request *op.FindPreimages, answer func(*op.Preimages)) {
			g.running.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, askWithin)
				defer cancel()
				if found, err := call[op.Preimages](ctx, n, shard, request); err == nil { // The next block asks again.
					answer(found)
				}
			})
		},
	})
	g.running.Go(func() {
		ticker := time.NewTicker(breach.StepEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
			case <-woken:
			case <-ctx.Done():
				return
			}
			watcher.Step(time.Now())
		}
	})
}

// replicas implements breach.Replicas.
type replicas struct {
	node    *Node
	running context.Context
}

func (r replicas) Shards() []group.Index { return r.node.shards() }

func (r replicas) HasLeader(shard group.Index) bool {
	_, ok := r.node.cfg.Host.Leader(r.node.groupID(shard))
	return ok
}

func (r replicas) Read(shard group.Index, read func(rows breach.Rows, last uint64)) {
	r.node.cfg.Host.ReadReplica(r.running, r.node.groupID(shard), func(rows *store.Pinned, last uint64) { read(rows, last) })
}
