package record

import "time"

// Growth has the costs that depend on how many channels a hub holds.
type Growth struct {
	// These are from a run in turns. EmptyHeap is from before the first channel, and FullHeap from after the last peer has left.
	EmptyHeap, FullHeap int64
	// IdleCPU is what the machines then used in a second, and BlockCPU what an empty block added to that.
	IdleCPU, BlockCPU time.Duration
	// CurveCache is the part of the heap's growth that went to a cache of fixed size.
	CurveCache int64
	// InMemory counts the channels that the hub had not evicted by then.
	InMemory int
	// Balance is how long GetBalance then took, and Metrics fresh metrics.
	Balance, Metrics time.Duration
	// Scrape is the slowest reading of the metrics before the first fault.
	Scrape time.Duration
}
