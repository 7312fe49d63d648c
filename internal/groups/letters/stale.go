package letters

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/recovery"
)

// ProvedStale goes from the shard that has a proof to the control group, and from there to every shard. It came with format 8.
type ProvedStale recovery.Proof

func (*ProvedStale) toShard()   {}
func (*ProvedStale) toControl() {}

// ToEveryOwner implements slot.Broadcast.
func (*ProvedStale) ToEveryOwner() {}

func init() { codec.Register(codec.Messages{910: &ProvedStale{}}) }
