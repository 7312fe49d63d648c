package closing

import (
	"bytes"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// closingFee counts what was too small for an output.
func (c *Cooperative) closingFee(tx *chain.Tx) ln.Sat {
	fee := c.host.Funding().Capacity
	for _, out := range tx.TxOut {
		fee -= ln.Sat(out.Value)
	}
	return fee
}

// WithheldBy returns how much less than our balance a cooperative close pays us, apart from its fee.
func (c *Cooperative) WithheldBy(tx *chain.Tx) ln.Msat {
	short, fee := c.commits.Paid().Ours, c.closingFee(tx)
	for _, out := range tx.TxOut {
		if bytes.Equal(out.PkScript, c.ownScript()) {
			short -= ln.Sat(out.Value).Msat()
		}
	}
	switch {
	case short <= (fee + 1).Msat():
		return 0
	case c.terms.Opener:
		return short - fee.Msat()
	}
	return short
}

// FitsBalance reports whether a cooperative close is for our present balance, which may be too small for an output.
func (c *Cooperative) FitsBalance(tx *chain.Tx) bool {
	dust := max(c.terms.Local.DustLimit, c.terms.Remote.DustLimit)
	return c.PaysOut(tx, c.commits.Paid().Ours) || len(tx.TxOut) == 1 && c.WithheldBy(tx).Sat() <= dust
}

// PaysOut reports whether a cooperative close has an output for that balance of ours. Only the lost state knew its address.
func (c *Cooperative) PaysOut(tx *chain.Tx, balance ln.Msat) bool {
	least := balance.Sat()
	if c.terms.Opener {
		least -= c.closingFee(tx)
	}
	for _, out := range tx.TxOut {
		if paid := ln.Sat(out.Value); least <= paid && paid <= min(least+1, balance.Sat()) {
			return true
		}
	}
	return false
}

// paidOutBy counts no more than our balance, since the peer may have named the same address.
func (c *Cooperative) paidOutBy(tx *chain.Tx) (paid ln.Sat) {
	for _, out := range tx.TxOut {
		if c.Payout != nil && bytes.Equal(out.PkScript, c.Payout) {
			paid += ln.Sat(out.Value)
		}
	}
	return min(paid, c.commits.Paid().Ours.Sat())
}
