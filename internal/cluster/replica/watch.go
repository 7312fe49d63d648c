package replica

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

const (
	watchEvery = 200 * time.Millisecond
	// A worker that has been in one turn for longestTurn counts as hung, and loses its leads.
	longestTurn = 10 * time.Second
)

// watch looks after what a worker cannot: the disk, the other machines' processes, and itself.
func (h *Host) watch() {
	var lookouts [MaxMachines]lookout
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-h.stopping:
			return
		}
		h.measureDisk()
		h.compareClocks()
		h.watchArrivals()
		for _, w := range h.workers {
			if door := h.gossip.door.Load(); w.judge() && door != nil {
				(*door).Relocate()
			}
		}
		h.keepAlive()
		for machine := range h.Members() {
			h.watchMachine(machine, &lookouts[machine])
			h.awaitLongMessage(machine)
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

// awaitLongMessage stands in for the heartbeats that wait behind a machine's long message, and for their answers. An election
// would discard the record on its way, and the next leader's would take as long.
func (h *Host) awaitLongMessage(from int) {
	if !h.mesh.Advanced(from) {
		return
	}
	for _, w := range h.workers {
		if w.stuck() {
			continue
		}
		packets := w.keepalives()
		h.mesh.Send(from, packets)
		for _, packet := range packets {
			h.receive(from, packet)
		}
	}
}

// judge runs every watchEvery, and reports whether the worker has just become stuck. A time in which the process
// was frozen is not held against it.
func (w *worker) judge() bool {
	w.seenBusy = min(w.busyFor(), w.seenBusy+2*watchEvery)
	var turn *time.Time
	if w.seenBusy >= longestTurn || w.waitsForDisk() {
		turn = w.began.Load()
	}
	return w.stuckIn.Swap(turn) == nil && turn != nil
}

// waitsForDisk reports whether the worker seems to be waiting for a disk that has hung.
func (w *worker) waitsForDisk() bool { return w.DiskHung() && w.busyFor() >= core.HungAfter/2 }

// stuck reports whether a cluster's worker hangs, for that cause or any other.
func (w *worker) stuck() bool {
	turn := w.stuckIn.Load()
	return turn != nil && turn == w.began.Load()
}

func (h *Host) stuckWorker() *worker {
	for _, w := range h.workers {
		if w.stuck() {
			return w
		}
	}
	return nil
}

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
