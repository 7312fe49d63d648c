package op

import (
	"time"

	"harborlane.example/spliced/internal/ln"
)

// Observer hears of changes once they are durable, on the machine that made them. It must not block.
// An event is one of:
//
//   - *Channel, when anything changes other than by a payment
//   - *Settlement, when anything changes
//   - *Splice, *Invoice or *Payment, when its status changes
//   - *Resized, when a splice locks
//   - *Pause, when one ends
//   - *Wake, when a payment begins to wait for a peer that is offline
type Observer func(event any)

// Pause is a time in which one end of a channel took no new payments because of a splice.
type Pause struct {
	Channel    ln.ChannelID
	Peer       ln.NodeID
	Start, End time.Time
	// Settlement is zero for a standard splice.
	Settlement uint64
}

// Wake says that a payment waits for a peer to connect, and is refused if it has not by Until.
type Wake struct {
	Peer    ln.NodeID
	Channel ln.ShortID
	Hash    ln.Hash
	Amount  ln.Msat
	Until   time.Time
}
