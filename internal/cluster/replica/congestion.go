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
