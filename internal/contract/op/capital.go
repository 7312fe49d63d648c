package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// GetCapital asks a shard for its Capital.
type GetCapital struct {
	// IdleSince is as in ListChannels.
	IdleSince UnixTime `cbor:"1,keyasint"`
}

// Capital is our balance in the open channels, and in those of them that are idle.
type Capital struct {
	Open    Holding `cbor:"1,keyasint"`
	Dormant Holding `cbor:"2,keyasint"`
}

// Holding is our balance in some channels.
type Holding struct {
	Channels int64   `cbor:"1,keyasint"`
	Local    ln.Msat `cbor:"2,keyasint"`
}

// Add adds to both sums.
func (h *Holding) Add(o Holding) { h.Channels, h.Local = h.Channels+o.Channels, h.Local+o.Local }

func init() { codec.Register(codec.Messages{3902: &GetCapital{}, 3903: &Capital{}}) }
