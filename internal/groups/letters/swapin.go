package letters

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/wallet"
)

// SwapIn offers a node's only shard the deposits that are to join a channel. It is sent again after each block while they are free.
type SwapIn struct {
	wallet.Sweep `cbor:"1,keyasint"`
	// Newest is the latest of the deposits that wait, and names the request.
	Newest wire.OutPoint `cbor:"2,keyasint"`
}

func (*SwapIn) toShard() {}

func init() { codec.Register(codec.Messages{439: &SwapIn{}}) }
