package bench

import (
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/sys/gctuner"
)

// A run uses about so much new memory, for heaps and for the cache of files. Less than leastWarmed is not worth the trouble.
const memoryPerPeer, memoryPerPayment, leastWarmed = 300 << 10, 56 << 10, 1 << 30

// warmMemory covers the hub too, in a run on one host.
func (c *crowd) warmMemory() error {
	return warm((int64(c.online)*memoryPerPeer + int64(c.Plan.Count)*memoryPerPayment) / int64(c.PeerHosts))
}

// warmMemory is for a host of its own, at its first start.
func (m *machine) warmMemory() error {
	if m.Role != Hub || m.starts > 0 {
		return nil
	}
	return warm(int64(m.online) * memoryPerPeer / int64(m.HubMachines))
}

func warm(bytes int64) error {
	if bytes = min(bytes, gctuner.Spare()/2); bytes < leastWarmed {
		return nil
	}
	return proc.Warm(bytes)
}
