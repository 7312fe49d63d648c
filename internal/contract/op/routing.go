package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Routing describes a channel that is public, or has had a forwarding policy of its own.
type Routing struct {
	// Policy is the one in force. Payers are told an expiry delta that also covers any claim window.
	Policy ln.Policy `cbor:"1,keyasint"`
	// Chosen is nil if the channel follows the node's policy.
	Chosen *ln.Policy `cbor:"2,keyasint,omitzero"`
	// ChangeAt is when a change that has had to wait comes into force.
	ChangeAt time.Time `cbor:"3,keyasint,omitzero"`
	Public   bool      `cbor:"4,keyasint,omitzero"`
	// Announced is the short channel id by which the network knows the channel, or zero.
	Announced ln.ShortID `cbor:"5,keyasint,omitzero"`
	// Disabled says that we have told the network not to use it.
	Disabled bool `cbor:"6,keyasint,omitzero"`
}

// SetPolicy gives a channel a forwarding policy of its own, and answers with the Channel. A nil field keeps its value.
type SetPolicy struct {
	Channel     ln.ShortID `cbor:"1,keyasint"`
	BaseFee     *ln.Msat   `cbor:"2,keyasint,omitzero"`
	FeePPM      *uint32    `cbor:"3,keyasint,omitzero"`
	ExpiryDelta *uint16    `cbor:"4,keyasint,omitzero"`
	// Reset has the channel follow the node's policy again.
	Reset bool `cbor:"5,keyasint,omitzero"`
}

// ChannelAnnounced is the event of a new channel_announcement or channel_update of ours.
type ChannelAnnounced struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	Peer    ln.NodeID  `cbor:"2,keyasint"`
	ShortID ln.ShortID `cbor:"3,keyasint"`
	// Policy is as payers see it.
	Policy   ln.Policy `cbor:"4,keyasint"`
	Disabled bool      `cbor:"5,keyasint,omitzero"`
}

// Rebalance is the event of a splice that the node has asked for by itself, to bring its balance with a routing peer back to the target.
type Rebalance struct {
	Peer    ln.NodeID  `cbor:"1,keyasint"`
	Channel ln.ShortID `cbor:"2,keyasint"`
	// Amount is negative for a splice-out.
	Amount ln.Sat `cbor:"3,keyasint"`
	// Refusal, if not empty, says why the channel could not take the request.
	Refusal string `cbor:"4,keyasint,omitzero"`
}

// RoutingPeer is a routing peer's part of a Census.
type RoutingPeer struct {
	ID ln.NodeID `cbor:"1,keyasint"`
	// Usable counts its channels that are open, online and announced. The rest are sums over those.
	Usable     int     `cbor:"2,keyasint,omitzero"`
	HTLCs      int     `cbor:"3,keyasint,omitzero"`
	Spendable  ln.Msat `cbor:"4,keyasint,omitzero"`
	Receivable ln.Msat `cbor:"5,keyasint,omitzero"`
}

// Count adds one of its channels.
func (p *RoutingPeer) Count(c *Channel) {
	if c.Status == ChannelOpen && c.Online && c.Routing != nil && c.Routing.Announced != 0 {
		p.Usable, p.HTLCs, p.Spendable, p.Receivable = p.Usable+1, p.HTLCs+c.HTLCs, p.Spendable+c.Spendable, p.Receivable+c.Receivable
	}
}

func init() {
	codec.Register(codec.Messages{124: &SetPolicy{}, 125: &ChannelAnnounced{}, 126: &Rebalance{}})
}
