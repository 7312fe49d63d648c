package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// FindPreimages asks a shard for the preimages in its undelivered letters to some channels. It answers with Preimages.
type FindPreimages struct {
	Channels []ln.ShortID `cbor:"1,keyasint"`
}

// Effect implements Request.
func (*FindPreimages) Effect() Effect { return Looks }

// Preimages has those.
type Preimages struct {
	Found []FoundPreimage `cbor:"1,keyasint,omitempty"`
}

// FoundPreimage settles the incoming HTLC that it names.
type FoundPreimage struct {
	Channel  ln.ShortID  `cbor:"1,keyasint"`
	HTLC     uint64      `cbor:"2,keyasint,omitzero"`
	Preimage ln.Preimage `cbor:"3,keyasint"`
}

func init() { codec.Register(codec.Messages{3787: &FindPreimages{}, 3788: &Preimages{}}) }
