package replica

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/balance"
)

// NetworkWait is how long messages are waiting to leave this machine, or any two machines if that is longer. A payment
// also passes its payee's machine, so all must slow down for a full network. A single congested machine gives its leads away instead.
func (h *Host) NetworkWait() time.Duration {
	if h.mesh == nil {
		return 0
	}
	return max(h.mesh.Backlog(), balance.Congestion(h.Vitals(), h.othersVitals()))
}

// crowdedFor is how long the network stays full once a crowd is in, with the payments that have waited for it.
const crowdedFor = 10 * time.Second

// crowded reports whether the machine is letting a crowd in through a full network. It is then slow through no fault of its
// own, and to move its leads would only bring another crowd.
func (h *Host) crowded() bool { return h.keptOut(crowdedFor) }

func (h *Host) keptOut(within time.Duration) bool {
	door := h.gossip.door.Load()
	return door != nil && (*door).KeptOut(within)
}

// queuedFor outlasts the payments that have waited for a crowd.
const queuedFor = 2 * time.Minute

// excusingCrowds leaves out the round trip of a machine whose own peers have lately filled its network. It is not faulty, and all
// its peers would only fill the others' networks.
func (h *Host) excusingCrowds(v balance.Vitals) balance.Vitals {
	if h.keptOut(queuedFor) {
		v.RoundTrip = 0
	}
	return v
}

// lossy reports whether lost packets may explain a machine's silence. One that is crowded says that it is loading.
func (h *Host) lossy(machine int) bool {
	return h.mesh.Lossy(machine, h.crowded() || h.heard(machine).Health.Vitals.Loading)
}

// Congested reports whether this machine's network is full.
func (h *Host) Congested() bool { return h.mesh != nil && h.mesh.Congested() }
