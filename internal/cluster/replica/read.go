package replica

import (
	"context"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

// ReadReplica passes read this machine's rows of a group, whether or not that has a leader, as Core.PinLog gives them. read runs
// on the caller's goroutine, and holds up no group. It is not called if the machine has no replica, or stops first.
func (h *Host) ReadReplica(ctx context.Context, id GroupID, read func(rows *store.Pinned, last uint64)) {
	h.reading.RLock()
	defer h.reading.RUnlock()
	w := h.worker(id)
	if h.stopped() || w.stuck() {
		return
	}
	type pin struct {
		rows *store.Pinned
		last uint64
	}
	pinned, abandoned := make(chan pin), make(chan struct{})
	defer close(abandoned)
	w.Resume(core.Routine(func(c *core.Core) {
		c.PinLog(id, func(rows *store.Pinned, last uint64) {
			select {
			case pinned <- pin{rows, last}:
			case <-abandoned:
				if rows != nil {
					rows.Close()
				}
			}
		})
	}))
	select {
	case p := <-pinned:
		if p.rows != nil {
			defer p.rows.Close()
			read(p.rows, p.last)
		}
	case <-ctx.Done():
	case <-h.stopping:
	}
}
