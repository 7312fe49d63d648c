package op

import (
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
)

// OrderChannel asks a peer what it would keep of a payment to open a channel for it, and answers with a
// ChannelOrder. A copy of it leaves the peer an order that expires unused.
type OrderChannel struct {
	Peer   ln.NodeID
	Token  string
	Amount ln.Msat
	// FeeLimit, if not zero, places the order at a fee of no more than that. The node then takes the peer's
	// channels unconfirmed for as long as the order lasts.
	FeeLimit ln.Msat
}

// ChannelOrder answers OrderChannel.
type ChannelOrder struct {
	Peer    ln.NodeID
	Fee     ln.Msat
	Expires time.Time
	// Hint is what the invoice must name. It is zero if nothing was ordered.
	Hint ln.Hop
}

// OpeningFee is what we kept of a payment to an order, once its payee has claimed the rest.
type OpeningFee struct {
	Channel ln.ShortID
	HTLC    uint64
	Hash    ln.Hash
	Amount  ln.Msat
	At      time.Time
}

// Shortfall says that a forward failed for lack of capacity toward a peer.
type Shortfall struct {
	Peer ln.NodeID
	// Channel is an alias, or the id of an order whose channel could not be opened.
	Channel ln.ShortID
	Amount  ln.Msat
	Reason  string
	// Unreported counts the shard's others since its last Shortfall.
	Unreported int
}

func init() { codec.Register(260, &OrderChannel{}, &ChannelOrder{}, &Shortfall{}) }
