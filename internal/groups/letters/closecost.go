package letters

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/ln"
)

// CloseCost is what the wallet should keep to close a shard's channels, as they are now. It came with format 8.
type CloseCost struct {
	Amount ln.Sat `cbor:"1,keyasint"`
	// Slots are those that the shard has at that Height.
	Slots  slot.Set `cbor:"2,keyasint"`
	Height int32    `cbor:"3,keyasint"`
}

func (*CloseCost) toControl() {}

func init() { codec.Register(codec.Messages{470: &CloseCost{}}) }
