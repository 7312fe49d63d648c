package node

import (
	"context"
	"errors"
	"math"
	"reflect"
	"time"

	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

const (
	// A machine looks for gaps in its archive every gapsEvery. It asks for those that nobody could fill every gapsAgainAfter.
	gapsEvery      = 5 * time.Second
	gapsAgainAfter = 10 * time.Second
	// copyPatience is for one segment, on the slowest link that a cluster can work with.
	copyPatience = 5 * time.Minute
	// After each segment the copying rests copyRest times as long as that took, which leaves the link and the disks to the payments.
	copyRest = 3
)

// keepArchiveWhole copies the forwards of this machine's shards that only other machines have.
func (n *Node) keepArchiveWhole(ctx context.Context) {
	var unfilled forwards.Coverage
	var asked time.Time
	for {
		heads := n.headsOf(ctx, n.heldShards(), headToCopy)
		if !sleep(ctx, gapsEvery) { // in which a follower gets the newest batches by itself
			return
		}
		lacks, err := n.cfg.Forwards.Lacks(ctx, heads)
		if err == nil && len(lacks) > 0 && (!reflect.DeepEqual(lacks, unfilled) || time.Since(asked) >= gapsAgainAfter) {
			for _, machine := range n.cfg.Host.Side(mesh.OldForwards).Others() {
				n.copyForwards(ctx, machine, heads)
			}
			unfilled, asked = lacks, time.Now()
		}
	}
}

// headToCopy stands for the head of a shard that has named none. A leader that keeps no history never will, and adds nothing
// to what the archives have, so all of that is wanted.
func headToCopy(err error) forwards.Stamp {
	if refusal, ok := errors.AsType[*op.Error](err); ok && refusal.Code == op.Unsupported {
		return math.MaxInt64
	}
	return 0
}

func (n *Node) heldShards() (shards []group.Index) {
	for _, g := range n.cfg.Host.Status() {
		if g.ID == n.groupID(g.ID.Index) && g.ID.Index != group.Control && g.Membership.Has(n.cfg.Host.Self()) {
			shards = append(shards, g.ID.Index)
		}
	}
	return shards
}

// copyForwards takes all that one machine can give.
func (n *Node) copyForwards(ctx context.Context, machine int, heads map[group.Index]forwards.Stamp) {
	for n.cfg.Host.Linked(machine) {
		began := time.Now()
		if !n.copySegment(ctx, machine, heads) || !sleep(ctx, copyRest*time.Since(began)) {
			return
		}
	}
}

// copySegment reports whether it got any. A failure is left to the next round.
func (n *Node) copySegment(ctx context.Context, machine int, heads map[group.Index]forwards.Stamp) bool {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	lacks, err := n.cfg.Forwards.Lacks(ctx, heads)
	if err != nil || len(lacks) == 0 || n.cfg.Host.Space().Low() {
		return false
	}
	conn, err := n.cfg.Host.Side(mesh.OldForwards).Dial(ctx, machine)
	if err != nil {
		return false
	}
	copied, _ := n.cfg.Forwards.Copy(ctx, conn, lacks)
	return copied
}

// sleep reports false if the context ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
