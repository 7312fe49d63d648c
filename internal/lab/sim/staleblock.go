package sim

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// fromStaleBlock may turn an answer into one from a block that only this server gets, and then loses. In that block one of the
// coins is spent, as by a replacement or by its owner. The node never reads it, and so reads no reorg either.
func (s source) fromStaleBlock(outpoints []wire.OutPoint, outputs []chain.Output) []chain.Output {
	if !s.corner.staleBlocks || !s.storming || s.oneIn(2) {
		return outputs
	}
	coins := where(outpoints, func(o wire.OutPoint) bool { return s.byFunding[o] == nil && s.chain.Output(o).Unspent })
	if len(coins) == 0 {
		return outputs
	}
	spent := pick(s.world, coins...)
	s.say(s, "is answered from a STALE BLOCK that spends %v", spent)
	s.count("answers from stale blocks")
	outputs = slices.Clone(outputs)
	for i, o := range outpoints {
		if s.byFunding[o] != nil && s.node == s.hub && s.oneIn(4) { // Only a splice that stays unmined could be called dead.
			s.holdFunding(o)
		}
		if o == spent {
			outputs[i] = chain.Output{}
		} else if outputs[i].Unspent {
			outputs[i].Confirmations++
		}
	}
	return outputs
}

// checkDeath takes a candidate that an end has just marked dead.
func (e *end) checkDeath(f *funding) {
	if e.corner.staleBlocks && e.node.sound() && e.txs[f.at.Hash] != nil && !e.beaten(f) {
		e.fail("%v calls candidate %v dead, and it can still confirm", e, f.at)
	}
}
