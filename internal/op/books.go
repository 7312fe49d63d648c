package op

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/ln"
)

// GetBooks asks a shard for its ShardBooks, or the control group for its WalletBooks.
type GetBooks struct{}

// WalletBooks is what the wallet's coins are worth in the blocks up to Height.
type WalletBooks struct {
	Height int32
	Held   ln.Sat
	// Tip is zero until a chain server has answered.
	Tip int32
}

// WalletTx is a mined transaction that spends or makes coins of the wallet.
type WalletTx struct {
	TxID            chainhash.Hash
	Height          int32
	Index           int
	At              time.Time
	Spent, Received ln.Sat
	// Parent made the first input that is not the wallet's. If there is none, Fee is known.
	Parent chainhash.Hash
	Fee    ln.Sat
	// Script is that of one of the wallet's outputs, and of its own change if there is any.
	Script []byte
	// Change says that Script is a change address, which no payer is given. The rows of format 5 do not say.
	Change bool `cbor:",omitzero"`
	// Deposits is what each address from NewAddress got, from us too. The rows of format 5 have none.
	Deposits []Paid `cbor:",omitempty"`
	// To is that of the first other output, if Fee is known.
	To []byte `cbor:",omitempty"`
	// Order, if set, is the place that it had among the unconfirmed ones.
	Order *uint64 `cbor:",omitempty"`
	// Relay is for a listing of one that is not mined.
	Relay Relay `cbor:",omitzero"`
}

// Paid is an amount that went to a script.
type Paid struct {
	Script []byte
	Amount ln.Sat
}

// ShardBooks is one moment of a shard. Forwards are those of the present hour.
type ShardBooks struct {
	Channels []ChannelBooks
	Forwards Forwards
	// Height is the last block that it has read.
	Height int32
}

// Forwards adds up the payments that one shard sent on, with success, in one hour.
type Forwards struct {
	_            struct{} `cbor:",toarray"`
	Hour         time.Time
	Count        int64
	Amount, Fees ln.Msat
}

// ChannelBooks is what an export needs of a channel.
type ChannelBooks struct {
	Channel        ln.ShortID
	Peer           ln.NodeID `cbor:",omitzero"`
	Opener, Funded bool
	Start          Start
	// Balance is our share on the locked funding. A payment counts from when its preimage is known.
	Balance ln.Msat
	// Candidates would change it.
	Candidates []Resized
	// ClosingTx, and claims on the outputs of the transactions in Claimed, pay us at Script. ClosedAt is
	// zero until they all have.
	ClosingTx chainhash.Hash
	Claimed   []chainhash.Hash
	// Lost has the splices that its disk had no record of.
	Lost     []chainhash.Hash `cbor:",omitempty"`
	Script   []byte
	ClosedAt time.Time
	// Taken is what the close gave the peer that was ours to claim. Unrecorded says that it closed in a state that the disk has lost.
	Taken      ln.Msat `cbor:",omitzero"`
	Unrecorded bool    `cbor:",omitzero"`
	// Expected is the Balance, less a penalty's offers in flight, from when a close was mined that may pay more. Formats 4 and 5 have none.
	Expected *ln.Msat `cbor:",omitempty"`
	// Closures begins at ClosedAt, and ends with the present. Formats 4 and 5 have none.
	Closures []Closure `cbor:",omitempty"`
}

// Closure is how the books of a closed channel stood from some moment on. A late preimage or claim makes another.
type Closure struct {
	_              struct{} `cbor:",toarray"`
	At             time.Time
	Height         int32
	Balance, Taken ln.Msat
	Unrecorded     bool
}

// Start is a channel's first funding, and our share of it. At is when its block was read, or else when it was signed.
type Start struct {
	_        struct{} `cbor:",toarray"`
	TxID     chainhash.Hash
	Capacity ln.Sat
	Share    ln.Msat
	At       time.Time
}

// Loss is an incoming payment that went back to the peer, although we had claimed it or its next hop was
// paid. Its Amount is negative for an outgoing one that came back, although the peer had shown the preimage.
type Loss struct {
	Channel ln.ShortID
	HTLC    uint64
	Hash    ln.Hash
	Amount  ln.Msat
	At      time.Time
}

// Resized says that a splice has locked, whichever end asked for it.
type Resized struct {
	Channel  ln.ShortID
	Peer     ln.NodeID
	TxID     chainhash.Hash
	Capacity ln.Sat
	// Fee is what our own part of the splice paid.
	LocalDelta, RemoteDelta, Fee ln.Sat
	// Sent is what it paid to an address that our request gave, or for inbound capacity. For its seller that is negative.
	Sent ln.Sat
	At   time.Time
	// Key and Script are those of our request.
	Key    string `cbor:",omitempty"`
	Script []byte `cbor:",omitempty"`
	// BookedAtLock is false in formats 4 and 5, whose exports dated a splice by its block if it touched the wallet.
	BookedAtLock bool `cbor:",omitzero"`
}
