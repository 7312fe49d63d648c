package htlcswitch

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// forwardStub is all that is stored of a forward's offer while it is in the mail: the incoming HTLC, whose
// onion this shard stores anyway. Peeling that again gives the same offer.
type forwardStub switchkit.IncomingID

func (*forwardStub) StandsForLetter() {}

func (s *forwardStub) Walk(w *codec.Walker) {
	codec.Number(w, &s.Channel)
	codec.Number(w, &s.ID)
}

// Resume makes again the offers that an earlier leader left in the mail.
func (sw *Switch) Resume() {
	mail.Rederive(sw.shard.Box, sw.offersOf)
	mail.Rederive(sw.shard.Box, sw.ownOffersOf)
}

// MarkResumed implements mail.Resumable.
func (o *offer) MarkResumed() { o.Resumed = true }

// offersOf gives a void for an HTLC that is over. Either its offer has arrived, since it was answered, and
// the receiver skips the repeat; or the HTLC has ended on chain, and nothing must be paid for it.
func (sw *Switch) offersOf(stubs []*forwardStub) []any {
	ids := make([]switchkit.IncomingID, len(stubs))
	for i, stub := range stubs {
		ids[i] = switchkit.IncomingID(*stub)
	}
	bodies := make([]any, len(stubs))
	for i, r := range sw.repeel(ids) {
		switch {
		case r.payload != nil:
			bodies[i] = &offer{sw.onward(r.from, &r.in, r.layer, r.payload, nil)}
		case r.lost:
			// Only the receiver knows whether the offer has arrived. If not, it refuses this one as expired.
			bodies[i] = &offer{htlc.Outgoing{Origin: r.from.Origin(nil, 0, 0, 0)}}
		default:
			bodies[i] = &void{}
		}
	}
	return bodies
}

// repeeled is an incoming HTLC that was forwarded before. If it is over, there is only its name.
type repeeled struct {
	from    switchkit.Upstream
	in      htlc.Incoming
	layer   onion.Layer
	payload *onion.Payload
	// lost says that it is not over, and that its onion cannot be read.
	lost bool
}

// repeel peels the stored onions of forwarded HTLCs, in one batch.
func (sw *Switch) repeel(ids []switchkit.IncomingID) []repeeled {
	all := make([]repeeled, len(ids))
	var htlcs []htlc.Incoming
	var places []*repeeled
	for i, id := range ids {
		all[i].from.HTLC = id
		if in, ok := sw.channels.Unanswered(id.Channel, id.ID); ok {
			htlcs, places = append(htlcs, in), append(places, &all[i])
		}
	}
	for i, peeled := range sw.shard.Peel(htlcs) {
		r := places[i]
		if peeled.Payload == nil || peeled.Layer.Next == nil {
			r.lost = true
			sw.cfg.Log.Error("the onion of a forwarded HTLC is not in the store", "channel", r.from.HTLC.Channel, "htlc", r.from.HTLC.ID)
			continue
		}
		r.from.Secret, r.in, r.layer, r.payload = peeled.Layer.Secret, htlcs[i], peeled.Layer, peeled.Payload
	}
	sw.shard.ForgetPeeled()
	return all
}

// errand is a letter to the shard of an incoming HTLC, from one that has loaded the outgoing HTLC and needs
// something that only the onion gives.
type errand interface {
	letter
	incoming() switchkit.IncomingID
	run(*Switch, *repeeled)
}

type (
	// recall asks for the onion to pass on. It changes nothing that is stored, so it may be repeated.
	recall struct {
		Channel ln.ShortID `cbor:"1,keyasint"`
		Origin  []byte     `cbor:"2,keyasint"`
	}
	// unsealed takes the place of a resolution whose failure has yet to be encrypted for the payer.
	unsealed struct {
		HTLC    switchkit.IncomingID `cbor:"1,keyasint"`
		Amount  ln.Msat              `cbor:"2,keyasint"`
		Outcome htlc.Outcome         `cbor:"3,keyasint"`
		// Terms are those of a refusing channel that has its own.
		Terms *htlc.Terms `cbor:"4,keyasint,omitzero"`
	}
	// describe asks for a forward once more, as a doubtful offer.
	describe struct {
		HTLC switchkit.IncomingID `cbor:"1,keyasint"`
	}
)

func (l *recall) incoming() switchkit.IncomingID   { return switchkit.ReadForward(l.Origin).HTLC }
func (l *unsealed) incoming() switchkit.IncomingID { return l.HTLC }
func (l *describe) incoming() switchkit.IncomingID { return l.HTLC }

func (l *recall) run(sw *Switch, r *repeeled) {
	if r.payload != nil {
		to, _ := sw.shard.ShardOfAlias(l.Channel)
		sw.shard.Deliver(to, &recalled{Channel: l.Channel, Origin: l.Origin, Onion: r.layer.Next})
	}
}

// An HTLC that is over has no secret, and sends nothing more, but its channel waits for the word.
func (l *unsealed) run(sw *Switch, r *repeeled) {
	sw.failForward(r.from, r.payload, l.Amount, l.Outcome, l.Terms)
}

func (l *describe) run(sw *Switch, r *repeeled) {
	refusal := op.Errorf(op.PeerOffline, "the payment was waiting for its channel when the node stopped")
	if r.payload != nil {
		refusal = sw.Recovery.OfferDoubtful(sw.onward(r.from, &r.in, r.layer, r.payload, nil))
	}
	if refusal != nil {
		sw.failForward(r.from, r.payload, 0, htlc.Outcome{Local: refusal}, nil)
	}
}

// Describe takes the place of Resolved for an offer that is Bare, whose terms only the incoming onion has.
func (sw *Switch) Describe(origin []byte) {
	sw.sendErrand(&describe{HTLC: switchkit.ReadForward(origin).HTLC})
}

// Recall asks for the onion of an HTLC that was loaded for one of this shard's channels.
func (sw *Switch) Recall(channel ln.ShortID, origin []byte) {
	if htlc.IsPlainForward(origin) {
		sw.sendErrand(&recall{Channel: channel, Origin: origin})
		return
	}
	l := &rebuild{Channel: channel, Origin: origin}
	sw.shard.Deliver(sw.cfg.Slots.OwnerOf(l), l)
}

func (sw *Switch) sendErrand(e errand) {
	to, _ := sw.shard.ShardOfAlias(e.incoming().Channel)
	sw.shard.Deliver(to, e)
}

// PeelAgain runs the errands that have come in. It must follow Receive, Resolved, Recall and Describe in the same Step.
func (sw *Switch) PeelAgain() {
	if len(sw.rebuilds) > 0 {
		sw.answerRebuilds()
	}
	if len(sw.errands) == 0 {
		return
	}
	errands, ids := sw.errands, make([]switchkit.IncomingID, len(sw.errands))
	sw.errands = nil
	for i, e := range errands {
		ids[i] = e.incoming()
	}
	for i, r := range sw.repeel(ids) {
		errands[i].run(sw, &r)
	}
}
