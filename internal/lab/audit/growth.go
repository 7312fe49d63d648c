package audit

// Growth is what a hub pays for its channels, measured when all their peers have left.
type Growth struct {
	// Heap is the live heap that each has added, summed over the machines. CurveCache is not in it.
	Heap       int64   `json:"heap_bytes_per_channel"`
	CurveCache int64   `json:"curve_cache_bytes"`
	InMemory   int     `json:"channels_in_memory"`
	IdleCores  float64 `json:"idle_cores"`
	BlockCPU   Millis  `json:"block_cpu_ms"`
	Balance    Millis  `json:"get_balance_ms"`
	Metrics    Millis  `json:"metrics_ms"`
	// Return is how long the peers took to come back in turns.
	Return float64 `json:"return_s"`
}

func (a *auditor) reportGrowth() {
	g := a.run.Growth
	a.result.SlowestScrape = Millis(g.Scrape)
	if g.FullHeap == 0 {
		return
	}
	a.result.Growth = Growth{
		Heap: (g.FullHeap - g.EmptyHeap - g.CurveCache) / int64(len(a.channels)), CurveCache: g.CurveCache, InMemory: g.InMemory,
		IdleCores: g.IdleCPU.Seconds(), BlockCPU: Millis(g.BlockCPU),
		Balance: Millis(g.Balance), Metrics: Millis(g.Metrics), Return: (a.run.Returned - a.run.Drained).Seconds(),
	}
}
