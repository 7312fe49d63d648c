package base

import (
	"cmp"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
)

// A look-up tells a TxWatcher of a spend from before it watched. A chain server can answer from a block that it then loses,
// and that no reorg will take back because we never read it. So a missing input counts only as of a block that we have read,
// and is a conflict only once it has stayed missing to the final depth.

// NeedsLookUp reports whether blocks alone have not shown what has become of the transaction.
func (t *TxWatcher) NeedsLookUp(id chainhash.Hash, height int32) bool {
	w := t.txs[id]
	return w.askedAt != height && (w.doubted || !w.viable && w.fate == chain.Fate{})
}

// LookingUp notes that the chain server is being asked about its inputs, so that no other channel asks in this block.
func (t *TxWatcher) LookingUp(id chainhash.Hash, height int32) { t.txs[id].askedAt = height }

// asked returns nil if the transaction is gone, or a reorg or a block has overtaken the question.
func (t *TxWatcher) asked(id chainhash.Hash) *watched {
	if w := t.txs[id]; w != nil && w.askedAt != 0 && (w.doubted || w.fate == chain.Fate{}) {
		return w
	}
	return nil
}

// FoundInputs takes an answer in which every input is unspent.
func (t *TxWatcher) FoundInputs(id chainhash.Hash) {
	w := t.asked(id)
	if w == nil {
		return
	}
	if w.viable, w.missingAt = true, 0; w.doubted {
		t.revise(w, chain.Fate{})
	}
}

// FoundMissing takes an answer in which the chain that ends at a height lacks an input, and the transaction too.
// That height may be too low, since it follows from a date that FoundMined may have given.
func (t *TxWatcher) FoundMissing(id chainhash.Hash, height int32) {
	w := t.asked(id)
	if w == nil || height > w.askedAt {
		return
	}
	switch w.missingAt = cmp.Or(w.missingAt, w.askedAt); {
	case w.doubted:
		w.doubted, t.revised = false, true
	case chain.Depth(w.missingAt, w.askedAt) >= chain.FinalDepth:
		t.revise(w, chain.Fate{ConflictAt: w.missingAt})
	}
}

// FoundMined takes an answer in which the transaction has so many confirmations. Only a false conflict can have hidden its block.
func (t *TxWatcher) FoundMined(id chainhash.Hash, confirmations int) {
	if w := t.asked(id); w != nil && w.doubted && confirmations >= chain.FinalDepth {
		t.revise(w, chain.Fate{ConfirmedAt: max(1, w.askedAt+1-int32(confirmations))})
	}
}

func (t *TxWatcher) revise(w *watched, fate chain.Fate) {
	w.fate, t.revised = fate, true
	t.save(w)
}

// Revised reports whether a look-up has decided something since the last call, so that the channels with candidates must be advanced.
func (t *TxWatcher) Revised() (revised bool) {
	revised, t.revised = t.revised, false
	return revised
}

// Doubted reports whether the transaction's conflict has yet to be checked.
func (t *TxWatcher) Doubted(id chainhash.Hash) bool { return t.txs[id].doubted }

// Lives reports whether the chain has been seen to hold the transaction, or all its inputs.
func (t *TxWatcher) Lives(id chainhash.Hash) bool {
	w := t.txs[id]
	return w.fate.ConfirmedAt != 0 || w.viable && w.fate.ConflictAt == 0
}
