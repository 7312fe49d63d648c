package ledger

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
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
	Arrival       Kind = "arrival"
	Loss          Kind = "loss"
	PossibleLoss  Kind = "possible_loss"
	Gain          Kind = "gain"
	Unknown       Kind = "unknown"

	PrunedPayments Kind = "pruned_payments"
	PrunedReceipts Kind = "pruned_receipts"
)

// LossOrGain is the kind for money that was lost, or found if that is negative.
func LossOrGain(lost ln.Msat) Kind {
	if lost < 0 {
		return Gain
	}
	return Loss
}

// Entry is one line of the books.
type Entry struct {
	At      time.Time
	Kind    Kind
	Channel ln.ShortID
	// Reference is a txid or a payment hash.
	Reference string
	// TxID is the wallet's transaction, the funding or the splice that it is part of. Hash is a Posting's.
	TxID chainhash.Hash
	Hash ln.Hash
	Sums
	// Delivered is the part of its Amount that payments to us have been booked at already.
	Delivered ln.Msat
	// PeerChange is what a Splice added to the peer's balance.
	PeerChange ln.Sat
	// Price is the part of its Amount that bought inbound capacity. It is negative for the buyer.
	Price ln.Msat
	// Forwards is how many payments a Forwarding covers, and Forwarded what they carried.
	Forwards  int64
	Forwarded ln.Msat
	// PossibleLoss is the change in what a close may have cost a stale node, beyond its known losses.
	PossibleLoss ln.Msat
	// Peer is the channel's, or a Payment's payee. Script is where money came or went on chain.
	Peer   ln.NodeID
	Script []byte
	// Key and ExternalID are those of the request or invoice behind it.
	Key, ExternalID string
}
