package replica

import (
	"time"

	"harborlane.example/spliced/internal/replica/core"
)

const (
	excuseEvery = 200 * time.Millisecond
	// A worker that has been in one turn for longestExcuse counts as hung, and loses its leads.
	longestExcuse = 10 * time.Second
)

// excuse speaks for the workers that are in a long turn. An election would not help their groups: a new
// leader begins with a long turn of its own, to load its shard, and would be voted out in the same way.
func (h *Host) excuse() {
	ticker := time.NewTicker(excuseEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-h.stopping:
			return
		}
		for _, w := range h.workers {
			if took := w.busyFor(); took >= excuseEvery && took < longestExcuse {
				h.broadcast(w.excuses())
			}
		}
	}
}

func (w *worker) busyFor() time.Duration {
	if began := w.began.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

func (w *worker) excuses() (packets [][]byte) {
	w.leaders.Range(func(key, _ any) bool {
		if id := key.(GroupID); w.worker(id) == w {
			packets = append(packets, core.Excuse(id))
		}
		return true
	})
	return packets
}
