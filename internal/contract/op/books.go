package op

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// GetBooks asks a shard for its ShardBooks, or the control group for its WalletBooks.
type GetBooks struct {
	// AsStored has a shard answer at once, however many blocks it has yet to read.
	AsStored bool `cbor:"1,keyasint,omitzero"`
}

// WalletBooks is what the wallet's coins are worth in the blocks up to Height.
type WalletBooks struct {
	Height int32  `cbor:"1,keyasint"`
	Held   ln.Sat `cbor:"2,keyasint"`
	// Tip is zero until a chain server has answered.
	Tip int32 `cbor:"3,keyasint"`
}

// ErrWalletRereads is the wallet's other answer to GetBooks.
var ErrWalletRereads = Errorf(Unavailable, "the wallet is reading its history from the chain, and has yet to reach its end")

// WalletTx is a mined transaction that spends or makes coins of the wallet.
type WalletTx struct {
	TxID     chainhash.Hash `cbor:"1,keyasint"`
	Height   int32          `cbor:"2,keyasint"`
	Index    int            `cbor:"3,keyasint"`
	At       time.Time      `cbor:"4,keyasint"`
	Spent    ln.Sat         `cbor:"5,keyasint"`
	Received ln.Sat         `cbor:"6,keyasint"`
	// Parent made the first input that is not the wallet's. If there is none, Fee is known.
	Parent chainhash.Hash `cbor:"7,keyasint"`
	Fee    ln.Sat         `cbor:"8,keyasint"`
	// Script is that of one of the wallet's outputs, and of its own change if there is any.
	Script []byte `cbor:"9,keyasint"`
	// Change says that Script is a change address, which no payer is given. The rows of format 5 do not say.
	Change bool `cbor:"10,keyasint,omitzero"`
	// Deposits is what each address from NewAddress got, from us too. The rows of format 5 have none.
	Deposits []Paid `cbor:"11,keyasint,omitempty"`
	// To is that of the first other output, if Fee is known.
	To []byte `cbor:"12,keyasint,omitempty"`
	// Order, if set, is the place that it had among the unconfirmed ones.
	Order *uint64 `cbor:"13,keyasint,omitempty"`
	// Relay is for a listing of one that is not mined.
	Relay Relay `cbor:"14,keyasint,omitzero"`
	// Swept says that it takes a script's output to a change address, as only the sweep of a channel does.
	Swept bool `cbor:"15,keyasint,omitzero"`
	// Stamp is the time in its block's header, and At when the wallet read that block. The rows of format 8 have none.
	Stamp UnixTime `cbor:"30,keyasint,omitzero"`
	// Spliced says that it spends a channel's funding and pays another script, as a splice does. The rows of format 9 do not say.
	Spliced bool `cbor:"31,keyasint,omitzero"`
}

// Paid is an amount that went to a script.
type Paid struct {
	Script []byte `cbor:"1,keyasint"`
	Amount ln.Sat `cbor:"2,keyasint"`
}

// ShardBooks is one moment of a shard. Forwards are those of the present hour.
type ShardBooks struct {
	// Channels are those that are opening, closing or have a candidate. Others is the sum of the rest's balances.
	Channels []ChannelBooks `cbor:"1,keyasint"`
	Forwards Forwards       `cbor:"2,keyasint"`
	// Height is the last block that it has read.
	Height int32     `cbor:"3,keyasint"`
	Others ln.Msat   `cbor:"4,keyasint,omitzero"`
	At     time.Time `cbor:"5,keyasint,omitzero"`
	// Unbooked is what must be added to the balances for payments that are partly paid.
	Unbooked ln.Msat `cbor:"8,keyasint,omitzero"`
	// Sent and Received count its messages to and from each shard.
	Sent      []uint64  `cbor:"6,keyasint,omitempty"`
	Received  []uint64  `cbor:"7,keyasint,omitempty"`
	Clearings Clearings `cbor:"9,keyasint,omitempty"`
}

// Clearing is the money that has entered some of a hub's slots from the others in a period, less what has left them.
// Over all slots it is zero, unless an override has lost records.
type Clearing struct {
	// Since begins the period, in Unix milliseconds. That is an era, which runs from zero or an override to the next override.
	Since uint64 `cbor:"1,keyasint,omitzero"`
	// Unmatched says that the period is an hour, and the Amount what the slots have taken in beyond what they were sent.
	Unmatched bool    `cbor:"2,keyasint,omitzero"`
	Amount    ln.Msat `cbor:"3,keyasint,omitzero"`
}

// Clearings has one for each period.
type Clearings []Clearing

// Add adds each to that of its period.
func (all *Clearings) Add(more ...Clearing) {
	for _, c := range more {
		i := slices.IndexFunc(*all, func(other Clearing) bool { return other.Since == c.Since && other.Unmatched == c.Unmatched })
		if i < 0 {
			*all = append(*all, c)
		} else {
			(*all)[i].Amount += c.Amount
		}
	}
}

// Covers reports whether a row of that date was booked before the balances were read. A row that was booked while
// the clock was behind has a second date, which is past At. Both must be covered.
func (b *ShardBooks) Covers(date time.Time) bool { return !date.After(b.At) }

// Forwards adds up the payments that one shard sent on, with success, in one hour.
type Forwards struct {
	Hour   time.Time `cbor:"1,keyasint"`
	Count  int64     `cbor:"2,keyasint"`
	Amount ln.Msat   `cbor:"3,keyasint"`
	Fees   ln.Msat   `cbor:"4,keyasint"`
}

// ChannelBooks is what an export needs of a channel.
type ChannelBooks struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	Peer    ln.NodeID  `cbor:"2,keyasint,omitzero"`
	Opener  bool       `cbor:"3,keyasint"`
	Funded  bool       `cbor:"4,keyasint"`
	Start   Start      `cbor:"5,keyasint"`
	// Balance is our share on the locked funding. A payment counts from when its preimage is known.
	Balance ln.Msat `cbor:"6,keyasint"`
	// Candidates would change it.
	Candidates []Resized `cbor:"7,keyasint"`
	// ClosingTx, and claims on the outputs of the transactions in Claimed, pay us at Script. ClosedAt is
	// zero until they all have.
	ClosingTx chainhash.Hash   `cbor:"8,keyasint"`
	Claimed   []chainhash.Hash `cbor:"9,keyasint"`
	// Lost has the splices that its disk had no record of.
	Lost     []chainhash.Hash `cbor:"10,keyasint,omitempty"`
	Script   []byte           `cbor:"11,keyasint"`
	ClosedAt time.Time        `cbor:"12,keyasint"`
	// Taken is what the close gave the peer that was ours to claim. Unrecorded says that it closed in a state that the disk has lost.
	Taken      ln.Msat `cbor:"13,keyasint,omitzero"`
	Unrecorded bool    `cbor:"14,keyasint,omitzero"`
	// Expected is the Balance, less a penalty's offers in flight, from when a close was mined that may pay more. Formats 4 and 5 have none.
	Expected *ln.Msat `cbor:"15,keyasint,omitempty"`
	// Closures begins at ClosedAt, and ends with the present. Formats 4 and 5 have none.
	Closures []Closure `cbor:"16,keyasint,omitempty"`
	// Payout, if set, is the address that the close was asked to pay, and what a mined cooperative close has paid it.
	Payout *Paid `cbor:"30,keyasint,omitzero"`
}

// Closure is how the books of a closed channel stood from some moment on. A late preimage or claim makes another.
type Closure struct {
	At         time.Time `cbor:"1,keyasint"`
	Height     int32     `cbor:"2,keyasint"`
	Balance    ln.Msat   `cbor:"3,keyasint"`
	Taken      ln.Msat   `cbor:"4,keyasint"`
	Unrecorded bool      `cbor:"5,keyasint"`
	// PossibleLoss adds up the outputs that a stale node could neither spend nor attribute.
	PossibleLoss ln.Msat `cbor:"6,keyasint,omitzero"`
}

// Start is a channel's first funding, and our share of it. At is when its block was read, or else when it was signed.
type Start struct {
	TxID     chainhash.Hash `cbor:"1,keyasint"`
	Capacity ln.Sat         `cbor:"2,keyasint"`
	Share    ln.Msat        `cbor:"3,keyasint"`
	At       time.Time      `cbor:"4,keyasint"`
	// Repaid is the part of Share that delivers payments of our invoices.
	Repaid ln.Msat `cbor:"5,keyasint,omitzero"`
}

// Opening is the ledger's row for a channel whose first funding is final.
type Opening struct {
	Channel  ln.ShortID `cbor:"1,keyasint"`
	Peer     ln.NodeID  `cbor:"2,keyasint"`
	Opener   bool       `cbor:"3,keyasint"`
	Start    Start      `cbor:"4,keyasint"`
	PostedAt time.Time  `cbor:"5,keyasint"`
}

// Loss is an incoming HTLC that has gone back to the peer, and that is lost if its next hop turns out to be paid.
type Loss struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	HTLC    uint64     `cbor:"2,keyasint"`
	Hash    ln.Hash    `cbor:"3,keyasint"`
	Amount  ln.Msat    `cbor:"4,keyasint"`
	At      time.Time  `cbor:"5,keyasint"`
}

// Resized says that a splice has locked, whichever end asked for it.
type Resized struct {
	Channel  ln.ShortID     `cbor:"1,keyasint"`
	Peer     ln.NodeID      `cbor:"2,keyasint"`
	TxID     chainhash.Hash `cbor:"3,keyasint"`
	Capacity ln.Sat         `cbor:"4,keyasint"`
	// Fee is what our own part of the splice paid.
	LocalDelta  ln.Sat `cbor:"5,keyasint"`
	RemoteDelta ln.Sat `cbor:"6,keyasint"`
	Fee         ln.Sat `cbor:"7,keyasint"`
	// Sent is what it paid to an address that our request gave, or for inbound capacity. For its seller that is negative.
	Sent ln.Sat    `cbor:"8,keyasint"`
	At   time.Time `cbor:"9,keyasint"`
	// Key and Script are those of our request.
	Key    string `cbor:"10,keyasint,omitempty"`
	Script []byte `cbor:"11,keyasint,omitempty"`
	// BookedAtLock is false in formats 4 and 5, whose exports dated a splice by its block if it touched the wallet.
	BookedAtLock bool `cbor:"12,keyasint,omitzero"`
	// Payouts are our further splice-outs in it. LocalDelta and Fee include them, and Sent does not.
	Payouts []Payout `cbor:"16,keyasint,omitzero"`
	// Pushed is the payment that it delivered from the hub to its peer. For the hub that is negative.
	Pushed ln.Sat `cbor:"20,keyasint,omitzero"`
}
