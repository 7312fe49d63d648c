package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// GetStake asks a shard whether its channels could yet lose a part of a paid invoice.
type GetStake struct {
	Hash ln.Hash `cbor:"1,keyasint"`
}

// Stake answers it.
type Stake struct {
	AtRisk bool `cbor:"1,keyasint,omitzero"`
}

func init() { codec.Register(codec.Messages{2150: &GetStake{}, 2151: &Stake{}}) }
