package wallet

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// A restored node has forgotten the idempotency keys since its backup, but the chain and the mempool show what its wallet has paid.
// So the wallet notes the outputs of its own transactions that it has no record of making.

// repeatsWithin is for how many blocks a request for such an output may be a retry.
const repeatsWithin = 2016

// lostOutput is one that pays somebody else, or funds a channel.
type lostOutput struct {
	At     wire.OutPoint `cbor:"1,keyasint"`
	Script []byte        `cbor:"2,keyasint"`
	Amount ln.Sat        `cbor:"3,keyasint"`
	Height int32         `cbor:"4,keyasint"`
	// Sweep says that its transaction may be a withdrawal of everything.
	Sweep   bool  `cbor:"5,keyasint,omitzero"`
	SpentAt int32 `cbor:"6,keyasint,omitzero"`
	// Known says that it is not lost, but of a repayment that this state has made. A shard that goes back alone forgets that.
	Known bool `cbor:"7,keyasint,omitzero"`
	// Mark names the debt that it repays, if any.
	Mark Mark `cbor:"8,keyasint,omitzero"`
	// Withdrawn says that its transaction has the mark of a withdrawal.
	Withdrawn bool `cbor:"9,keyasint,omitzero"`
}

func (o *lostOutput) key() []byte {
	return binary.BigEndian.AppendUint32(txKey(keyspace.LostOutputs, o.At.Hash), o.At.Index)
}

func (o *lostOutput) mayFund() bool {
	return !o.Withdrawn && txscript.IsPayToWitnessScriptHash(o.Script)
}

// withdrawalMark is the sequence of every input of a withdrawal to a P2WSH address, which would otherwise look like a funding.
// Like replaceable, it sets no relative lock.
const withdrawalMark = 0xfe000000

// sweepMark takes its place in a withdrawal of everything that also pays the anchor reserve, whose coins could pass for change.
const sweepMark = withdrawalMark + 1

func markWithdrawal(tx *wire.MsgTx, sweep bool) {
	for _, in := range tx.TxIn {
		if sweep && len(tx.TxOut) > 1 {
			in.Sequence = sweepMark
		} else if txscript.IsPayToWitnessScriptHash(tx.TxOut[0].PkScript) {
			in.Sequence = withdrawalMark
		}
	}
}

func hasSequence(tx *wire.MsgTx, mark uint32) bool {
	return !slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.Sequence != mark })
}

func isMarkedWithdrawal(tx *wire.MsgTx) bool {
	return hasSequence(tx, withdrawalMark) || hasSequence(tx, sweepMark)
}

func (w *Wallet) lostOutputs() []*lostOutput {
	if !w.lost.loaded {
		w.lost.outputs, w.lost.loaded = group.All[lostOutput](w.env, []byte(keyspace.LostOutputs)), true
	}
	return w.lost.outputs
}

// noteLost takes a transaction of the wallet's own coins that this state did not make.
func (w *Wallet) noteLost(id chainhash.Hash, tx *wire.MsgTx) {
	w.noteOutputs(id, tx, false)
}

func (w *Wallet) noteOutputs(id chainhash.Hash, tx *wire.MsgTx, known bool) {
	if w.state.Height < w.present()-pushesKept {
		return
	}
	for _, o := range w.paidOut(id, tx) {
		if o.Known = known; w.env.Get(o.key()) == nil {
			w.lost.outputs = append(w.lostOutputs(), o)
			w.env.Put(o.key(), codec.Marshal(o))
		}
	}
}

// paidOut lists the outputs that are not the wallet's.
func (w *Wallet) paidOut(id chainhash.Hash, tx *wire.MsgTx) (outputs []*lostOutput) {
	sweep, withdrawn, marks := w.maySweep(tx), isMarkedWithdrawal(tx), make([]Mark, len(tx.TxOut))
	copy(marks, marksOf(tx))
	for n, out := range tx.TxOut {
		if w.scripts[string(out.PkScript)] == nil && out.Value > 0 {
			at := wire.OutPoint{Hash: id, Index: uint32(n)}
			outputs = append(outputs, &lostOutput{
				At: at, Script: out.PkScript, Amount: ln.Sat(out.Value), Height: w.state.Height, Sweep: sweep, Mark: marks[n], Withdrawn: withdrawn,
			})
		}
	}
	return outputs
}

// followLost notes which of the fundings a block spends, and forgets the old outputs.
func (w *Wallet) followLost(b *chain.Block) (changed bool) {
	w.lost.outputs = slices.DeleteFunc(w.lostOutputs(), func(o *lostOutput) bool {
		// A repayment of our own that a reorg has undone counts only while it is still published.
		undone := o.Known && o.Height >= b.Height && b.Tx(o.At.Hash) == nil && !b.Replay
		if undone || o.Height < b.Height-pushesKept {
			w.env.Delete(o.key())
			changed = true
			return true
		}
		spentAt := o.SpentAt
		if o.mayFund() && b.Spender(o.At) != nil {
			spentAt = b.Height
		} else if spentAt >= b.Height {
			spentAt = 0
		}
		if spentAt != o.SpentAt {
			o.SpentAt, changed = spentAt, true
			w.env.Put(o.key(), codec.Marshal(o))
		}
		return false
	})
	return changed
}

// awaitsLostChannel reports whether a node that is known to be stale may have funded a channel since its backup, which is still open.
// A light phone is not shown that spend. It dials its peers, and so hears of such channels from them.
func (w *Wallet) awaitsLostChannel() bool {
	open := func(o *lostOutput) bool { return !o.Known && o.mayFund() && o.SpentAt == 0 }
	return slices.ContainsFunc(w.lostOutputs(), open) && w.knownStale() && !chain.IsLight(w.source)
}

func (w *Wallet) knownStale() bool { return w.History.Rollbacks > 0 || w.History.Proved != 0 }

// checkNotRepeated is the guard of every request whose key is unknown. doubt says why a lost output may be its work.
func (w *Wallet) checkNotRepeated(doubt func(*lostOutput) *op.Error) *op.Error {
	for _, o := range w.lostOutputs() {
		if err := doubt(o); err != nil {
			return err
		}
	}
	if w.FromSeed || w.knownStale() { // An unread block may have it.
		return w.checkCaughtUp()
	}
	return nil
}

// checkNotWithdrawn lets a wallet that is restored from only its seed be emptied, since that is often why it was.
func (w *Wallet) checkNotWithdrawn(r *op.Withdraw) *op.Error {
	if r.All && w.FromSeed && !w.knownStale() {
		return nil
	}
	return w.checkNotRepeated(func(o *lostOutput) *op.Error {
		if bytes.Equal(o.Script, r.Script) && (r.All && o.Sweep || !r.All && o.Amount == r.Amount) && o.Height >= w.state.Height-repeatsWithin {
			return op.Errorf(op.OutcomeUnknown, "a state that the node has lost paid %d sat to this address in %v, perhaps under this key; "+
				"if this is another withdrawal, give it another amount or address", o.Amount, o.At.Hash)
		}
		return nil
	})
}

// CheckUnfunded refuses an opening if a lost state may lately have funded a channel whose capacity fits.
func (w *Wallet) CheckUnfunded(fits func(capacity ln.Sat) bool) *op.Error {
	return w.checkNotRepeated(func(o *lostOutput) *op.Error {
		if o.mayFund() && !o.Known && fits(o.Amount) {
			return op.Errorf(op.OutcomeUnknown, "%s; if it is another, give it another capacity", o.fundedAlready().Message)
		}
		return nil
	})
}

func (o *lostOutput) fundedAlready() *op.Error {
	return op.Errorf(op.OutcomeUnknown, "a state that the node has lost funded a channel of %d sat in %v, which may be this one", o.Amount, o.At.Hash)
}
