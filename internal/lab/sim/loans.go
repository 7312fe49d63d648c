package sim

import (
	"slices"
	"strings"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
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
	// claims is the first HTLC output that the batch spends.
	claims wire.OutPoint
	rate   ln.FeeRate
	idle   int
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
	weight := int64(weightOf(tx))
	for _, coin := range coins {
		l.loans = append(l.loans, &loan{node: l.node, coin: coin, claims: tx.TxIn[0].PreviousOutPoint, rate: ln.FeeRate(fee * 1000 / weight)})
	}
}

// checkLoans is the rule that no coin is held for a claim that cannot be mined. A new claim or a refund ends a loan.
func (w *world) checkLoans(height int32) {
	w.loans = slices.DeleteFunc(w.loans, func(l *loan) bool {
		_, depth := w.spender(l.coin)
		return depth > 0 || !l.node.sound()
	})
	for _, l := range w.loans {
		_, beaten := w.spender(l.claims)
		if l.idle++; beaten == 0 && l.rate >= min(w.market[height], l.node.estimated[height].low) || l.node.missed(height, height) > 0 {
			l.idle = 0
		}
		switch {
		case l.idle <= maxIdleLoan:
		case beaten == 0:
			w.fail("%v has left %v for %d blocks in a claim at %d sat/kw, with the market at %d", l.node, l.coin, l.idle, l.rate, w.market[height])
		default:
			l.checkReturned()
		}
	}
}

// checkReturned asks the wallet about the coin of a claim that another transaction has beaten, which leaves no trace outside it.
func (l *loan) checkReturned() {
	n := l.node
	n.call(group.Control, &op.GetWallet{}, func(answer any) {
		wallet, ok := answer.(*op.Wallet)
		if !ok || !slices.Contains(n.loans, l) {
			return
		}
		n.loans = slices.DeleteFunc(n.loans, func(other *loan) bool { return other == l })
		closing, _ := n.chain.Lookup(l.claims.Hash)
		alias := n.byFunding[closing.Tx.TxIn[0].PreviousOutPoint].endOf(n).alias.String()
		if slices.ContainsFunc(wallet.Coins, func(c op.Coin) bool { return c.OutPoint == l.coin && strings.Contains(c.ReservedBy, alias) }) {
			n.fail("%v has kept %v for %d blocks for a claim that is beaten", n, l.coin, l.idle)
		}
	})
}
