package letters

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/slot"
)

// CloseCost is what the wallet should keep to close a shard's channels, as they are now.
type CloseCost struct {
	Amount ln.Sat `cbor:"1,keyasint"`
	// Slots are those that the shard has at that Height.
	Slots  slot.Set `cbor:"2,keyasint"`
	Height int32    `cbor:"3,keyasint"`
	// Timeouts is what the windowed forwards alone need.
	Timeouts ln.Sat `cbor:"4,keyasint,omitzero"`
}

func (*CloseCost) toControl() {}

func init() { codec.Register(codec.Messages{470: &CloseCost{}}) }
