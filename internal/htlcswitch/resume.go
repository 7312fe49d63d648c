package htlcswitch

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/mail"
	"harborlane.example/spliced/internal/onion"
)

// forwardStub is all that is stored of a forward's offer while it is in the mail: the incoming HTLC, whose
// onion this shard stores anyway. Peeling that again gives the same offer.
type forwardStub htlcID

func (s *forwardStub) Walk(w *codec.Walker) {
	codec.Number(w, &s.Channel)
	codec.Number(w, &s.ID)
}

// Resume makes again the offers that an earlier leader left in the mail.
func (sw *Switch) Resume() { mail.Rederive(sw.box, sw.offersOf) }

// offersOf gives a void for an HTLC that is over. Either its offer has arrived, since it was answered, and
// the receiver skips the repeat; or the HTLC has ended on chain, and nothing must be paid for it.
func (sw *Switch) offersOf(stubs []*forwardStub) []any {
	bodies := make([]any, len(stubs))
	var htlcs []htlc.Incoming
	var places []int
	for i, stub := range stubs {
		if in, ok := sw.channels.Unanswered(stub.Channel, stub.ID); ok {
			htlcs, places = append(htlcs, in), append(places, i)
		} else {
			bodies[i] = &void{}
		}
	}
	for i, peeled := range sw.peel(htlcs) {
		id := htlcID(*stubs[places[i]])
		payload, err := onion.DecodePayload(peeled.layer.Payload)
		if err != nil || peeled.layer.Next == nil {
			// The offer may have arrived, so the HTLC cannot be failed. If it has not, the HTLC expires.
			sw.cfg.Log.Error("the onion of a forwarded HTLC is not in the store", "channel", id.Channel, "htlc", id.ID)
			bodies[places[i]] = &void{}
			continue
		}
		from := upstream{HTLC: id, Secret: peeled.layer.Secret}
		bodies[places[i]] = &offer{onward(from, &htlcs[i], peeled.layer, payload, nil)}
	}
	sw.peeled = nil
	return bodies
}
