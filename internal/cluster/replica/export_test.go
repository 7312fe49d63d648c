package replica

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/cluster/freshness"
)

// OwnsItsDirectory reports whether a restart would take the directory for the machine's own.
func (h *Host) OwnsItsDirectory() bool { return !h.wasCopied() }

// ToBeMarked returns what a stop would now leave in the freshness mark.
func (h *Host) ToBeMarked() freshness.Cluster {
	h.marker.mu.Lock()
	defer h.marker.mu.Unlock()
	return h.marker.state.cluster
}

// Lead is how many more machines this one reaches than it does not.
func (h *Host) Lead() int { return h.lead(h.Members(), h.Status()) }

// ClaimAndDie is an AddMember that gets no further than the control group's log.
func (h *Host) ClaimAndDie(ctx context.Context, mesh, peer string) error {
	_, _, err := h.claimNumber(ctx, &claim{Mesh: mesh, Peer: peer, From: len(h.Members())})
	return err
}

// HasFindings reports whether the directory still has what the mark found at a start.
func (h *Host) HasFindings() bool {
	var found freshness.Findings
	return h.dir.Load("HISTORY", &found) != nil || found != freshness.Findings{}
}

func (h *Host) Serving() bool { return h.gossip.serving.Load() }

// StartedStale reports whether the start found the directory stale.
func (h *Host) StartedStale() bool { return h.mark.Found.Stale != 0 }

// ForceReplicas sets the count on this machine, whatever the zones can hold.
func (h *Host) ForceReplicas(replicas int) error {
	return h.amend(func(roster) (roster, error) { return roster{0: {Replicas: replicas, ReplicasRevision: 1}}, nil })
}

// Repair tries one, though some group may be unable to spare its replica.
func (h *Host) Repair(patience time.Duration) (done bool, _ error) { return h.repair(patience) }
