package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

// Recovery says whether the node runs on a stale backup, and how many of that backup's channels have yet to close.
func (n *Node) Recovery(ctx context.Context) (*op.Recovery, error) {
	return n.sumRecovery(ctx, &op.GetRecovery{})
}

// Recover has a node go on from a stale backup. On any other it does nothing, so it is safe to repeat.
func (n *Node) Recover(ctx context.Context, order *op.Recover) (*op.Recovery, error) {
	if order.RetriesEnded {
		has, err := n.clusterHas(ctx, format.AwaitedRetries, group.Control)
		if err != nil {
			return nil, err
		} else if !has {
			return nil, &op.Error{Code: op.Unsupported, Field: "retries_ended", Message: "needs the upgrade to be finalized"}
		}
	}
	if n.vault != nil {
		n.vault.shipper.HubIsGone()
	}
	if r, err := n.Recovery(ctx); err != nil || *r == (op.Recovery{}) { // A copy that is only looked at must leave the mark alone.
		return r, err
	}
	// The mark must follow this disk before anything is signed on it.
	if err := n.cfg.Host.AcceptDisk(); err != nil {
		return nil, op.Errorf(op.Unavailable, "cannot write the freshness mark: %v", err)
	}
	return n.sumRecovery(ctx, order)
}

// acceptOnceRecovered is for a cluster's machine that has started on a stale disk. Recover may be called on another.
func (n *Node) acceptOnceRecovered(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		if r, err := n.Recovery(ctx); err == nil && !r.Halted {
			_ = n.cfg.Host.AcceptDisk() // It cannot fail in a cluster.
			n.cfg.Log.Info("the node has gone on from this data directory, so the one that it replaced can no longer be put back")
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (n *Node) sumRecovery(ctx context.Context, request op.Request) (*op.Recovery, error) {
	control, err := call[op.Recovery](ctx, n, group.Control, request)
	if err != nil {
		return nil, err
	}
	shards, err := callShards[op.Recovery](ctx, n, request)
	if err != nil {
		return nil, err
	}
	sum := new(op.Recovery)
	for _, r := range append([]*op.Recovery{control}, shards...) {
		sum.Add(r)
	}
	return sum, nil
}

// shardsDisk is called once for each start of the node.
func (n *Node) shardsDisk() recovery.Disk {
	disk := n.cfg.Host.Disk()
	disk.Vaulted = n.vault != nil
	if disk.Alone && n.cfg.Coordinator {
		disk.Process, disk.Began, disk.Watched = rand.Uint64()|1, time.Now(), new(atomic.Int32)
	}
	return disk
}
