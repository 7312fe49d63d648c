package shard

import (
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
)

// Once a forward's incoming HTLC has expired, only its own channel knows whether a claim window still lets us collect it.
// So a payee's preimage that comes that late counts only if that channel says so. Nothing is stored: it is asked at each block.

// lateWord asks the incoming channel. It comes back as Wanted, or not at all.
type lateWord struct {
	In       ln.ShortID  `cbor:"1,keyasint"`
	InID     uint64      `cbor:"2,keyasint,omitzero"`
	Out      ln.ShortID  `cbor:"3,keyasint"`
	OutID    uint64      `cbor:"4,keyasint,omitzero"`
	Preimage ln.Preimage `cbor:"5,keyasint"`
	Wanted   bool        `cbor:"6,keyasint,omitzero"`
}

func (w *lateWord) Addressee(d *slot.Directory) (slot.Slot, bool) {
	if w.Wanted {
		return d.OfID(w.Out)
	}
	return d.OfID(w.In)
}

func init() { codec.Register(codec.Messages{822: &lateWord{}}) }

// lateWords is the service at both ends.
type lateWords struct{ *host }

func (s lateWords) start(r *service.Registry) { service.OnEvent(r, s.receive) }

func (s lateWords) ask(e *entry, ev *events.LateWord) {
	in := htlc.Upstream(ev.Origin)
	s.send(&lateWord{In: in.Channel, InID: in.HTLC, Out: e.Alias, OutID: ev.ID, Preimage: *ev.Preimage})
}

// send drops a letter that a machine of an earlier release might get.
func (s lateWords) send(w *lateWord) {
	if at, ok := w.Addressee(s.slots); ok && (format.Active() >= 8 || s.slots.Owner(at) == s.env.Self()) {
		s.post(s.slots.Owner(at), w)
	}
}

func (s lateWords) receive(w *lateWord) {
	if w.Wanted {
		if e := s.table.Use(w.Out); e != nil {
			channel.ConcedeLate(e.Channel, w.OutID, w.Preimage)
		}
	} else if e := s.table.Get(w.In); e != nil && channel.WithinWindow(e.Channel, w.InID) {
		answer := *w
		answer.Wanted = true
		s.send(&answer)
	}
}
