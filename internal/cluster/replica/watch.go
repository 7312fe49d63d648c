package replica

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

const (
	watchEvery = 200 * time.Millisecond
	// A long turn is often followed by the long message that it made. The waits for their keepalives then add up, and must stay well short of an election.
	standInEvery = 50 * time.Millisecond
	// A worker that has been in one turn for longestTurn counts as hung, and loses its leads.
	longestTurn = 10 * time.Second
)

// watch looks after what a worker cannot: the disk, the other machines' processes, and itself.
func (h *Host) watch() {
	var lookouts [MaxMachines]lookout
	var aftermath aftermath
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
		aftermath.check(h)
		for machine := range h.Members() {
			h.watchMachine(machine, &lookouts[machine])
		}
	}
}

// Panicked returns the function that counts a panic which was contained outside a Step, or nil if none is to be contained.
func (h *Host) Panicked() func() {
	if !h.cfg.ContainPanics {
		return nil
	}
	return func() { h.meter.Panics.Add(1) }
}

// aftermath follows a contained panic, which may have left a shared lock held.
type aftermath struct {
	panics int64
	until  time.Time
}

// check ends the process if a worker hangs soon after one. An orderly stop would wait for that worker.
func (a *aftermath) check(h *Host) {
	if panics := h.meter.Panics.Load(); panics != a.panics {
		a.panics, a.until = panics, time.Now().Add(3*longestTurn)
	}
	if time.Now().Before(a.until) && h.stuckWorker() != nil && !h.DiskHung() {
		panic("a worker hangs after a contained panic")
	}
}

// standIn gives the keepalives that replace late heartbeats.
func (h *Host) standIn() {
	spoke := make([]time.Time, len(h.workers))
	ticker := time.NewTicker(standInEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-h.stopping:
			return
		}
		for i, w := range h.workers {
			if time.Since(spoke[i]) >= watchEvery && h.keepAlive(w) {
				spoke[i] = time.Now()
			}
		}
		for machine := range h.Members() {
			h.awaitLongMessage(machine)
		}
	}
}

// keepAlive speaks for a worker if it is in a long turn. An election would not help its groups: a new
// leader begins with a long turn of its own, to load its shard, and would be voted out in the same way.
func (h *Host) keepAlive(w *worker) (spoke bool) {
	took := w.busyFor()
	if took < watchEvery || took >= longestTurn || w.stuck() {
		return false
	}
	h.broadcast(w.keepalives())
	return true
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
