package core

import "harborlane.example/spliced/internal/cluster/store"

// LoadAll is for a Core that will never run. It loads every group that the DB has, and lists those and the ones that were replayed.
func (c *Core) LoadAll() []GroupID {
	for _, number := range c.DB.Groups() {
		c.group(GroupNumbered(number))
	}
	return c.sortedIDs()
}

// PinLog passes deliver a group's rows as of the last entry in this machine's log, and that entry's index. It may be
// called from a Routine. The rows are nil unless this machine is a member, and has the penalty history.
//
// The last entries may never be committed. But a replica with no leader cannot tell which of them are, and those may
// hold the newest revocations. Nor can it be repaired, so the rows are salvaged.
func (c *Core) PinLog(id GroupID, deliver func(rows *store.Pinned, last uint64)) {
	r := c.groups[id]
	if r == nil || r.raft != nil && !r.raft.member() || r.lacksHistory() {
		deliver(nil, 0)
		return
	}
	r.whenBack(func() {
		rows := r.data.Pin(r.unapplied(r.log.lastIndex())...)
		rows.Salvage()
		deliver(rows, r.log.lastIndex())
	})
}

// unapplied returns the records that follow what is applied, up to an index. They are good until the log next changes.
func (r *replica) unapplied(index uint64) (records [][]byte) {
	for _, e := range r.log.after(r.applied)[:index-r.applied] {
		if len(e.Data) > 0 {
			records = append(records, e.Data)
		}
	}
	return records
}
