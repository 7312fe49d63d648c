package sim

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// chainSource returns the process's Source. A light phone's servers show one transaction in four only after the next block.
func (l *life) chainSource(phone bool) chain.Source {
	if !l.Light || !phone {
		return source{l}
	}
	return simchain.Light{
		Source: source{l}, Chain: l.chain, Replayed: func() { l.count("replays by light phones") },
		Hidden: func(b *chain.Block, tx *chain.Tx) bool { return tx.ID[0]%4 == 0 && b.Height == l.chain.Tip().Height },
	}
}
