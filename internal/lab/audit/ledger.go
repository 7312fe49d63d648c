package audit

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// lockDepth is the promised number of confirmations. It is not taken from the node, which is on trial.
const lockDepth = 3

// ledger answers questions about the chain.
type ledger struct {
	minedAt map[int32]time.Duration
	txs     []*chainTx
	byID    map[chainhash.Hash]*chainTx
	// spenders has replaced transactions too.
	spenders map[wire.OutPoint][]*chainTx
}

type chainTx struct {
	record.Seen
	id chainhash.Hash
}

func newLedger(c record.Chain) *ledger {
	l := &ledger{minedAt: c.MinedAt, byID: map[chainhash.Hash]*chainTx{}, spenders: map[wire.OutPoint][]*chainTx{}}
	for _, seen := range c.Txs {
		tx := &chainTx{seen, seen.Tx.TxHash()}
		l.txs, l.byID[tx.id] = append(l.txs, tx), tx
		for _, in := range seen.Tx.TxIn {
			l.spenders[in.PreviousOutPoint] = append(l.spenders[in.PreviousOutPoint], tx)
		}
	}
	return l
}

// output finds an output of any transaction that was broadcast, or returns nil.
func (l *ledger) output(o wire.OutPoint) *wire.TxOut {
	if tx := l.byID[o.Hash]; tx != nil && int(o.Index) < len(tx.Tx.TxOut) {
		return tx.Tx.TxOut[o.Index]
	}
	return nil
}

// unspent is the value of a confirmed, unspent output, and otherwise 0.
func (l *ledger) unspent(o wire.OutPoint) ln.Sat {
	out := l.output(o)
	if out == nil || l.byID[o.Hash].Height == 0 || l.spender(o) != nil {
		return 0
	}
	return ln.Sat(out.Value)
}

// fee is for a transaction whose parents the chain accepted, as every one but the faucet's first is.
func (l *ledger) fee(tx *chainTx) (fee ln.Sat) {
	for _, in := range tx.Tx.TxIn {
		if spent := l.output(in.PreviousOutPoint); spent != nil {
			fee += ln.Sat(spent.Value)
		}
	}
	for _, out := range tx.Tx.TxOut {
		fee -= ln.Sat(out.Value)
	}
	return fee
}

// finalAt is when the transaction got its third confirmation, or Forever.
func (l *ledger) finalAt(id chainhash.Hash) time.Duration {
	if tx := l.byID[id]; tx != nil && tx.Height > 0 {
		if at, ok := l.minedAt[tx.Height+lockDepth-1]; ok {
			return at
		}
	}
	return workload.Forever
}

// deadAt is when a conflict with the transaction that has these inputs got its third confirmation, or Forever.
func (l *ledger) deadAt(id chainhash.Hash, inputs []wire.OutPoint) time.Duration {
	at := workload.Forever
	for _, in := range inputs {
		if rival := l.spender(in); rival != nil && rival.id != id {
			at = min(at, l.finalAt(rival.id))
		}
	}
	return at
}

// spender returns the transaction of the best chain that spends o, or nil.
func (l *ledger) spender(o wire.OutPoint) *chainTx {
	if i := slices.IndexFunc(l.spenders[o], func(tx *chainTx) bool { return tx.Height > 0 }); i >= 0 {
		return l.spenders[o][i]
	}
	return nil
}

func weight(tx *chainTx) ln.Weight {
	return ln.Weight(blockchain.GetTransactionWeight(btcutil.NewTx(tx.Tx)))
}
