// Package books writes a node's accounts from what its groups have stored.
//
// It reads the ledger's entries, and matches the wallet's mined transactions with the channels that they belong to.
// The balances that they must add up to come from the coins and the
// commitments, and no entry is made to close a gap between the two.
package books

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/ledger"
)

// Summary sets the sums of all entries against what the node holds.
type Summary struct {
	Height  int32
	Entries ledger.Sums
	// Wallet is the worth of its mined coins, as if no splice were mined before its lock. Channels is our share of those
	// that are not closed, less what they have already paid to the wallet.
	Wallet, Channels ln.Msat
}

// Reconciled reports whether both accounts agree. They may not if a payment ends while they are read.
func (s *Summary) Reconciled() bool {
	return s.Entries.Wallet == s.Wallet && s.Entries.Channels == s.Channels
}
