package node

import (
	"context"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/network/peer"
)

// knockEvery is the time between calls at a machine that no peer seems to reach.
const knockEvery = time.Second

func (n *Node) siblings() peer.Siblings {
	if n.cfg.Host.Machines() == 1 {
		return nil
	}
	return door{n}
}

// congested is nil on a lone machine, which has no link to judge its network by.
func (n *Node) congested() func() bool {
	if n.cfg.Host.Machines() == 1 {
		return nil
	}
	return n.cfg.Host.Congested
}

func (d door) leaderOf(id ln.NodeID) (machine int, ok bool) {
	return d.cfg.Host.Leader(d.groupID(d.shardOf(id[:])))
}

func (d door) Detour(id ln.NodeID) string {
	if leader, ok := d.leaderOf(id); ok {
		if through, ok := d.cfg.Host.Detour(leader); ok {
			return d.peerAddr(through)
		}
	}
	return ""
}

func (d door) Full(id ln.NodeID) bool {
	leader, ok := d.leaderOf(id)
	return ok && d.cfg.Host.Full(leader)
}

func (d door) Referred(id ln.NodeID) {
	if leader, ok := d.leaderOf(id); ok {
		d.cfg.Host.Referred(leader)
	}
}

func (d door) Arrived() { d.cfg.Host.Arrived() }

func (d door) KeptOut(within time.Duration) bool { return d.peers.KeptOut(within) }

func (d door) Bypassed() bool { return d.peers.Bypassed() }

// knock calls at the machines that ask for it. Whether it gets through is for them to see.
func (d door) knock(ctx context.Context) {
	for {
		var knocks sync.WaitGroup
		for _, machine := range d.cfg.Host.Deserted() {
			knocks.Go(func() { _ = d.peers.Knock(ctx, d.peerAddr(machine)) })
		}
		knocks.Wait()
		select {
		case <-ctx.Done():
			return
		case <-time.After(knockEvery):
		}
	}
}
