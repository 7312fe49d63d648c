package op

import (
	"math"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Activity is how a channel has been used. Only a node that forwards keeps it.
type Activity struct {
	// Since is when the channel began, or when an upgrade began the count.
	Since UnixTime `cbor:"1,keyasint,omitzero"`
	// LastSeen is when the peer was last known to be connected.
	LastSeen UnixTime `cbor:"2,keyasint,omitzero"`
	// LastUsed is the time of the last settled payment or locked splice, or else Since.
	LastUsed UnixTime `cbor:"3,keyasint,omitzero"`
	// In has the settled forwards that came by the channel, and Out those that left by it.
	In  Volume `cbor:"4,keyasint,omitzero"`
	Out Volume `cbor:"5,keyasint,omitzero"`
	// OpenedHeight is that of the first funding's block, or zero until there is one.
	OpenedHeight int32 `cbor:"6,keyasint,omitzero"`
}

// Volume sums up settled forwards. Amount is without the Fees.
type Volume struct {
	Count  uint64  `cbor:"1,keyasint,omitzero"`
	Amount ln.Msat `cbor:"2,keyasint,omitzero"`
	Fees   ln.Msat `cbor:"3,keyasint,omitzero"`
}

// Add counts one forward.
func (v *Volume) Add(amount, fee ln.Msat) { *v = Volume{v.Count + 1, v.Amount + amount, v.Fees + fee} }

// UnixTime is in seconds, for times of which a hub keeps millions. Zero means never.
type UnixTime uint32

// Unix rounds a time down.
func Unix(t time.Time) UnixTime { return UnixTime(min(max(t.Unix(), 0), math.MaxUint32)) }

// Time is in UTC, or zero.
func (u UnixTime) Time() time.Time {
	if u == 0 {
		return time.Time{}
	}
	return time.Unix(int64(u), 0).UTC()
}
