package books

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// locked enters a splice, unless it locked after its channel was read.
func (c *onChain) locked(shard *op.ShardBooks, r *op.Resized) {
	a := c.byAlias[r.Channel]
	if shard.Covers(r.At) && (a == nil || !slices.ContainsFunc(a.Candidates, func(k op.Resized) bool { return k.TxID == r.TxID })) {
		if c.byID[r.TxID] == nil && !c.connected && shard.Height >= c.summary.Height+chain.FinalDepth && changesWallet(r) {
			c.fail(errUnreadLock)
		}
		c.enterSplice(r)
	}
}

func changesWallet(r *op.Resized) bool {
	return slices.ContainsFunc(r.ByRequest(), func(one op.Resized) bool { return ledger.OfSplice(&one).Wallet != 0 })
}

// pending takes what a mined splice has done to the wallet out of its balance, since none of it counts before the lock.
func (c *onChain) pending(a *account) {
	for _, k := range a.Candidates {
		switch {
		case c.byID[k.TxID] == nil:
		case a.ClosedAt.IsZero():
			for _, e := range c.splice(&k) {
				c.summary.Wallet -= e.Wallet
			}
		default: // The channel has closed in a state that it lost, and the lock will never come.
			a.Balance, k.BookedAtLock = a.Balance+k.LocalDelta.Msat(), false
			c.enterSplice(&k)
		}
	}
}

func (c *onChain) enterSplice(r *op.Resized) {
	for _, e := range c.splice(r) {
		c.enter(e)
	}
}

// splice returns the entries of all our requests in a splice.
func (c *onChain) splice(r *op.Resized) (entries []ledger.Entry) {
	for _, one := range r.ByRequest() {
		entries = append(entries, c.request(&one)...)
	}
	return entries
}

// request returns one request's entry, and the deposit of what it sent to an address of our own. They explain that much of its transaction.
func (c *onChain) request(r *op.Resized) []ledger.Entry {
	entries := []ledger.Entry{ledger.OfSplice(r)}
	tx := c.byID[r.TxID]
	if tx == nil {
		return entries
	}
	if i := slices.IndexFunc(tx.Deposits, func(p op.Paid) bool { return bytes.Equal(p.Script, r.Script) && p.Amount >= r.Sent }); i >= 0 && r.BookedAtLock {
		tx.Deposits[i].Amount -= r.Sent
		entries = append(entries, tx.deposit(op.Paid{Script: r.Script, Amount: r.Sent}))
		entries[1].At = r.At
	}
	if !r.BookedAtLock {
		entries[0].At = tx.At
	}
	for _, e := range entries {
		tx.left, tx.funds = tx.left-e.Wallet, true
	}
	return entries
}
