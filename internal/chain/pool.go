package chain

import (
	"context"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// poolInputs has what each transaction of the mempool spends. It stands in for gettxspendingprevout, which older
// servers lack and btcd refuses to its limited user.
type poolInputs map[chainhash.Hash][]wire.OutPoint

// spenders downloads only the transactions that it has not seen, and keeps them even if it fails halfway. It first tells begin how many those are.
func (p *poolInputs) spenders(ctx context.Context, at batcher, outpoints []wire.OutPoint, begin func(unseen int)) (ids []chainhash.Hash, err error) {
	var listed []chainhash.Hash
	if err := callAt(ctx, at, &listed, "getrawmempool"); err != nil {
		return nil, err
	}
	pool := make(poolInputs, len(listed))
	var unseen []chainhash.Hash
	for _, id := range listed {
		if inputs, seen := (*p)[id]; seen {
			pool[id] = inputs
		} else {
			unseen = append(unseen, id)
		}
	}
	*p = pool
	begin(len(unseen))
	err = readTxs(ctx, at, unseen, func(id chainhash.Hash, tx *wire.MsgTx) {
		for _, in := range tx.TxIn {
			pool[id] = append(pool[id], in.PreviousOutPoint)
		}
	})
	wanted := make(map[wire.OutPoint]bool, len(outpoints))
	for _, o := range outpoints {
		wanted[o] = true
	}
	for id, inputs := range pool {
		if slices.ContainsFunc(inputs, func(o wire.OutPoint) bool { return wanted[o] }) {
			ids = append(ids, id)
		}
	}
	return ids, err
}
