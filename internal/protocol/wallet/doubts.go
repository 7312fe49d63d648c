package wallet

import (
	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// A restored wallet's coin may be all that is left of a channel: its cooperative close. If a reorg takes
// that out, the wallet doubts for keepDepth, and from then on for as long as the funding is unspent.

// fundingSought says whether the chain that ends at tip, or a longer one, has a funding that a missed coin's transaction could spend.
type fundingSought struct {
	coin *coin
	// gone says that the chain lacks its input, and noClose that it is no close at all.
	gone, noClose bool
	tip           int32
}

// lostAllRecords reports whether the node is known to have had a life before its empty disk.
func (w *Wallet) lostAllRecords() bool { return w.FromSeed || w.MayBeCopy && w.knownStale() }

func (w *Wallet) missed(c *coin) bool {
	return w.lostAllRecords() && c.Height == 0 && !c.Abandoned && w.find(c.OutPoint.Hash) == nil
}

func (w *Wallet) doubts() (d op.Doubts) {
	if w.lostAllRecords() && len(w.coinsWhere(w.missed)) > 0 {
		d |= op.DoubtUndone
	}
	if w.awaitsLostChannel() {
		d |= op.DoubtPeers
	}
	return d
}

func (w *Wallet) seekMissed() {
	if !w.lostAllRecords() {
		return
	}
	env, source := w.env, w.source
	for _, c := range w.coinsWhere(func(c *coin) bool { return c.RestsUntil < w.state.Height-keepDepth && w.missed(c) }) {
		inputs := w.parentInputs(c)
		if len(inputs) != 1 {
			env.Post(&fundingSought{coin: c, noClose: true})
			continue
		}
		source.Outputs(inputs, func(outputs []chain.Output) {
			out := outputs[0]
			env.Post(&fundingSought{c, out.Gone(), out.Unspent && !txscript.IsPayToWitnessScriptHash(out.Script), source.Tip().Height})
		})
	}
}

// abandon leaves the matter to any block that is unread, which may hold the close.
func (w *Wallet) abandon(e *fundingSought) {
	c := e.coin
	if w.state.Height < e.tip || w.coins[c.OutPoint] != c || !w.missed(c) {
		return
	}
	changed := c.Absence.note(e.gone, e.tip)
	if c.Abandoned = e.noClose || c.Absence.final(e.tip); changed || c.Abandoned {
		w.saveCoin(c)
	}
}
