package wallet

import (
	"math"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// A restored wallet lacks the transactions that it sent after its backup. One of those may fund a customer's channel, so
// it must not be replaced. The wallet looks for them in the mempool, and from then on keeps them as its own.

// outPointsPerLook bounds one question to the mempool.
const outPointsPerLook = 500

// lostSpends is a search of the mempool. Only the need for it is stored, and a restart begins it anew.
type lostSpends struct {
	// unasked has the outputs that the mempool has yet to answer for, the first of which it is being asked about.
	unasked []wire.OutPoint
	// found has the spends that the search has come upon so far.
	found []*published
	// again asks for another search at the tip, for the coins that the blocks up to there will bring.
	again bool
	// outputs are the rows of keyspace.LostOutputs, once they are loaded.
	outputs []*lostOutput
	loaded  bool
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
	if owed := w.lost.again || w.Seeking(); owed != w.state.Unsought {
		w.state.Unsought = owed
		w.saveState()
	}
	if asked, env := slices.Clone(w.lost.unasked[:min(len(w.lost.unasked), outPointsPerLook)]), w.env; len(asked) > 0 {
		w.source.Mempool(asked, func(txs []*wire.MsgTx) { env.Post(&spendsSeen{len(asked), txs}) })
	}
}

// adopt takes the mempool's answer, and looks for the spends of any change in turn. It publishes what it has found only at the
// end, since an answer may have a child before its parent.
func (w *Wallet) adopt(seen *spendsSeen) {
	w.lost.unasked = w.lost.unasked[seen.asked:]
	w.lookAhead()
	for _, tx := range seen.txs {
		p := &published{tx: tx, id: tx.TxHash()}
		if w.find(p.id) != nil || slices.ContainsFunc(w.lost.found, func(other *published) bool { return other.id == p.id }) {
			continue
		}
		w.lost.found = append(w.lost.found, p)
		for n, out := range tx.TxOut {
			if w.scripts[string(out.PkScript)] != nil {
				w.lost.unasked = append(w.lost.unasked, wire.OutPoint{Hash: p.id, Index: uint32(n)})
			}
		}
	}
	for !w.Seeking() && len(w.lost.found) > 0 {
		i := slices.IndexFunc(w.lost.found, func(p *published) bool {
			return !slices.ContainsFunc(w.lost.found, func(parent *published) bool { return p.spendsFrom(parent.id) })
		})
		w.adoptOne(w.lost.found[i])
		w.lost.found = slices.Delete(w.lost.found, i, i+1)
	}
	w.askMempool()
}

func (w *Wallet) adoptOne(p *published) {
	coins := w.ownInputs(p)
	switch {
	case w.find(p.id) != nil:
		return
	case len(coins) == len(p.tx.TxIn):
		p.Own = &own{Coins: coins, Fee: feeOf(p.tx, coins), BumpAt: w.adoptedBumpAt(p)}
		w.noteLost(p.id, p.tx)
	case len(coins) > 0 && !slices.ContainsFunc(coins, func(c Coin) bool { return !w.followedElsewhere(c) }):
		return
	default:
		p.Shared = new(Shared)
	}
	w.publish(p, p.tx)
	w.Log.Info("found a transaction that was sent after the backup", "txid", p.id)
}

// ownInputs returns the inputs that are the wallet's coins, or what a published transaction pays it.
func (w *Wallet) ownInputs(p *published) (coins []Coin) {
	for _, in := range p.tx.TxIn {
		o := in.PreviousOutPoint
		if c := w.coins[o]; c != nil {
			coins = append(coins, c.Coin)
		} else if parent := w.find(o.Hash); parent != nil && int(o.Index) < len(parent.tx.TxOut) {
			if out := parent.tx.TxOut[o.Index]; w.scripts[string(out.PkScript)] != nil {
				coins = append(coins, w.OwnCoin(o, out))
			}
		}
	}
	return coins
}

// followedElsewhere reports whether the present state knows that a peer's transaction may spend a coin. The wallet
// of a settlement's member never has that transaction, so it is not a lost one.
func (w *Wallet) followedElsewhere(c Coin) bool {
	record := w.coins[c.OutPoint]
	return record != nil && record.Owner != "" || w.Refunder.of(c) != nil
}

// adoptedBumpAt is patient, since the caller may have chosen the rate. A withdrawal of everything is bumped only on request.
func (w *Wallet) adoptedBumpAt(p *published) int32 {
	if w.maySweep(p.tx) {
		return math.MaxInt32
	}
	return w.bumpAt(true)
}

// maySweep reports whether a transaction leaves the wallet no more than its reserve, as a withdrawal of everything does.
func (w *Wallet) maySweep(tx *wire.MsgTx) bool {
	return hasSequence(tx, sweepMark) || !slices.ContainsFunc(tx.TxOut, func(out *wire.TxOut) bool {
		return w.scripts[string(out.PkScript)] != nil && ln.Sat(out.Value) > w.AnchorCoin() && (w.AnchorReserve == 0 || ln.Sat(out.Value)%reserveStep != 0)
	})
}

// ownerless reports whether it was adopted with others' inputs, as the CPFP child of a close is. No channel or
// settlement will say when it has lost, and none has said which outputs are ours.
func (p *published) ownerless() bool {
	return p.Shared != nil && len(p.Shared.Ours) == 0 && len(p.Signed) == 0
}
