package channels

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// Once a forward's incoming HTLC has expired, only its own channel knows whether a claim window still lets us collect it.
// So a payee's preimage that comes that late counts only if that channel says so. Nothing is stored: it is asked at each block.

// latePreimage asks the incoming channel. It comes back as Wanted, or not at all.
type latePreimage struct {
	In       ln.ShortID  `cbor:"1,keyasint"`
	InID     uint64      `cbor:"2,keyasint,omitzero"`
	Out      ln.ShortID  `cbor:"3,keyasint"`
	OutID    uint64      `cbor:"4,keyasint,omitzero"`
	Preimage ln.Preimage `cbor:"5,keyasint"`
	Wanted   bool        `cbor:"6,keyasint,omitzero"`
}

func (w *latePreimage) Addressee(d *slot.Directory) (slot.Slot, bool) {
	if w.Wanted {
		return d.OfID(w.Out)
	}
	return d.OfID(w.In)
}

func init() { codec.Register(codec.Messages{822: &latePreimage{}}) }

// latePreimages is the service at both ends.
type latePreimages struct{ *Host }

func (s latePreimages) start(r *service.Registry) { service.OnEvent(r, s.receive) }

func (s latePreimages) ask(e *Channel, ev *events.LateWord) {
	in := htlc.Upstream(ev.Origin)
	s.send(&latePreimage{In: in.Channel, InID: in.HTLC, Out: e.Alias, OutID: ev.ID, Preimage: *ev.Preimage})
}

func (s latePreimages) send(w *latePreimage) {
	if at, ok := w.Addressee(s.Slots); ok {
		s.Post(s.Slots.Owner(at), w)
	}
}

func (s latePreimages) receive(w *latePreimage) {
	if w.Wanted {
		if e := s.Use(w.Out); e != nil {
			channel.ConcedeLate(e.Channel, w.OutID, w.Preimage)
		}
	} else if e := s.Get(w.In); e != nil && channel.WithinWindow(e.Channel, w.InID) {
		answer := *w
		answer.Wanted = true
		s.send(&answer)
	}
}
