// Package books writes a node's accounts from what its groups have stored.
//
// There are two accounts, the wallet and the channels. Entries come from the records of payments,
// splices and mined transactions. The balances that they must add up to come from the coins and the
// commitments, and no entry is made to close a gap between the two.
package books

import (
	"time"

	"harborlane.example/spliced/internal/ln"
)

// Kind says what an entry is about.
type Kind string

// The kinds. docs/export.md explains each.
const (
	Deposit       Kind = "deposit"
	Withdrawal    Kind = "withdrawal"
	ChainFee      Kind = "chain_fee"
	Open          Kind = "open"
	Splice        Kind = "splice"
	SettlementFee Kind = "settlement_fee"
	Sweep         Kind = "sweep"
	Close         Kind = "close"
	Payment       Kind = "payment"
	Receipt       Kind = "receipt"
	Forwarding    Kind = "forwarding"
	OpeningFee    Kind = "opening_fee"
	Loss          Kind = "loss"
	Gain          Kind = "gain"
	Unknown       Kind = "unknown"

	PrunedPayments Kind = "pruned_payments"
	PrunedReceipts Kind = "pruned_receipts"
)

// Sums are the columns of money. Wallet + Channels = Amount - Fee, in each entry and so in all.
type Sums struct {
	// Wallet and Channels are the changes in the two accounts.
	Wallet, Channels ln.Msat
	// Amount came from others or, if negative, went to them. Fee went to miners or forwarding nodes.
	Amount, Fee ln.Msat
}

// Add adds to each column.
func (s *Sums) Add(o Sums) {
	s.Wallet += o.Wallet
	s.Channels += o.Channels
	s.Amount += o.Amount
	s.Fee += o.Fee
}

// Entry is one line of the books.
type Entry struct {
	At      time.Time
	Kind    Kind
	Channel ln.ShortID
	// Reference is a txid or a payment hash.
	Reference string
	Sums
	// PeerChange is what a Splice added to the peer's balance.
	PeerChange ln.Sat
	// Forwards is how many payments a Forwarding covers, and Forwarded what they carried.
	Forwards  int64
	Forwarded ln.Msat
	// Peer is the channel's, or a Payment's payee. Script is where money came or went on chain.
	Peer   ln.NodeID
	Script []byte
	// Key and ExternalID are those of the request or invoice behind it.
	Key, ExternalID string
}

// Summary sets the sums of all entries against what the node holds.
type Summary struct {
	Height  int32
	Entries Sums
	// Wallet is the worth of its mined coins, as if no splice were mined before its lock. Channels is our share of those
	// that are not closed, less what they have already paid to the wallet.
	Wallet, Channels ln.Msat
}

// Reconciled reports whether both accounts agree. They may not if a payment ends while they are read.
func (s *Summary) Reconciled() bool {
	return s.Entries.Wallet == s.Wallet && s.Entries.Channels == s.Channels
}
