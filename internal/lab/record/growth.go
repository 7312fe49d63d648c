package record

import "time"

// Growth has the costs that depend on how many channels a hub holds.
type Growth struct {
	// These are from a run in turns. EmptyHeap is from before the first channel, and FullHeap from after the last peer has left.
	EmptyHeap, FullHeap int64
	// IdleCPU is what the machines then used in a second, and BlockCPU what an empty block added to that.
	IdleCPU, BlockCPU time.Duration
	// Balance is how long GetBalance then took.
	Balance time.Duration
	// Scrape is the slowest reading of the metrics before the first fault.
	Scrape time.Duration
}
