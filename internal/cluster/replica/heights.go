package replica

import "harborlane.example/spliced/internal/base/ln"

// SetEstimate gives the market's fee rate by this machine's chain servers, or zero, for others that have none.
func (h *Host) SetEstimate(rate ln.FeeRate) { h.gossip.estimate.Store(int64(rate)) }

// Estimates returns what the other machines that can be heard last gave to SetEstimate.
func (h *Host) Estimates() (rates []ln.FeeRate) {
	for _, theirs := range h.recentReports() {
		rates = append(rates, theirs.Estimate)
	}
	return rates
}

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
