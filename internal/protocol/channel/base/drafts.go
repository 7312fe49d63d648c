package base

import "time"

const (
	// maxDrafts of the largest size are half of what a peer may leave unread.
	maxDrafts = 128
	// Not every draft is answered, so the count starts again after draftsLapse without an answer.
	draftsLapse = 2 * time.Second
)

// DraftWindow paces the drafts on one connection. Each channel gets its own copy, so a peer with hundreds
// would otherwise be handed more at once than its link may hold.
type DraftWindow struct {
	open  int
	moved time.Time
}

// Take reports whether another may be sent, and if so counts it.
func (w *DraftWindow) Take(now time.Time) bool {
	if now.Sub(w.moved).Abs() >= draftsLapse {
		w.open = 0
	}
	if w.open >= maxDrafts {
		return false
	}
	w.open, w.moved = w.open+1, now
	return true
}

// Answered makes room for another.
func (w *DraftWindow) Answered(now time.Time) { w.open, w.moved = max(0, w.open-1), now }
