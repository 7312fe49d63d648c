package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// OrderChannel asks a peer what it would keep of a payment to open a channel for it, and answers with a
// ChannelOrder. A copy of it leaves the peer an order that expires unused.
type OrderChannel struct {
	Peer   ln.NodeID `cbor:"1,keyasint"`
	Token  string    `cbor:"2,keyasint"`
	Amount ln.Msat   `cbor:"3,keyasint"`
	// FeeLimit, if not zero, places the order at a fee of no more than that. The node then takes the peer's
	// channels unconfirmed for as long as the order lasts.
	FeeLimit ln.Msat `cbor:"4,keyasint"`
}

// ChannelOrder answers OrderChannel.
type ChannelOrder struct {
	Peer    ln.NodeID `cbor:"1,keyasint"`
	Fee     ln.Msat   `cbor:"2,keyasint"`
	Expires time.Time `cbor:"3,keyasint"`
	// Hint is what the invoice must name. It is zero if nothing was ordered.
	Hint ln.Hop `cbor:"4,keyasint"`
	// Reserve is the most that a new channel would keep the buyer from spending. It is zero if the seller is an older hub or another implementation.
	Reserve ln.Sat `cbor:"5,keyasint,omitzero"`
}

// Shortfall says that a forward failed for lack of capacity toward a peer.
type Shortfall struct {
	Peer ln.NodeID `cbor:"1,keyasint"`
	// Channel is an alias, or the id of an order whose channel could not be opened.
	Channel ln.ShortID `cbor:"2,keyasint"`
	Amount  ln.Msat    `cbor:"3,keyasint"`
	Reason  string     `cbor:"4,keyasint"`
	// Unreported counts the shard's others since its last Shortfall.
	Unreported int `cbor:"5,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		260: &OrderChannel{},
		261: &ChannelOrder{},
		262: &Shortfall{},
	})
}
