package op

import "harborlane.example/spliced/internal/base/ln"

// GetCensus asks one shard for its Census.
type GetCensus struct{}

// Census is what monitoring wants to know of channels and peers.
type Census struct {
	Totals `cbor:"1,keyasint"`
	// Channels counts those that are not closed. Alarmed counts those with an Alarm, closed too until they are archived.
	Channels       map[ChannelStatus]int `cbor:"2,keyasint"`
	Alarmed        int                   `cbor:"3,keyasint"`
	ConnectedPeers int                   `cbor:"4,keyasint"`
	// Height is the last block that has been read: of several shards, by all of them.
	Height int32 `cbor:"5,keyasint"`
	// StrangerStake is what counts toward the limit on strangers with no claim window.
	StrangerStake ln.Msat `cbor:"6,keyasint,omitzero"`
	// Evicted counts the open channels that are only on disk.
	Evicted int `cbor:"20,keyasint,omitzero"`
	// PayeeStake is the same for the limit on forwards to strangers that have the window.
	PayeeStake   ln.Msat       `cbor:"21,keyasint,omitzero"`
	RoutingPeers []RoutingPeer `cbor:"25,keyasint,omitempty"`
}

// NewCensus returns one that has counted nothing.
func NewCensus(height int32) *Census {
	return &Census{Height: height, Channels: map[ChannelStatus]int{ChannelOpening: 0, ChannelOpen: 0, ChannelClosing: 0, ChannelForceClosing: 0}}
}

// Count adds one channel.
func (c *Census) Count(channel *Channel) {
	c.Totals.Count(channel)
	if channel.Status != ChannelClosed {
		c.Channels[channel.Status]++
	}
	if channel.Alarm != "" {
		c.Alarmed++
	}
}

// Add adds another shard's.
func (c *Census) Add(o *Census) {
	c.Totals.Add(&o.Totals)
	for status, n := range o.Channels {
		c.Channels[status] += n
	}
	c.Alarmed += o.Alarmed
	c.RoutingPeers = append(c.RoutingPeers, o.RoutingPeers...)
	c.Evicted += o.Evicted
	c.StrangerStake += o.StrangerStake
	c.PayeeStake += o.PayeeStake
	c.ConnectedPeers += o.ConnectedPeers
	c.Height = min(c.Height, o.Height)
}
