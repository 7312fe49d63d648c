package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// giveUpAfter is two weeks of blocks, a mempool's own limit. From then on the wallet asks whether a transaction's
// fate was decided where it cannot see: by a stranger's input, before it was published. One that can still
// be mined is kept however long it waits, since ours may be the only signed copy.
const giveUpAfter = 2016

// inputGone is posted when the chain that ends at tip lacks a stranger's input of a published transaction, or any of an undone one.
type inputGone struct {
	p   *published
	tip int32
}

func (w *Wallet) seekHopeless() {
	env, source := w.env, w.source
	for _, p := range w.published {
		if p.Since == 0 || w.state.Height <= p.Since+giveUpAfter || p.Fate != (chain.Fate{}) || !p.Undone && !w.hasForeignInput(p) {
			continue
		}
		var doubtful []wire.OutPoint
		if p.Undone {
			for _, in := range p.tx.TxIn {
				doubtful = append(doubtful, in.PreviousOutPoint)
			}
		} else {
			doubtful = w.foreignInputs(p)
		}
		source.Outputs(doubtful, func(outputs []chain.Output) {
			if slices.ContainsFunc(outputs, func(out chain.Output) bool { return !out.Unspent }) {
				env.Post(&inputGone{p, source.Tip().Height})
			}
		})
	}
}

// giveUp leaves the matter to any block that is unread, which may hold the transaction itself.
func (w *Wallet) giveUp(e *inputGone) {
	if w.state.Height >= e.tip && e.p.Fate == (chain.Fate{}) && w.find(e.p.id) == e.p {
		w.Forget(e.p.id)
	}
}

func (w *Wallet) hasForeignInput(p *published) bool {
	return p.Own == nil && len(w.foreignInputs(p)) > 0
}

func (w *Wallet) foreignInputs(p *published) (inputs []wire.OutPoint) {
	for _, in := range p.tx.TxIn {
		if o := in.PreviousOutPoint; w.coins[o] == nil && !slices.Contains(p.Signed, o) {
			inputs = append(inputs, o)
		}
	}
	return inputs
}
