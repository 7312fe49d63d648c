package node

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/split"
)

const (
	adviseEvery  = 500 * time.Millisecond
	measureEvery = 5 * time.Second
	// calmFor is how long the same machines must have been well before a split. Those that are added together are thus counted together.
	calmFor = 5 * time.Second
	// foundingPatience is how long a move waits for its new group. That cannot start if one of its machines has failed.
	foundingPatience = 20 * time.Second
)

// splitter carries out a split.Adviser's advice, on the machine that leads the control group.
type splitter struct {
	node    *Node
	adviser split.Adviser
	// machines have all been well since calmSince.
	machines            int
	calmSince, measured time.Time
	// founding has the time at which each move that waits for its group was first seen.
	founding map[uint64]time.Time
}

func (n *Node) keepSplitting(ctx context.Context) {
	ticker := time.NewTicker(adviseEvery)
	defer ticker.Stop()
	for s := (&splitter{node: n}); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if plan := n.added.plan.Load(); plan == nil || !n.LeadsControl() {
			s = &splitter{node: n}
		} else if err := s.round(ctx, plan); err != nil {
			n.cfg.Log.Debug("no shard is split in this round", "error", err)
		}
	}
}

func (s *splitter) round(ctx context.Context, plan *move.Plan) error {
	ctx, cancel := context.WithTimeout(ctx, measureEvery)
	defer cancel()
	n := s.node
	if err := s.cancelUnfounded(ctx, plan); err != nil || n.cfg.NoAutoSplit {
		return err
	}
	if time.Since(s.measured) >= measureEvery {
		s.measured = time.Now()
		if loads, err := callOwners[op.Load](ctx, n, plan.Map, &op.GetLoad{}); err == nil { // A move or a failover only costs a reading.
			s.adviser.Note(plan.Map, loads)
		}
	}
	fleet := n.cfg.Host.Fleet()
	if fleet.Machines != s.machines || !fleet.Well {
		s.machines, s.calmSince = fleet.Machines, time.Now()
	}
	if time.Since(s.calmSince) < calmFor || slices.ContainsFunc(plan.Moves, justCancelled) || len(s.adviser.Advise(n.hub(plan, fleet))) == 0 {
		return nil
	}
	for {
		plan, err := n.plan(ctx)
		if err != nil {
			return err
		}
		advice := s.adviser.Advise(n.hub(plan, fleet))
		if len(advice) == 0 {
			return nil
		}
		status, err := n.beginSplit(ctx, plan, moveID(NewKey()), advice[0])
		if err != nil {
			return err
		}
		n.cfg.Log.Info("splitting a shard", "slots", status.Slots, "from", status.From, "to", status.To, "why", status.Why)
	}
}

// justCancelled keeps a split that fails, or that the operator has cancelled, from being begun again at once.
func justCancelled(s move.Status) bool {
	return s.Phase == move.Cancelled && time.Since(s.Ended).Abs() < foundingPatience
}

func (n *Node) hub(plan *move.Plan, fleet replica.Fleet) split.Hub {
	return split.Hub{Plan: plan, Machines: fleet.Machines, Founders: n.cfg.Host.Machines(), HasRoom: fleet.HasRoom}
}

func (s *splitter) cancelUnfounded(ctx context.Context, plan *move.Plan) error {
	waiting := map[uint64]time.Time{}
	for _, m := range plan.Moves {
		if m.Phase != move.Founding {
			continue
		}
		since, seen := s.founding[m.ID]
		if !seen {
			since = time.Now()
		}
		waiting[m.ID] = since
		if time.Since(since) >= foundingPatience {
			if _, err := s.node.CancelMove(ctx, &move.Cancel{ID: m.ID, Reason: "the new shard's machines did not start it"}); err != nil {
				return err
			}
		}
	}
	s.founding = waiting
	return nil
}

// unsplit says why the cluster is not settled, if that is for its shards.
func (n *Node) unsplit(c *Cluster) string {
	switch {
	case len(c.Moves) > 0:
		return "some shards are being split or merged"
	case n.splitsByItself() && n.hub(&move.Plan{Map: c.Map}, n.cfg.Host.Fleet()).Outgrown():
		return "some shards are to be split for the added machines"
	}
	return ""
}

func (n *Node) splitsByItself() bool { return n.clustered && n.cfg.Coordinator && !n.cfg.NoAutoSplit }
