package core

import (
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
)

// Origin names a group, and the last entry of its log that a copy of its rows includes.
type Origin struct {
	Group group.Index `cbor:"1,keyasint"`
	Term  uint64      `cbor:"2,keyasint"`
	Index uint64      `cbor:"3,keyasint"`
}

// PinLeads passes visit what each group of a node that leads here has applied.
func (c *Core) PinLeads(node uint32, visit func(Origin, *store.Pinned)) {
	for _, id := range c.sortedIDs() {
		if r := c.groups[id]; id.Node == node && r.leadership != nil && r.leadership.begun && !r.unsound() {
			visit(Origin{id.Index, r.term, r.applied}, r.data.Pin())
		}
	}
}

// Restore gives a group of a Core that has never run the rows of a backup, if this machine is one of its first members.
// rows must pass each record to its argument.
//
// The group's term leaps as it does over stale disks. That is what tells its App that the rows are stale, so the
// label is in the replicated state itself, and no copying or loss of files can remove it.
func (c *Core) Restore(from Origin, rows func(write func(record []byte) error) error) error {
	// The log keeps its true end, so that it never outranks a newer disk of the old node. A lone node's term is zero.
	return c.install(from.Group, position{Term: max(from.Term, 1), Index: from.Index}, 1, rows)
}

// Inherit is Restore for a single machine's rows that are as current as they were on another device. Its term leaps only
// as often as it had there.
func (c *Core) Inherit(index group.Index, rollbacks uint32, rows func(write func(record []byte) error) error) error {
	return c.install(index, position{Index: 1}, rollbacks, rows)
}

func (c *Core) install(index group.Index, last position, leaps uint32, rows func(write func(record []byte) error) error) error {
	r := c.group(GroupID{Index: index})
	if r.raft != nil && !r.raft.member() {
		return rows(func([]byte) error { return nil })
	}
	state := r.data.Replace()
	if err := state.Write(); err != nil {
		return err
	}
	if err := rows(func(record []byte) error { return state.Write(record) }); err != nil {
		return err
	}
	r.reset(last, nil)
	r.term = last.Term + uint64(leaps)*terms.RollbackLeap
	return r.data.Adopt(state, r.mark())()
}
