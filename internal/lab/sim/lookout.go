package sim

import "harborlane.example/spliced/internal/chain"

func (source) Lookout() *chain.Lookout { return nil }
