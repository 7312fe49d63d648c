package replica

import (
	"time"

	"harborlane.example/spliced/internal/replica/core"
)

const (
	watchEvery = 200 * time.Millisecond
	// A worker that has been in one turn for longestTurn counts as hung, and loses its leads.
	longestTurn = 10 * time.Second
)

// watch looks after what a worker cannot: the disk, the other machines' processes, and itself.
func (h *Host) watch() {
	stopped, stuck := map[int]bool{}, map[*worker]bool{}
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-h.stopping:
			return
		}
		h.measureDisk()
		h.keepAlive()
		for _, w := range h.workers {
			was := stuck[w]
			stuck[w] = w.stuck()
			if door := h.gossip.door.Load(); door != nil && stuck[w] && !was {
				(*door).Relocate()
			}
		}
		for machine := range h.Members() {
			if is := h.mesh.Refuses(machine); is != stopped[machine] {
				stopped[machine] = is
				h.tellCores(func(c *core.Core) { c.SetStopped(machine, is) })
			}
		}
	}
}

// keepAlive speaks for the workers that are in a long turn. An election would not help their groups: a new
// leader begins with a long turn of its own, to load its shard, and would be voted out in the same way.
func (h *Host) keepAlive() {
	for _, w := range h.workers {
		if took := w.busyFor(); took >= watchEvery && took < longestTurn && !w.stuck() {
			h.broadcast(w.keepalives())
		}
	}
}

// stuck reports whether the worker seems to be waiting for a disk that has hung.
func (w *worker) stuck() bool { return w.DiskHung() && w.busyFor() >= core.HungAfter/2 }

func (w *worker) busyFor() time.Duration {
	if began := w.began.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

func (w *worker) keepalives() (packets [][]byte) {
	w.leaders.Range(func(key, _ any) bool {
		if id := key.(GroupID); w.worker(id) == w {
			packets = append(packets, core.Keepalive(id))
		}
		return true
	})
	return packets
}
