package sim

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/ln"
)

const (
	// maxIdleLoan is for how many blocks a coin may stay in a claim that pays less than the market.
	maxIdleLoan = 10
	// The items in the witness of a wallet's coin, and of an HTLC transaction.
	coinWitness, htlcWitness = 2, 5
	// leastChange tells a claim that has all the wallet could give, and so has an alarm.
	leastChange = 1000
)

// loan is a coin whose latest transaction is a batch of HTLC transactions.
type loan struct {
	node *node
	coin wire.OutPoint
	rate ln.FeeRate
	idle int
}

// noteLoans takes a transaction that a node has broadcast for the first time.
func (l *life) noteLoans(tx *wire.MsgTx) {
	var coins []wire.OutPoint
	var fee int64
	for _, in := range tx.TxIn {
		at := in.PreviousOutPoint
		l.loans = slices.DeleteFunc(l.loans, func(old *loan) bool { return old.coin == at })
		if len(in.Witness) == coinWitness && len(in.Witness[1]) == len(ln.NodeID{}) {
			coins = append(coins, at)
		}
		if parent, known := l.chain.Lookup(at.Hash); known {
			fee += parent.Tx.TxOut[at.Index].Value
		}
	}
	if len(tx.TxIn[0].Witness) != htlcWitness || tx.TxOut[len(tx.TxOut)-1].Value < leastChange {
		return
	}
	for _, out := range tx.TxOut {
		fee -= out.Value
	}
	weight := int64(3*tx.SerializeSizeStripped() + tx.SerializeSize())
	for _, coin := range coins {
		l.loans = append(l.loans, &loan{node: l.node, coin: coin, rate: ln.FeeRate(fee * 1000 / weight)})
	}
}

// checkLoans is the rule that no coin is held for a claim that cannot be mined. A new claim or a refund ends a loan.
func (w *world) checkLoans(height int32) {
	w.loans = slices.DeleteFunc(w.loans, func(l *loan) bool {
		_, depth := w.spender(l.coin)
		return depth > 0 || !l.node.sound()
	})
	for _, l := range w.loans {
		if l.rate >= w.market[height] || l.node.missed(height, height) > 0 {
			l.idle = 0
		} else if l.idle++; l.idle > maxIdleLoan {
			w.fail("%v has left %v for %d blocks in a claim at %d sat/kw, with the market at %d", l.node, l.coin, l.idle, l.rate, w.market[height])
		}
	}
}
