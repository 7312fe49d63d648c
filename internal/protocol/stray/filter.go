package stray

import "harborlane.example/spliced/internal/chain"

// Watch adds to a filter the outputs whose spends Connect looks for.
func (x *Index) Watch(f *chain.Filter) {
	for at := range x.byOutput {
		f.AddWitnessed(at)
	}
}
