package op

import "harborlane.example/spliced/internal/base/codec"

// GetDuty asks one group for its Duty. Only a node inside an app does, so it never passes between machines.
type GetDuty struct{}

// Duty is what a group has yet to do about the chain before the node may be stopped.
type Duty struct {
	// Open names one such thing, or is empty.
	Open string `cbor:"1,keyasint,omitzero"`
	// Progress grows with each block and letter, either of which may bring a new duty.
	Progress uint64 `cbor:"2,keyasint,omitzero"`
	// AwaitsTower says that a watchtower is about to answer, whatever Open names.
	AwaitsTower bool `cbor:"3,keyasint,omitzero"`
}

func init() { codec.Register(codec.Messages{830: &GetDuty{}, 831: &Duty{}}) }
