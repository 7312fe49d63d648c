package router

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/htlc"
)

// Letter is what one shard's Router says to another's.
//
//sumtype:decl
type Letter interface{ betweenRouters() }

// The letters are part, naming and these.
type (
	// offer goes to the shard of the channel that is to carry it.
	offer struct{ htlc.Offer }
	// resolution goes to the shard of an incoming HTLC.
	resolution struct {
		HTLC    htlcID
		Outcome htlc.Outcome
	}
	// result goes to the shard of one of our own payments.
	result struct {
		_       struct{} `cbor:",toarray"`
		Attempt attemptID
		Outcome htlc.Outcome
	}
	// void takes the place of an offer that has no reason left to be made.
	void struct{}
	// reversal and unclaimable go to the shard of an invoice.
	reversal    htlc.Reversal
	unclaimable htlc.Unclaimable
)

func (*offer) betweenRouters()       {}
func (*void) betweenRouters()        {}
func (*part) betweenRouters()        {}
func (*resolution) betweenRouters()  {}
func (*result) betweenRouters()      {}
func (*naming) betweenRouters()      {}
func (*reversal) betweenRouters()    {}
func (*unclaimable) betweenRouters() {}

func init() {
	codec.Register(320, &offer{}, &part{}, &resolution{}, &result{}, &naming{}, &reversal{}, &unclaimable{}, &forwardStub{}, &void{})
}

// Receive handles a letter.
func (r *Router) Receive(letter Letter) {
	switch l := letter.(type) {
	case *offer:
		r.Offer(&l.Offer)
	case *void:
	case *naming:
		r.env.Put(nameKey(l.Place), codec.Marshal(l))
	case *part:
		r.receiveIfSeeing(l)
	case *resolution:
		r.channels.Resolve(l.HTLC.Channel, l.HTLC.ID, l.Outcome)
	case *reversal:
		r.Reverse((*htlc.Reversal)(l))
	case *unclaimable:
		r.Withdraw((*htlc.Unclaimable)(l))
	case *result:
		r.attemptEnded(l.Attempt, l.Outcome)
	}
}

// Offer takes an HTLC that has waited for one of this shard's channels, in the mail or parked.
func (r *Router) Offer(o *htlc.Offer) {
	if err := r.offerHere(o); err != nil {
		r.Resolved(o.Origin, htlc.Outcome{Local: err})
	}
}
