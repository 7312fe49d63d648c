package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/move"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/groups/split"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Split asks for a new shard, with either half of the slots of a Shard or the one slot of a Peer.
type Split struct {
	Key   string
	Shard *int
	Peer  ln.NodeID
}

// Split begins a move, and does not wait for it.
func (n *Node) Split(ctx context.Context, r *Split) (*move.Status, error) {
	if err := cmp.Or(n.checkMovable(), checkKey(r.Key)); err != nil {
		return nil, err
	}
	if (r.Shard == nil) == (r.Peer == ln.NodeID{}) {
		return nil, op.BadField("shard", "or a peer is required, and not both")
	}
	plan, err := n.plan(ctx)
	if err != nil {
		return nil, err
	}
	id := moveID(cmp.Or(r.Key, NewKey()))
	status := plan.Find(id)
	if status == nil {
		slots, err := r.slots(plan.Map)
		if err != nil {
			return nil, err
		}
		status, err = n.beginMove(ctx, plan, id, split.Advice{Slots: slots, Why: r.why()})
		if err != nil {
			return nil, err
		}
	}
	if status.Why != r.why() {
		return nil, &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for another split"}
	}
	return status, nil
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
	switch slots := m.Slots(group.Shard(*r.Shard)); {
	case *r.Shard < 0 || *r.Shard >= ln.MaxShards || len(slots) == 0:
		return nil, &op.Error{Code: op.NotFound, Field: "shard", Message: "no shard with that number has any slots"}
	case slots.Len() == 1:
		return nil, op.Errorf(op.Conflict, "shard %d has only one slot", *r.Shard)
	default:
		return split.Half(slots), nil
	}
}

func moveID(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(sum[:])
}

// beginMove spreads the new group away from those of the plan that are being founded.
func (n *Node) beginMove(ctx context.Context, plan *move.Plan, id uint64, a split.Advice) (*move.Status, error) {
	request := &move.Request{ID: id, Slots: a.Slots, Why: a.Why}
	if n.clustered {
		var pending [][]int
		for _, g := range plan.Groups {
			if _, led := n.cfg.Host.Leader(n.groupID(g.Index)); g.Founding && plan.Busy(g.Index) && !led {
				pending = append(pending, g.Members)
			}
		}
		request.Members = n.cfg.Host.ChooseFounders(pending)
		if request.Members == nil {
			return nil, op.Errorf(op.Unavailable, "too few machines or zones are working to found a new shard")
		}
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
