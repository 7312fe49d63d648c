package replica

import "harborlane.example/spliced/internal/cluster/mesh"

// Side connects the machines of a cluster for traffic that is no group's.
func (h *Host) Side(p mesh.Purpose) mesh.Side { return h.mesh.Side(p) }
