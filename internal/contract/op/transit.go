package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// A payment that crosses shards is booked on one, and reaches the other in a message. So the shards' balances add up
// to their rows only with the money of the messages in transit. An export sends every shard LogTransit, then GetBooks,
// and then GetTransit.

// LogTransit has a shard note the money of each message that it receives, until GetTransit. It answers with Done.
type LogTransit struct{}

// GetTransit asks a shard for the Transit of the Gaps that end at it.
type GetTransit struct {
	Gaps []Gap `cbor:"1,keyasint,omitempty"`
}

// Gap is a link on which two ShardBooks count different numbers of messages. Received is the greater if the receiver was read later.
type Gap struct {
	From     int    `cbor:"1,keyasint"`
	To       int    `cbor:"2,keyasint"`
	Sent     uint64 `cbor:"3,keyasint"`
	Received uint64 `cbor:"4,keyasint"`
}

// Transit is what must be added to the balances for some Gaps.
type Transit struct {
	Amount ln.Msat `cbor:"1,keyasint"`
	// Unknown says that the shard has not noted all of their messages, as when its leader has changed.
	Unknown bool `cbor:"2,keyasint,omitzero"`
	// Clearings has the part of the Amount that the senders have counted.
	Clearings Clearings `cbor:"3,keyasint,omitempty"`
}

func init() { codec.Register(codec.Messages{250: &LogTransit{}, 251: &GetTransit{}, 252: &Transit{}}) }
