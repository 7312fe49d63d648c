package splicing

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// Watch adds to a filter what decides the candidates, besides their fundings: the spends of their other inputs.
func (sp *Splicer) Watch(f *chain.Filter) {
	if r := sp.Request; r != nil {
		for _, returned := range r.Returns {
			for _, coin := range returned.Coins {
				f.AddOutput(coin.OutPoint, nil)
			}
		}
	}
	for k := range sp.Candidates {
		if k.fate(sp.node).ConfirmedAt != 0 {
			return
		}
	}
	for k := range sp.Candidates {
		if s := as[*memberSplice](sp); s != nil && !s.doubts(s.find(k.OutPoint.Hash)) {
			for _, coin := range s.Own.Coins {
				f.AddOutput(coin.OutPoint, nil)
			}
			continue
		}
		for _, input := range sp.node.Txs.Inputs(k.OutPoint.Hash) {
			f.AddForeign(input)
		}
	}
}

// doubts reports whether a settlement's hundreds of inputs are worth watching. A spend from before then is still
// found, by a replay, so the hub's word only starts the search and never decides it.
func (s *memberSplice) doubts(k *settlementCandidate) bool {
	node := s.sp.node
	return k.Dead.Has(base.ByPeer) || node.Height >= k.Height+trustBlocks || k.fate(node).ConflictAt != 0
}
