package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// A restored wallet lacks the transactions that it sent after its backup. One of those may fund a customer's channel, so
// it must not be replaced. The wallet looks for them in the mempool, and from then on keeps them as its own.

// outPointsPerLook bounds one question to the mempool.
const outPointsPerLook = 500

// lostSpends is a search of the mempool. It is not stored, since each start of a restored wallet makes one.
type lostSpends struct {
	// unasked has the outputs that the mempool has yet to answer for, the first of which it is being asked about.
	unasked []wire.OutPoint
	// again asks for another search at the tip, for the coins that the blocks up to there will bring.
	again bool
}

// spendsSeen is posted with the mempool's answer for so many outputs.
type spendsSeen struct {
	asked int
	txs   []*wire.MsgTx
}

// Seeking reports whether a coin that looks free may yet turn out to be spent in the mempool.
func (w *Wallet) Seeking() bool { return len(w.lost.unasked) > 0 }

// MayBegin reports whether the wallet may make a transaction that nobody has asked for and no deadline needs.
func (w *Wallet) MayBegin() bool {
	return !w.History.Halted && !w.Seeking() && !w.source.Lookout().Sight(w.env.Now()).Unpriced
}

// SeekLostSpends begins a search.
func (w *Wallet) SeekLostSpends() {
	w.lost.again = true
	w.askForAll()
}

// seekAtTip repeats the search in each block of a halt, since a server's mempool may have been empty at first.
func (w *Wallet) seekAtTip() {
	if w.lost.again || w.History.Halted && !w.Seeking() {
		w.lost.again = false
		w.askForAll()
	}
}

func (w *Wallet) unspent() (all []wire.OutPoint) {
	for _, c := range w.View().Coins {
		all = append(all, c.OutPoint)
	}
	for spent := range w.promised() { // by a transaction that may have been replaced since
		all = append(all, spent)
	}
	slices.SortFunc(all, compareOutPoints)
	return slices.Compact(all)
}

func (w *Wallet) askForAll() {
	idle := !w.Seeking()
	if w.lost.unasked = append(w.lost.unasked, w.unspent()...); idle {
		w.askMempool()
	}
}

func (w *Wallet) askMempool() {
	if asked, env := slices.Clone(w.lost.unasked[:min(len(w.lost.unasked), outPointsPerLook)]), w.env; len(asked) > 0 {
		w.source.Mempool(asked, func(txs []*wire.MsgTx) { env.Post(&spendsSeen{len(asked), txs}) })
	}
}

// adopt publishes the transactions that have been found, and looks for the spends of their change in turn.
func (w *Wallet) adopt(seen *spendsSeen) {
	w.lost.unasked = w.lost.unasked[seen.asked:]
	w.lookAhead()
	for _, tx := range seen.txs {
		p := &published{tx: tx, id: tx.TxHash()}
		if w.find(p.id) != nil {
			continue
		}
		fromOthers := func(o wire.OutPoint) bool { return w.find(o.Hash) == nil }
		if slices.ContainsFunc(w.foreignInputs(p), fromOthers) {
			p.Shared = new(Shared)
		}
		w.publish(p, tx)
		w.recognise(p)
		w.savePublished(p)
		w.Log.Info("found a transaction that was sent after the backup", "txid", p.id)
		for n, out := range tx.TxOut {
			if w.scripts[string(out.PkScript)] != nil {
				w.lost.unasked = append(w.lost.unasked, wire.OutPoint{Hash: p.id, Index: uint32(n)})
			}
		}
	}
	w.askMempool()
}
