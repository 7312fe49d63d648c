package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/lnwire"
)

// slab allocates short-lived values many at a time. None is ever reused, so they may be kept for any time.
type slab[T any] struct {
	free []T
	made int
}

// A slab grows by one for each slabGrowth values, so that a quiet node holds no spare ones.
const maxSlab, slabGrowth = 32, 256

func (s *slab[T]) new(v T) *T {
	if len(s.free) == 0 {
		s.free = make([]T, min(1+s.made/slabGrowth, maxSlab))
		s.made += len(s.free)
	}
	p := &s.free[0]
	*p, s.free = v, s.free[1:]
	return p
}

// slabs are for the messages and events of every payment.
type slabs struct {
	adds        slab[lnwire.UpdateAddShort]
	fulfils     slab[lnwire.UpdateFulfillHTLC]
	signatures  slab[lnwire.CommitmentSigned]
	txids       slab[chainhash.Hash]
	revocations slab[lnwire.RevokeAndAck]
	committed   slab[Committed]
	ended       slab[Ended]
}
