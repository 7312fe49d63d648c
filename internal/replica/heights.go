package replica

// SetHeight gives the tip of this machine's chain server, for the others to compare theirs with.
func (h *Host) SetHeight(height int32) { h.gossip.height.Store(height) }

// Heights returns what each other machine last gave to SetHeight.
func (h *Host) Heights() map[int]int32 {
	h.gossip.mu.Lock()
	defer h.gossip.mu.Unlock()
	heights := map[int]int32{}
	for machine, theirs := range h.gossip.heard {
		heights[machine] = theirs.Height
	}
	return heights
}
