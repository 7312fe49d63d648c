package risk

import (
	"cmp"

	"harborlane.example/spliced/internal/ln"
)

// DefaultStrangerLimit is the Limit of a node whose operator has set none.
const DefaultStrangerLimit ln.Sat = 10_000_000

// Strangers bounds what peers that the operator has not named can take by delaying a close. Limits on one channel
// cannot do that, because node ids are free. So all their HTLCs that lack a claim window share one limit, whichever
// shard they are on. The control group keeps it in a Pool, and lends each shard a part of it as a Lease.
type Strangers struct {
	// Limit is the most that those HTLCs may come to. Zero means DefaultStrangerLimit.
	Limit ln.Sat
}

// Most is the limit that is in force.
func (s *Strangers) Most() ln.Sat { return cmp.Or(s.Limit, DefaultStrangerLimit) }

// Report is a shard's word to the Pool. Each one replaces the last, so a repeated or a lost one does no harm.
type Report struct {
	// Ticket comes back in the Grant.
	Ticket uint64 `cbor:"1,keyasint,omitzero"`
	// Holds is the most that the shard will have at stake until that Grant.
	Holds ln.Msat `cbor:"2,keyasint,omitzero"`
	// Wants is the lease that it asks for, or zero.
	Wants ln.Msat `cbor:"3,keyasint,omitzero"`
	// Recounted says that it answers a Recall with Recount.
	Recounted bool `cbor:"4,keyasint,omitzero"`
}

// Grant answers a Report that wants more.
type Grant struct {
	Ticket uint64  `cbor:"1,keyasint,omitzero"`
	Lease  ln.Msat `cbor:"2,keyasint,omitzero"`
}

// Recall tells a shard to give back all that it does not use, from now until its next Grant.
type Recall struct {
	// Recount says that the Pool does not know what the shard holds, and needs a Report in any case.
	Recount bool `cbor:"1,keyasint,omitzero"`
}
