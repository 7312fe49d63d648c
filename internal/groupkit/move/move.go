// Package move moves slots from one group of a hub to another while both serve.
//
// The source copies the slots' rows to the target by mail, and mirrors what it writes meanwhile. When the control
// group's Planner gives the word, the source hands the slots over in one record. The target then
// starts a new shard from its rows, so to a channel a move looks like a change of leader.
//
// Four things hold throughout. A slot has at most one owner. The target adopts exactly the source's last rows. Letters
// between two slots arrive once and in order. And a channel trusts its state no further than it did at the source.
//
// All state is stored, and mail repeats what a crash interrupts, so a new leader just carries on. Only an override,
// which can take one group back to any earlier record, needs more: see survey.go. docs/internals/moves.md is the manual.
package move

import (
	"log/slog"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
)

// Move is the transfer of some slots.
type Move struct {
	ID    uint64      `cbor:"1,keyasint"`
	Slots slot.Set    `cbor:"2,keyasint"`
	From  group.Index `cbor:"3,keyasint"`
	To    group.Index `cbor:"4,keyasint"`
	// Merge says that these are all of the source's slots, and that the target has others. Otherwise the target has none.
	Merge bool `cbor:"5,keyasint,omitzero"`
}

// Phase is how far a move has come.
type Phase uint8

// The phases, in order.
const (
	// Founding waits for the target to start on its machines.
	Founding Phase = iota + 1
	// Copying sends the slots' rows.
	Copying
	// Copied mirrors new writes, and waits for its turn: a hub switches one move at a time.
	Copied
	// Switching changes the owner, and tells every other group.
	Switching
	// Cleaning deletes the source's rows.
	Cleaning
	Done
	Cancelled
)

func (p Phase) String() string {
	return [...]string{"", "founding", "copying", "copied", "switching", "cleaning", "done", "cancelled"}[p]
}

// Over reports whether the move has ended, either way.
func (p Phase) Over() bool { return p >= Done }

// Config is the same for all of a node's groups. Every field may be zero.
type Config struct {
	// Known lists the groups that this machine knows to exist. After an override they are asked what they own, even
	// if no group's records name them any more. It is called from the groups' Steps.
	Known func() []group.Index
	// LastListed returns the highest index that this machine has seen in any Plan, which an override must not give out again.
	LastListed func() group.Index
	// OnMap is given a group's map at each start, and each change of it once that is committed. It must not block.
	OnMap func(group.Index, *slot.Map)
	// OnPlan is the same for the control group's Plan, which it must not change.
	OnPlan func(*Plan)
	// ChunkKeys is how many keys one Step scans to copy or to clean. It is for tests.
	ChunkKeys int
	// Audit is shown the source's rows as it hands over, and the target's as it adopts. It also makes a write to another
	// group's slot fatal at all times, not only during a move. It is for tests.
	Audit func(group.Env, *slot.Directory, Move)
}

// Node is what the groups of one node have in common.
type Node struct {
	Config
	// Shards is the number that it was founded with.
	Shards int
	// Hub says that its slots can move. Other nodes pay nothing for this package.
	Hub bool
	Log *slog.Logger
}
