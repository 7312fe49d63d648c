package record

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// RoutingPolicy is what every routing peer charges. It differs from the hub's, so that the audit notices if one is taken for the other.
var RoutingPolicy = ln.Policy{BaseFee: 500, FeePPM: 250, ExpiryDelta: 144}

// Remote is the end of a run for one public channel, and for the channel between its routing peer and its remote node.
type Remote struct {
	// Channel is the public channel's number.
	Channel int
	// Public and Beyond are what the routing peer's connections carried on the two channels.
	Public, Beyond Fulfilled
	// Near is the routing peer's end of its channel to the remote node, and Far is the other.
	Near, Far op.Channel
}

// Fulfilled adds up the HTLCs that were fulfilled on one channel of a routing peer.
type Fulfilled struct {
	// In were offered to the routing peer, and Out by it.
	In, Out ln.Msat
	// Forwards counts those in Out, and Fees is what RoutingPolicy charges for them.
	Forwards int
	Fees     ln.Msat
}
