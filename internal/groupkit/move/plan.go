package move

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// The calls of the control group.
type (
	// Request moves some slots, all of one group, to another. The answer is the move's Status, at once.
	Request struct {
		// ID is random. A request that repeats one is answered with that move's Status.
		ID    uint64   `cbor:"1,keyasint"`
		Slots slot.Set `cbor:"2,keyasint"`
		// Members are the machines of the new group. They are not used if a cancelled move has left a vacant one.
		Members []int `cbor:"3,keyasint,omitempty"`
		// Why is shown to the operator.
		Why string `cbor:"4,keyasint,omitzero"`
		// To is the shard to merge into, which must get all of the source's slots. Zero means a new group.
		To group.Index `cbor:"5,keyasint,omitzero"`
	}
	// Cancel gives up a move that has not begun to switch. The answer is its Status, which says Cancelled a moment later.
	Cancel struct {
		ID uint64 `cbor:"1,keyasint"`
		// Reason, if set, is for a move that is still Founding. One that has got further goes on.
		Reason string `cbor:"2,keyasint,omitzero"`
	}
	// GetPlan is answered with the Plan.
	GetPlan struct{}
)

func (*Request) Effect() op.Effect { return op.Changes }
func (*Cancel) Effect() op.Effect  { return op.Changes }
func (*GetPlan) Effect() op.Effect { return op.Looks }

// Plan is what the control group knows of a hub's groups and moves.
type Plan struct {
	// Groups lists those that were added to the founding shards, in the order of their indexes. No index is used twice.
	Groups []Group `cbor:"1,keyasint,omitempty"`
	// Moves has the open ones and the last few that are over, oldest first.
	Moves []Status `cbor:"2,keyasint,omitempty"`
	// Map is not stored with the rest.
	Map *slot.Map `cbor:"3,keyasint,omitzero"`
}

// Group is one that was added.
type Group struct {
	Index group.Index `cbor:"1,keyasint"`
	// Members are the machines that found it. Its own log says where it is later.
	Members []int `cbor:"2,keyasint,omitempty"`
	// Founding says that it has yet to be heard from. Only until then may empty disks found it.
	Founding bool `cbor:"3,keyasint,omitzero"`
	// Used says that it has adopted slots, or may have. One that has not is the target of the next split.
	Used bool `cbor:"4,keyasint,omitzero"`
}

// Status is one move.
type Status struct {
	Move  `cbor:"1,keyasint"`
	Phase Phase `cbor:"2,keyasint"`
	// Why is the Request's, and Reason says why the move was cancelled.
	Why    string `cbor:"3,keyasint,omitzero"`
	Reason string `cbor:"4,keyasint,omitzero"`
	// Bytes is how much has been copied.
	Bytes uint64    `cbor:"5,keyasint,omitzero"`
	Began time.Time `cbor:"6,keyasint"`
	Ended time.Time `cbor:"7,keyasint,omitzero"`
	// Cancelling says that the source has been told to give it up.
	Cancelling bool `cbor:"8,keyasint,omitzero"`
}

// Find returns nil for a move that is not listed.
func (p *Plan) Find(id uint64) *Status {
	return first(p.Moves, func(s Status) bool { return s.ID == id })
}

// Busy reports whether a group is the source or the target of an open move.
func (p *Plan) Busy(g group.Index) bool {
	return slices.ContainsFunc(p.Moves, func(s Status) bool { return !s.Phase.Over() && (s.From == g || s.To == g) })
}

// Open reports whether any move is open.
func (p *Plan) Open() bool {
	return slices.ContainsFunc(p.Moves, func(s Status) bool { return !s.Phase.Over() })
}

func (p *Plan) group(index group.Index) *Group {
	return first(p.Groups, func(g Group) bool { return g.Index == index })
}

func first[T any](list []T, wanted func(T) bool) *T {
	if i := slices.IndexFunc(list, wanted); i >= 0 {
		return &list[i]
	}
	return nil
}
