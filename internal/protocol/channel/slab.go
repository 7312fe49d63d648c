package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/sys/poison"
	"harborlane.example/spliced/internal/sys/slab"
)

// slabs are for the messages and events of every payment.
type slabs struct {
	adds        slab.Of[lnwire.UpdateAddShort]
	notices     slab.Of[lnwire.PreimageNotice]
	fulfils     slab.Of[lnwire.UpdateFulfillHTLC]
	signatures  slab.Of[lnwire.CommitmentSigned]
	txids       slab.Of[chainhash.Hash]
	revocations slab.Of[lnwire.RevokeAndAck]
	committed   spares[events.Committed]
	ended       spares[events.Ended]
}

// spares holds events that have been acted on, for the next ones.
type spares[T any] []*T

const mostSpares = 64

func (s *spares[T]) New(v T) (p *T) {
	if last := len(*s) - 1; last >= 0 {
		p, *s = (*s)[last], (*s)[:last]
	} else {
		p = new(T)
	}
	*p = v
	return p
}

func (s *spares[T]) add(p *T) {
	*p = *new(T)
	if len(*s) < mostSpares && !poison.Enabled { // Anyone who has kept it then finds it empty.
		*s = append(*s, p)
	}
}

// Recycle takes back an event that Drain has handed over. The caller may keep what its fields refer to, but not the event.
func (env *Env) Recycle(event events.Event) {
	if ev, ok := event.(*events.Committed); ok {
		env.slabs.committed.add(ev)
	} else if ev, ok := event.(*events.Ended); ok {
		env.slabs.ended.add(ev)
	}
}
