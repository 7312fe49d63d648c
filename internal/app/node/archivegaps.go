package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// coveragePatience is short, since the status of a cluster is wanted most when a machine hangs.
const coveragePatience = 2 * time.Second

// noEntries asks an archive only for what it covers.
var noEntries = &forwards.Query{From: math.MaxInt64, Limit: 1}

// CheckedCluster is Cluster for an operator who may next empty a disk. It is also unsettled while a machine lacks old
// forwards of its shards that another has.
func (n *Node) CheckedCluster(ctx context.Context) Cluster {
	c := n.Cluster()
	if c.Unsettled == "" && n.clustered {
		c.Unsettled = n.archiveGap(ctx, &c)
	}
	return c
}

// coverageOf asks a machine which forwards it has.
func (n *Node) coverageOf(ctx context.Context, machine int) (*forwards.Found, error) {
	if !n.cfg.Host.Linked(machine) {
		return nil, net.ErrClosed
	}
	return n.searchArchive(ctx, machine, noEntries)
}

// coverages returns the answers of the machines that keep a history, and lists those that gave none. Any of them may have the only copy.
func coverages(machines []int, ask func(machine int) (*forwards.Found, error)) (archives map[int]*forwards.Found, silent []int) {
	archives = gather(machines, func(machine int) *forwards.Found {
		found, err := ask(machine)
		if err != nil {
			return nil
		}
		return found
	})
	silent = slices.DeleteFunc(slices.Clone(machines), func(machine int) bool { return archives[machine] != nil })
	maps.DeleteFunc(archives, func(_ int, found *forwards.Found) bool { return found == nil || found.Off })
	return archives, silent
}

func (n *Node) archiveGap(ctx context.Context, c *Cluster) string {
	ctx, cancel := context.WithTimeout(ctx, coveragePatience)
	defer cancel()
	var linked []int
	for _, m := range c.Machines {
		if m.Reachable && !m.Drained { // A drained machine has had its wait.
			linked = append(linked, m.Number)
		}
	}
	archives, silent := coverages(linked, func(machine int) (*forwards.Found, error) { return n.coverageOf(ctx, machine) })
	if len(silent) > 0 {
		return fmt.Sprintf("machine %d has not said which forwards it has", silent[0])
	}
	anywhere := forwards.Coverage{}
	for _, found := range archives {
		anywhere.Merge(found.Coverage)
	}
	heads := n.headsOf(ctx, slices.Collect(maps.Keys(anywhere)), func(error) forwards.Stamp { return math.MaxInt64 })
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return "a shard has not said which forwards it has"
	}
	for _, machine := range slices.Sorted(maps.Keys(archives)) {
		switch {
		case !anywhere.Overlaps(oldGaps(archives[machine], shardsOf(c, machine), heads)):
		case archives[machine].Cramped:
			return fmt.Sprintf("machine %d has too little disk space to copy the rest of the history of forwards", machine)
		default:
			return fmt.Sprintf("machine %d has yet to copy the history of forwards", machine)
		}
	}
	return ""
}

func shardsOf(c *Cluster, machine int) (shards []group.Index) {
	for _, g := range c.Groups {
		if g.Membership.Has(machine) {
			shards = append(shards, g.ID.Index)
		}
	}
	return shards
}

// oldGaps leaves out what follows an archive's newest span, since a busy follower is always a little behind.
func oldGaps(archive *forwards.Found, shards []group.Index, heads map[group.Index]forwards.Stamp) forwards.Coverage {
	has, ends := forwards.Coverage{}, map[group.Index]forwards.Stamp{}
	has.Merge(archive.Coverage)
	has.Merge(archive.Unwanted)
	for _, shard := range shards {
		ends[shard] = heads[shard]
		if spans := has[shard]; len(spans) > 0 {
			ends[shard] = min(heads[shard], spans[len(spans)-1].Through)
		}
	}
	return has.MissingUpTo(ends)
}
