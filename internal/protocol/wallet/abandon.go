package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// giveUpAfter is two weeks of blocks, a mempool's own limit. By then the wallet has asked whether a transaction's
// fate was decided where it cannot see: by a funding or a stranger's input, before it was published. One that can still
// be mined is kept however long it waits, since ours may be the only signed copy.
const giveUpAfter = 2016

// inputsSought says whether the chain that ends at tip, or a longer one, lacks a doubtful input of a published transaction.
type inputsSought struct {
	p    *published
	gone bool
	tip  int32
}

func (w *Wallet) seekHopeless() {
	env, source := w.env, w.source
	for _, p := range w.published {
		old := p.Since != 0 && w.state.Height+chain.FinalDepth-1 > p.Since+giveUpAfter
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
				env.Post(&inputsSought{p, slices.ContainsFunc(outputs, chain.Output.Gone), source.Tip().Height})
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
// An ownerless one pays nobody, so it goes at the first answer.
func (w *Wallet) giveUp(e *inputsSought) {
	if w.state.Height < e.tip || e.p.Fate != (chain.Fate{}) || w.find(e.p.id) != e.p || e.p.ownerless() && !w.MayBegin() {
		return
	}
	if !e.p.ownerless() && e.p.Absence.note(e.gone, e.tip) {
		w.savePublished(e.p)
	}
	if !e.gone || !e.p.ownerless() && !e.p.Absence.final(e.tip) {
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
