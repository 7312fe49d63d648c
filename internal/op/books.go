package op

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/ln"
)

// Books is what an export needs of a channel. It counts a payment from when its preimage is known.
type Books struct {
	// OpenedBy is the first funding transaction, and Opening our share of it.
	OpenedBy chainhash.Hash
	Opening  ln.Msat
	// Earned adds up the fees of the payments that were forwarded out over the channel.
	Earned ln.Msat
	// Balance is our share now or, for a closed channel, at the end.
	Balance ln.Msat
}

// Resized says that a splice has locked, whichever end asked for it.
type Resized struct {
	Channel  ln.ShortID
	Peer     ln.NodeID
	TxID     chainhash.Hash
	Capacity ln.Sat
	// Fee is what our own part of the splice paid.
	LocalDelta, RemoteDelta, Fee ln.Sat
	At                           time.Time
}

// CoinHistory is the life of one of the wallet's coins. A height is zero if no block holds that event.
type CoinHistory struct {
	OutPoint        wire.OutPoint
	Amount          ln.Sat
	Height, SpentAt int32
	SpentBy         chainhash.Hash
	// SpendFee is the fee of SpentBy, if all its inputs were the wallet's.
	SpendFee ln.Sat
}
