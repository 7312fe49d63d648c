package letters

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/money/recovery"
)

// ProvedStale goes from the shard that has a proof to the control group, and from there to every shard.
type ProvedStale recovery.Proof

func (*ProvedStale) toShard()   {}
func (*ProvedStale) toControl() {}

// ToEveryOwner implements slot.Broadcast.
func (*ProvedStale) ToEveryOwner() {}

// Overridden tells the control group that a shard has gone on from disks which may lack confirmed records.
type Overridden struct{}

func (*Overridden) toControl() {}

func init() { codec.Register(codec.Messages{910: &ProvedStale{}, 2406: &Overridden{}}) }
