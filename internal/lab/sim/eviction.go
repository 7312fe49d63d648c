package sim

import (
	"time"

	"harborlane.example/spliced/internal/groups/shard"
)

// evictAfter has the hub evict every idle, offline channel after each step, in three runs of four. The others keep the default.
func (n *node) evictAfter() time.Duration {
	if n.has("eviction") && n.hub.ring.NodeID()[5]%4 != 0 {
		return shard.EvictAtOnce
	}
	return 0
}

// stayAway takes a phone offline at a quiet moment. In one absence of three, its channel goes on chain meanwhile.
func (w *world) stayAway() {
	n, away := pick(w, w.peers()...), w.longOutage()/time.Duration(pick(w, 1, 4, 16))
	n.keepOffline(away)
	w.after(w.upTo(away), func() {
		e := pick(w, where(w.openEnds(), func(e *end) bool { return e.node == n && e.sound() && !e.closing })...)
		if e == nil || !w.storming {
			return
		}
		switch w.rand.IntN(9) {
		case 0:
			e.close(true)
		case 1:
			e.other().close(true)
		case 2:
			e.cheatAndLeave()
		}
	})
}
