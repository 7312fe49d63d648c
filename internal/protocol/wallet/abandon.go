package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// giveUpAfter is two weeks of blocks, a mempool's own limit. From then on the wallet asks whether a transaction's
// fate was decided where it cannot see: by a funding or a stranger's input, before it was published. One that can still
// be mined is kept however long it waits, since ours may be the only signed copy.
const giveUpAfter = 2016

// inputGone is posted when the chain that ends at tip lacks a doubtful input of a published transaction.
type inputGone struct {
	p   *published
	tip int32
}

func (w *Wallet) seekHopeless() {
	env, source := w.env, w.source
	for _, p := range w.published {
		old := p.Since != 0 && w.state.Height > p.Since+giveUpAfter
		if !old && !p.ownerless() || p.Fate != (chain.Fate{}) {
			continue
		}
		doubtful := w.doubtfulInputs(p)
		if len(doubtful) == 0 {
			continue
		}
		id := p.id
		lookUp := func(inMempool []*wire.MsgTx) {
			if slices.ContainsFunc(inMempool, func(tx *wire.MsgTx) bool { return tx.TxHash() == id }) {
				return
			}
			source.Outputs(doubtful, func(outputs []chain.Output) {
				if slices.ContainsFunc(outputs, chain.Output.Gone) {
					env.Post(&inputGone{p, source.Tip().Height})
				}
			})
		}
		if old {
			lookUp(nil)
		} else { // Its parent may be in the mempool, for as long as it is itself.
			source.Mempool(doubtful, lookUp)
		}
	}
}

// doubtfulInputs returns those that the chain may lack for good. An output of another published transaction goes only with that.
func (w *Wallet) doubtfulInputs(p *published) (inputs []wire.OutPoint) {
	for _, in := range p.tx.TxIn {
		o := in.PreviousOutPoint
		if c := w.coins[o]; (p.Undone || p.Own == nil && (c == nil || c.Height == 0)) && w.find(o.Hash) == nil {
			inputs = append(inputs, o)
		}
	}
	return inputs
}

// giveUp leaves the matter to any block that is unread, which may hold the transaction itself.
func (w *Wallet) giveUp(e *inputGone) {
	if w.state.Height < e.tip || e.p.Fate != (chain.Fate{}) || w.find(e.p.id) != e.p || e.p.ownerless() && !w.MayBegin() {
		return
	}
	coins := slices.DeleteFunc(w.ownInputs(e.p), func(c Coin) bool { return w.Spent(c) || w.followedElsewhere(c) })
	w.Forget(e.p.id)
	if e.p.ownerless() && len(coins) > 0 { // Its parent may only have been evicted.
		w.Refunder.Refund(coins, 0, 0)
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
