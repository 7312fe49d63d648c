package op

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Observer hears of changes once they are durable, on the machine that made them. It must not block.
// An event is one of:
//
//   - *Channel, when anything changes other than by a payment
//   - *Settlement, when anything changes
//   - *Splice, *Invoice or *Payment, when its status changes
//   - *Resized, when a splice locks
//   - *Pause, when one ends
//   - *Wake, when something begins to wait for a peer that is offline or silent
//   - *ChannelAnnounced, when a public channel has new gossip
//   - *Rebalance, when the node asks for such a splice
//   - *Shortfall, for some of the forwards that lack capacity
type Observer func(event any)

// Pause is a time in which one end of a channel took no new payments because of a splice.
type Pause struct {
	Channel    ln.ChannelID
	Peer       ln.NodeID
	Start, End time.Time
	// Settlement is zero for a standard splice.
	Settlement uint64
}

// Wake asks for a peer's app to be started, because something waits for it.
type Wake struct {
	Peer    ln.NodeID  `cbor:"1,keyasint"`
	Channel ln.ShortID `cbor:"2,keyasint"`
	// Hash and Amount are zero for a settlement.
	Hash   ln.Hash `cbor:"3,keyasint"`
	Amount ln.Msat `cbor:"4,keyasint"`
	// Until is when the waiting ends. It is zero for an HTLC, which has an Expiry instead.
	Until  time.Time  `cbor:"5,keyasint"`
	Reason WakeReason `cbor:"6,keyasint,omitzero"`
	Expiry uint32     `cbor:"7,keyasint,omitzero"`
}

// WakeReason says what waits for a peer.
type WakeReason uint8

const (
	// WakePayment is a payment that has not been signed to the peer, and is refused at Until.
	WakePayment WakeReason = iota
	// WakeHTLC is a committed payment, in either direction. It closes the channel if it expires unfinished.
	WakeHTLC
	// WakeSettlement is a settlement or its replacement, which goes ahead without the peer at Until.
	WakeSettlement
	// WakeSplice is a standard splice of ours that cannot begin, or any that the chain has decided and the peer has not,
	// or money that we owe and that needs a new channel.
	WakeSplice
	// WakeClose is a cooperative close that the peer has yet to sign.
	WakeClose
	// WakeRequest is a message in its mailbox, such as a request for an invoice, which is dropped at Until.
	WakeRequest
)

func (r WakeReason) String() string {
	return [...]string{"payment", "htlc", "settlement", "splice", "close", "request"}[r]
}
