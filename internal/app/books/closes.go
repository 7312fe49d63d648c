package books

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// sweeps finds the transactions of each close: the closing one, the claims that pay its address, and
// those in which the wallet's coins pay a fee for it. The address alone would not do, since a busy wallet repeats them.
// A claim that was made in a state which the disk has lost pays some other change address.
func (c *onChain) sweeps() {
	claimedBy, closedBy := map[chainhash.Hash]*account{}, map[chainhash.Hash]*account{}
	for _, a := range c.accounts {
		if !a.Opener && !a.Funded && !recovered(a) { // 0.6.0 took any spend of the outpoint that its peer named for its close.
			continue
		}
		for _, id := range a.Claimed {
			claimedBy[id] = a
		}
		for _, id := range a.Lost {
			closedBy[id] = a
		}
		if a.ClosingTx != (chainhash.Hash{}) {
			closedBy[a.ClosingTx] = a
		}
	}
	for _, tx := range c.txs {
		a := closedBy[tx.TxID]
		if claimant := claimedBy[tx.Parent]; claimant != nil && (tx.Change || bytes.Equal(tx.Script, claimant.Script)) {
			a = claimant
		} else if tx.Spent > 0 {
			a = cmp.Or(closedBy[tx.Parent], a)
		}
		if a == nil || tx.funds {
			continue
		}
		before := a.Balance
		if recovered(a) && tx.left > 0 {
			a.Balance += tx.left
			c.enter(ledger.Entry{At: tx.At, Kind: ledger.Close, Channel: a.Channel, Reference: a.ClosingTx.String(), TxID: tx.TxID, Sums: ledger.Move(tx.left, ledger.Others, ledger.Channels)})
		}
		sums := ledger.Move(tx.left, ledger.Channels, ledger.Wallet)
		a.Balance, tx.left = a.Balance-tx.left, 0
		if len(a.Closures) > 0 && tx.Height > a.Closures[0].Height {
			a.late = append(a.late, revision{at: tx.At, change: a.Balance - before})
		} else {
			c.enterWindfall(a, tx.At, sums.Wallet)
		}
		c.enter(ledger.Entry{At: tx.At, Kind: ledger.Sweep, Channel: a.Channel, Reference: tx.TxID.String(), TxID: tx.TxID, Sums: sums})
	}
}

// enterWindfall brings into a channel what a sweep takes out of it beyond its balance.
func (c *onChain) enterWindfall(a *account, at time.Time, swept ln.Msat) {
	if a.swept += swept; a.Expected == nil || recovered(a) {
		return
	}
	if more := a.swept - *a.Expected - a.windfall; more > 0 {
		a.windfall += more
		c.enterClose(a, at, ledger.Close, ledger.Move(more, ledger.Others, ledger.Channels))
	}
}

// recovered reports whether a channel is known only from its close. No entry has brought its balance, so each sweep must.
func recovered(a *account) bool { return a.Start.TxID == chainhash.Hash{} }

// revision is a change in what a closed channel never brought to the wallet.
type revision struct {
	at     time.Time
	change ln.Msat
	// closure is nil for a sweep.
	closure *op.Closure
}

// finish writes off what a closed channel never brought to the wallet, or else counts its balance. What has changed
// since the close gets rows of its own, since the close may lie in a period that is over.
func (c *onChain) finish(a *account) {
	if a.ClosedAt.IsZero() {
		c.summary.Channels += a.Balance + a.windfall
		return
	}
	c.enterPayout(a)
	stood := op.Closure{At: a.ClosedAt, Taken: a.Taken, Unrecorded: a.Unrecorded}
	var at time.Time
	for i := range a.Closures {
		k := &a.Closures[i]
		if k.At.After(at) { // a clock that has stepped back must not change their order
			at = k.At.Round(0)
		}
		if i == 0 {
			stood = *k
		} else {
			a.late = append(a.late, revision{at, k.Balance - a.Closures[i-1].Balance, k})
		}
	}
	slices.SortStableFunc(a.late, func(x, y revision) int { return x.at.Compare(y.at) })
	left := a.Balance
	for _, r := range a.late {
		left -= r.change
	}
	loss, rest := a.writeOff(left, &stood)
	c.enterLoss(a, stood.At, loss)
	c.enterPossibleLoss(a, stood.At, stood.PossibleLoss)
	unexplained := rest.And(a.windfall, ledger.Channels, ledger.Others)
	if unexplained != (ledger.Sums{}) || a.windfall == 0 && (!recovered(a) || left != 0) {
		c.enterClose(a, stood.At, ledger.Close, unexplained)
	}
	for _, r := range a.late {
		doubted := stood.PossibleLoss
		left, stood = left+r.change, *cmp.Or(r.closure, &stood)
		newLoss, newRest := a.writeOff(left, &stood)
		c.enterLoss(a, r.at, newLoss-loss)
		c.enterPossibleLoss(a, r.at, stood.PossibleLoss-doubted)
		if newRest != rest {
			c.enterClose(a, r.at, ledger.Close, newRest.Minus(rest))
		}
		loss, rest = newLoss, newRest
	}
}

// enterPayout books what a cooperative close has paid to an address of the user's choice.
func (c *onChain) enterPayout(a *account) {
	if a.Payout == nil || a.Payout.Amount == 0 {
		return
	}
	paid := a.Payout.Amount.Msat()
	a.Balance -= paid
	c.enter(ledger.Entry{
		At: a.ClosedAt, Kind: ledger.Withdrawal, Channel: a.Channel, Reference: a.ClosingTx.String(), Script: a.Payout.Script,
		Sums: ledger.Move(paid, ledger.Channels, ledger.Others),
	})
}

// writeOff parts what is left of a closed channel into its loss and the rest.
func (a *account) writeOff(left ln.Msat, k *op.Closure) (loss ln.Msat, rest ledger.Sums) {
	switch loss = max(0, left); {
	case a.unfunded:
	case k.Unrecorded: // the lost state may have had more than the books
		loss = k.Taken
	default:
		loss = min(loss, k.Taken)
	}
	if left -= loss; left < 0 || k.Unrecorded {
		return loss, ledger.Move(left, ledger.Channels, ledger.Others)
	}
	return loss, ledger.Move(left, ledger.Channels, ledger.Fees)
}

func (c *onChain) enterLoss(a *account, at time.Time, lost ln.Msat) {
	if lost != 0 {
		c.enterClose(a, at, ledger.LossOrGain(lost), ledger.Move(lost, ledger.Channels, ledger.Others))
	}
}

// enterPossibleLoss moves no money, since it may never have been ours. It takes a negative amount for one that has been cleared up.
func (c *onChain) enterPossibleLoss(a *account, at time.Time, amount ln.Msat) {
	if amount != 0 {
		c.enter(ledger.Entry{At: at, Kind: ledger.PossibleLoss, Channel: a.Channel, Reference: a.ClosingTx.String(), PossibleLoss: amount})
	}
}

func (c *onChain) enterClose(a *account, at time.Time, kind ledger.Kind, sums ledger.Sums) {
	c.enter(ledger.Entry{At: at, Kind: kind, Channel: a.Channel, Reference: a.ClosingTx.String(), Sums: sums})
}
