package hub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/money/ledger"
)

// Resized is what an operator saw while waiting for the cluster to settle.
type Resized struct {
	// At is when it did.
	At     time.Time
	Shards int
	// Audits counts the exports that reconciled, each with a listing that had every channel once.
	Audits int
	// Outage is the longest that any of the probed slots went without answering.
	Outage time.Duration
	// Wrong describes an export or a listing that was not right.
	Wrong string
}

// The operator's commands that change the hub's size. Each is safe to repeat.
const (
	// Grow adds all the machines after the founders, and Shrink drains them.
	Grow   proc.Method[proc.None, proc.None] = "grow"
	Shrink proc.Method[proc.None, proc.None] = "shrink"
	// Split halves the largest shard, under an idempotency key.
	Split proc.Method[string, proc.None] = "split"
	// AwaitSettled is given channels that must be listed meanwhile.
	AwaitSettled proc.Method[[]ln.ShortID, Resized] = "await settled"
)

const (
	probedSlots = 24
	probeEvery  = 100 * time.Millisecond
	auditEvery  = 2 * time.Second
)

func (m *machine) handleResizing(s *proc.Server, n *node.Node) {
	c := m.config
	Grow.Handle(s, func(ctx context.Context, _ proc.None) (none proc.None, _ error) {
		for i := len(n.Cluster().Machines); i < len(c.MeshAddrs); i++ {
			if _, err := n.AddMachine(ctx, c.MeshAddrs[i], c.PeerAddrs[i], ""); err != nil {
				return none, err
			}
		}
		return none, nil
	})
	Shrink.Handle(s, func(ctx context.Context, _ proc.None) (none proc.None, _ error) {
		for i := c.Founders; i < len(c.MeshAddrs); i++ {
			if err := n.DrainMachine(ctx, i); err != nil {
				return none, err
			}
		}
		return none, nil
	})
	Split.Handle(s, func(ctx context.Context, key string) (none proc.None, _ error) {
		owners, largest := n.Cluster().Map, 0
		request := &node.Split{Key: key}
		for _, g := range owners.Owners() {
			if size := owners.Slots(g).Len(); size > largest {
				largest, request.Shard = size, new(int(g)-1)
			}
		}
		_, err := n.Split(ctx, request)
		if refusal, ok := errors.AsType[*op.Error](err); ok && refusal.Code == op.Conflict {
			return none, nil // The key has halved the shard that was the largest then.
		}
		return none, err
	})
	AwaitSettled.Handle(s, func(ctx context.Context, channels []ln.ShortID) (Resized, error) {
		return awaitSettled(ctx, n, channels)
	})
}

func awaitSettled(ctx context.Context, n *node.Node, channels []ln.ShortID) (r Resized, _ error) {
	watching, settled := context.WithCancel(ctx)
	var watchers errgroup.Group
	outages := make([]time.Duration, probedSlots)
	for i := range outages {
		watchers.Go(func() error {
			outages[i] = longestOutage(watching, n, ln.Hash{byte(i)})
			return nil
		})
	}
	watchers.Go(func() error {
		for r.Wrong == "" && watching.Err() == nil {
			if wrong, err := audit(ctx, n, channels); err == nil { // A fault may deny an answer, but not give a wrong one.
				r.Audits, r.Wrong = r.Audits+1, wrong
			}
			pause(watching, auditEvery)
		}
		return nil
	})
	for pause(ctx, probeEvery); ctx.Err() == nil && n.Cluster().Unsettled != ""; {
		pause(ctx, probeEvery)
	}
	at := time.Now()
	settled()
	err := errors.Join(watchers.Wait(), ctx.Err())
	r.At, r.Shards, r.Outage = at, n.Info().Shards, slices.Max(outages)
	return r, err
}

// longestOutage is the longest time from one answer of a slot's owner to the next.
func longestOutage(ctx context.Context, n *node.Node, hash ln.Hash) (longest time.Duration) {
	for last := time.Now(); ctx.Err() == nil; pause(ctx, probeEvery) {
		_, _ = n.GetPayment(ctx, &op.GetPayment{Hash: hash}) // It waits for the owner, which has no such payment.
		longest, last = max(longest, time.Since(last)), time.Now()
	}
	return longest
}

func audit(ctx context.Context, n *node.Node, channels []ln.ShortID) (wrong string, _ error) {
	summary, err := n.ExportBooks(ctx, func(*ledger.Entry) error { return nil })
	if err != nil {
		return "", err
	}
	if !summary.Reconciled() {
		return fmt.Sprintf("an export does not reconcile: %+v", *summary), nil
	}
	listed, err := n.ListChannels(ctx, &op.ListChannels{})
	if err != nil {
		return "", err
	}
	times := map[ln.ShortID]int{}
	for i := range listed {
		times[listed[i].Alias]++
	}
	if i := slices.IndexFunc(channels, func(alias ln.ShortID) bool { return times[alias] != 1 }); i >= 0 {
		return fmt.Sprintf("channel %v is listed %d times", channels[i], times[channels[i]]), nil
	}
	return "", nil
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
