package lastword

import (
	"math"
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// After its first page, which is all that 0.4.0 knows, the file has for each group when it was last in touch:
//
//	date i64, uptime i64, in nanoseconds, or zeros
const (
	touchSize   = 16
	touchesSize = (size - groupsAt) * touchSize
)

// NoteTouch says that a group was in touch just now, at a date. The zero time takes that back.
func (w *Word) NoteTouch(g group.Index, date time.Time) {
	if int(g) >= len(w.intact) {
		return
	}
	slot := w.touches[int(g)*touchSize:][:touchSize]
	clear(slot)
	if !date.IsZero() {
		le.PutUint64(slot, uint64(date.UnixNano()))
		le.PutUint64(slot[8:], uint64(w.Uptime()))
	}
	w.write(slot, size+int(g)*touchSize)
}

// OutOfTouch returns how long ago this lineage last noted that, or the longest duration if it has not.
// It takes the longer by both clocks, since a date can be set back, and the uptime can miss the pause of a virtual machine.
func (w *Word) OutOfTouch(g group.Index, now time.Time) time.Duration {
	if int(g) >= len(w.intact) {
		return math.MaxInt64
	}
	slot := w.touches[int(g)*touchSize:]
	date, uptime := int64(le.Uint64(slot)), time.Duration(le.Uint64(slot[8:]))
	if date == 0 {
		return math.MaxInt64
	}
	return max(now.Sub(time.Unix(0, date)).Abs(), (w.Uptime() - uptime).Abs())
}
