package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A machine whose address peers cannot reach looks well to itself and on the mesh. So the others say when they send it
// peers. If none arrives it is deserted, and asks them to call at that address themselves. If they do not arrive either, it is unfit.

const (
	// referralLife is how long a machine says that it has sent a peer to another.
	referralLife = 2 * roundEvery
	// A machine is deserted if peers are sent to it and none has come for desertedAfter, and unfit after unreachableAfter more.
	desertedAfter, unreachableAfter = 5 * time.Second, 10 * time.Second
)

type arrivals struct {
	referred sync.Map    // by machine, when a peer was last sent there
	came     atomic.Bool // since the last watch
	// quiet is the time since anyone came, and deserted how much of that has passed since one should have. They are counted in watches.
	quiet    time.Duration
	deserted atomic.Int64
}

// Referred says that a peer has been sent to another machine.
func (h *Host) Referred(machine int) { h.arrivals.referred.Store(machine, time.Now()) }

// Arrived says that someone has shaken hands at this machine's address for peers.
func (h *Host) Arrived() { h.arrivals.came.Store(true) }

// Deserted lists the other machines that ask to be called at their address for peers.
func (h *Host) Deserted() (machines []int) {
	for machine := range h.Members() {
		if machine != h.cfg.Self && h.answers(machine) && h.heard(machine).Deserted {
			machines = append(machines, machine)
		}
	}
	return machines
}

func (a *arrivals) referrals() (machines []int) {
	for machine, at := range a.referred.Range {
		if time.Since(at.(time.Time)) < referralLife {
			machines = append(machines, machine.(int))
		}
	}
	return machines
}

func (a *arrivals) unreachable() bool { return time.Duration(a.deserted.Load()) >= unreachableAfter }

func (h *Host) bypassed() bool {
	d := h.gossip.door.Load()
	return d != nil && (*d).Bypassed()
}

// watchArrivals excuses a machine that is full, which turns callers away on purpose.
func (h *Host) watchArrivals() {
	a := &h.arrivals
	if a.quiet += watchEvery; a.came.Swap(false) || h.crowd().Full() {
		a.quiet = 0
		a.deserted.Store(0)
	}
	awaited := func(theirs hearsay) bool { return slices.Contains(theirs.Referred, h.cfg.Self) }
	if a.deserted.Load() > 0 || a.quiet >= desertedAfter && slices.ContainsFunc(h.recentReports(), awaited) {
		a.deserted.Add(int64(watchEvery))
	}
}
