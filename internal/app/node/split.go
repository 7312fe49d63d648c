package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/split"
)

// Split asks for a new shard, with either half of the slots of a Shard or the one slot of a Peer.
type Split struct {
	Key   string
	Shard *int
	Peer  ln.NodeID
}

// Split begins a move, and does not wait for it.
func (n *Node) Split(ctx context.Context, r *Split) (*move.Status, error) {
	if (r.Shard == nil) == (r.Peer == ln.NodeID{}) {
		return nil, op.BadField("shard", "or a peer is required, and not both")
	}
	return n.moveOnce(ctx, r.Key, r.why(), func(plan *move.Plan, id uint64) (*move.Status, error) {
		slots, err := r.slots(plan.Map)
		if err != nil {
			return nil, err
		}
		return n.beginSplit(ctx, plan, id, split.Advice{Slots: slots, Why: r.why()})
	})
}

// Merge asks that all of a Shard's slots go Into another.
type Merge struct {
	Key         string
	Shard, Into int
}

// Merge begins a move, and does not wait for it.
func (n *Node) Merge(ctx context.Context, r *Merge) (*move.Status, error) {
	why := fmt.Sprintf("the operator merged shard %d into shard %d", r.Shard, r.Into)
	return n.moveOnce(ctx, r.Key, why, func(plan *move.Plan, id uint64) (*move.Status, error) {
		moving, err := slotsOf(plan.Map, "shard", r.Shard)
		staying, intoErr := slotsOf(plan.Map, "into", r.Into)
		if err := cmp.Or(err, intoErr); err != nil {
			return nil, err
		}
		if n.splitsByItself() && n.hub(plan, n.cfg.Host.Fleet()).TooLarge(moving.Union(staying)) {
			return nil, op.Errorf(op.Conflict, "the merged shard would be too large for so many machines, and would be split again")
		}
		return call[move.Status](ctx, n, group.Control, &move.Request{ID: id, Slots: moving, To: group.Shard(r.Into), Why: why})
	})
}

// moveOnce calls begin unless the key has begun a move already. why stands for the request.
func (n *Node) moveOnce(ctx context.Context, key, why string, begin func(plan *move.Plan, id uint64) (*move.Status, error)) (*move.Status, error) {
	if err := cmp.Or(n.checkMovable(), checkKey(key)); err != nil {
		return nil, err
	}
	plan, err := n.plan(ctx)
	if err != nil {
		return nil, err
	}
	id := moveID(cmp.Or(key, NewKey()))
	status := plan.Find(id)
	if status == nil {
		status, err = begin(plan, id)
	}
	if err == nil && status.Why != why {
		return nil, &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for another move"}
	}
	return status, err
}

func slotsOf(m *slot.Map, field string, shard int) (slot.Set, error) {
	if slots := m.Slots(group.Shard(shard)); 0 <= shard && shard < ln.MaxShards && len(slots) > 0 {
		return slots, nil
	}
	return nil, &op.Error{Code: op.NotFound, Field: field, Message: "no shard with that number has any slots"}
}

func (r *Split) why() string {
	if r.Shard == nil {
		return fmt.Sprintf("the operator isolated the peer %v", r.Peer)
	}
	return fmt.Sprintf("the operator split shard %d", *r.Shard)
}

func (r *Split) slots(m *slot.Map) (slot.Set, error) {
	if r.Shard == nil {
		at := m.Layout.OfKey(r.Peer[:])
		if owner := m.Owner(at); m.Slots(owner).Len() == 1 {
			return nil, op.Errorf(op.Conflict, "that peer's slot already has shard %d to itself", owner-group.Shard(0))
		}
		return slot.Only(at), nil
	}
	slots, err := slotsOf(m, "shard", *r.Shard)
	if slots.Len() == 1 {
		return nil, op.Errorf(op.Conflict, "shard %d has only one slot", *r.Shard)
	}
	return split.Half(slots), err
}

func moveID(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(sum[:])
}

// beginSplit spreads the new group away from those of the plan that are being founded.
func (n *Node) beginSplit(ctx context.Context, plan *move.Plan, id uint64, a split.Advice) (*move.Status, error) {
	request := &move.Request{ID: id, Slots: a.Slots, Why: a.Why}
	if n.clustered {
		var pending [][]int
		for _, g := range plan.Groups {
			if !g.Used && plan.Busy(g.Index) {
				pending = append(pending, g.Members)
			}
		}
		founders, err := onceReported(ctx, func() ([]int, error) {
			if founders := n.cfg.Host.ChooseFounders(pending); founders != nil {
				return founders, nil
			}
			return nil, op.Errorf(op.Unavailable, "too few machines or zones are working to found a new shard")
		})
		if err != nil {
			return nil, err
		}
		request.Members = founders
	}
	return call[move.Status](ctx, n, group.Control, request)
}

// Moves lists the open moves and the last few that have ended, oldest first.
func (n *Node) Moves(ctx context.Context) ([]move.Status, error) {
	if err := n.checkMovable(); err != nil {
		return nil, err
	}
	plan, err := n.plan(ctx)
	if err != nil {
		return nil, err
	}
	return plan.Moves, nil
}

// CancelMove gives up a move whose slots have yet to change their owner.
func (n *Node) CancelMove(ctx context.Context, r *move.Cancel) (*move.Status, error) {
	if err := n.checkMovable(); err != nil {
		return nil, err
	}
	return call[move.Status](ctx, n, group.Control, r)
}

func (n *Node) checkMovable() error {
	if !n.cfg.Coordinator {
		return op.Errorf(op.Unsupported, "only a hub splits its shards")
	}
	return nil
}

// openMoves asks no group. The machine that leads control tells the others in its bulletin.
func (n *Node) openMoves() (open []move.Status) {
	leader, led := n.cfg.Host.Leader(n.groupID(group.Control))
	switch plan := n.added.plan.Load(); {
	case !led:
	case leader != n.cfg.Host.Self():
		if codec.Unmarshal(n.cfg.Host.Bulletin(leader), &open) != nil {
			return nil // It has sent none.
		}
	case plan != nil:
		open = slices.DeleteFunc(slices.Clone(plan.Moves), func(s move.Status) bool { return s.Phase.Over() })
	}
	return open
}

func (d door) Bulletin() []byte {
	if open := d.openMoves(); len(open) > 0 && d.LeadsControl() {
		return codec.Marshal(open)
	}
	return nil
}
