package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/slot"
)

// GetLoad asks a hub's shard for its Load since it was last asked.
type GetLoad struct{}

// Load is how much a shard has to do.
type Load struct {
	// Channels includes those that are evicted.
	Channels int `cbor:"1,keyasint,omitzero"`
	// Busy is the time that its Steps took, out of Span.
	Busy time.Duration `cbor:"2,keyasint,omitzero"`
	Span time.Duration `cbor:"3,keyasint,omitzero"`
	// Hot is the slot of a peer that sent most of its messages, if one did.
	Hot *slot.Slot `cbor:"4,keyasint,omitzero"`
}

func init() { codec.Register(codec.Messages{801: &GetLoad{}, 802: &Load{}}) }
