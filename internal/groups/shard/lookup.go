package shard

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/ln"
)

// inputsChecked is the event that answers a channel's CheckInputs.
type inputsChecked struct {
	channel ln.ShortID
	id      chainhash.Hash
	outputs []chain.Output
}

// lookUp waits for a server that is behind an earlier leader's. A spend could be in neither its answer nor a block to come.
func (s *shard) lookUp(alias ln.ShortID, check *events.CheckInputs) {
	env, source := s.env, s.Chain
	ask := func(*chain.Block) {
		source.Outputs(check.Inputs, func(outputs []chain.Output) {
			env.Post(&inputsChecked{channel: alias, id: check.TxID, outputs: outputs})
		})
	}
	if read := s.blocks.Height(); source.Tip().Height < read {
		source.Next(chain.Cursor{Height: read - 1}, ask)
	} else {
		ask(nil)
	}
}
