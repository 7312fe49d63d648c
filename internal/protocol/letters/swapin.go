package letters

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// SwapIn offers a node's only shard the deposits that are to join a channel. It is sent again after each block while they are free.
type SwapIn struct {
	wallet.Sweep `cbor:"1,keyasint"`
	// Newest is the latest of the deposits that wait, and names the request.
	Newest wire.OutPoint `cbor:"2,keyasint"`
}

func (*SwapIn) toShard() {}

// SwapInAnswer says why those deposits have joined no channel, or else that they should open one.
type SwapInAnswer struct {
	Reason   string    `cbor:"1,keyasint,omitzero"`
	OpenWith ln.NodeID `cbor:"2,keyasint,omitzero"`
}

func (*SwapInAnswer) toControl() {}

func init() { codec.Register(codec.Messages{439: &SwapIn{}, 3560: &SwapInAnswer{}}) }
