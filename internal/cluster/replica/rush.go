package replica

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/balance"
)

// A machine whose cores are full has nothing to spare for a checkpoint, and whatever one takes becomes a queue of payments.
// So it puts checkpoints off, within a bound. See journal/recycled-records.md.
const (
	rushUse = 0.85
	// rushMemory keeps a short lull from beginning a checkpoint.
	rushMemory = 5 * time.Second
)

// rush knows when the machine was last full.
type rush struct{ full time.Time }

// observe reports whether the machine is in a rush. A late timer counts, since other programs may have the cores.
func (r *rush) observe(now time.Time, v balance.Vitals) bool {
	if v.Use >= rushUse || v.Lateness >= fullLateness {
		r.full = now
	}
	return now.Sub(r.full) < rushMemory
}

func (h *Host) watchRush() {
	var r rush
	ticker := time.NewTicker(roundEvery)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			h.setRushed(r.observe(now, h.Vitals()))
		case <-h.stopping:
			return
		}
	}
}

// setRushed also gives a checkpoint that is under way the longer segment to end in.
func (h *Host) setRushed(rushed bool) {
	h.rushed.Store(rushed)
	h.db.SetRushed(rushed)
	if s := h.saving.Load(); s != nil && rushed {
		h.saving.CompareAndSwap(s, &saving{s.segment, s.logged, max(s.length, h.segmentBytes())})
	}
}
