package recovery

import (
	"slices"

	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/money/risk"
)

// Doubts are the payments of one channel that a lost state may have taken further than the disk shows. They are stored with it.
type Doubts struct {
	// Offers were waiting, or unsigned. They are never made, and are refused only once the peer has confirmed the disk.
	Offers []*htlc.Outgoing `cbor:"4,keyasint,omitempty"`
	// Refunded are the forwards among them that have been given up, and are a loss if they were made.
	Refunded []*htlc.Outgoing `cbor:"10,keyasint,omitempty"`
	// InheritedBelow is above the id of each incoming HTLC that the disk had yet to give to the switch.
	InheritedBelow uint64 `cbor:"5,keyasint,omitzero"`
	// AbandonedBelow is above the id of each that was arriving as the node stopped. No later state forwards those.
	AbandonedBelow uint64 `cbor:"6,keyasint,omitzero"`
	// Unanswered has the incoming HTLCs that it had not answered. A later state may have, and otherwise than we do.
	Unanswered []uint64 `cbor:"7,keyasint,omitempty"`
	// Started is the last load from a disk that may be stale, and Copied the last with a sign of a restore.
	Started *Fork `cbor:"8,keyasint,omitzero"`
	Copied  *Fork `cbor:"9,keyasint,omitzero"`
}

// AddOffer takes an offer from before the start.
func (d *Doubts) AddOffer(o htlc.Outgoing) {
	o.Origin, o.Onion = htlc.ToStore(o.Origin, nil)
	d.Offers = append(d.Offers, &o)
}

// HasOffer reports whether one of the Offers has that origin.
func (d *Doubts) HasOffer(origin []byte) bool {
	return slices.ContainsFunc(d.Offers, func(o *htlc.Outgoing) bool { return htlc.SameOrigin(o.Origin, origin) })
}

// Expire gives up the forwards of a peer that has stayed away, when a close would. A payment of ours can wait.
func (d *Doubts) Expire(height int32) (refunded []*htlc.Outgoing) {
	before := len(d.Refunded)
	d.Offers = slices.DeleteFunc(d.Offers, func(o *htlc.Outgoing) bool {
		over := expired(o, height)
		if over {
			d.Refunded = append(d.Refunded, o)
		}
		return over
	})
	return d.Refunded[before:]
}

// HasExpired reports whether Expire would give any up.
func (d *Doubts) HasExpired(height int32) bool {
	return slices.ContainsFunc(d.Offers, func(o *htlc.Outgoing) bool { return expired(o, height) })
}

func expired(o *htlc.Outgoing, height int32) bool {
	return htlc.IsForward(o.Origin) && height >= risk.UnrecordedForward(o.Expiry, htlc.Slack(o.Origin)).GiveUpAt()
}

// Clear follows the peer's word that the disk is current, and returns the offers that were therefore never made.
func (d *Doubts) Clear() (unmade []*htlc.Outgoing) {
	unmade, _ = d.TakeOffers()
	d.Unanswered = nil
	return unmade
}

// TakeOffers hands all of them over.
func (d *Doubts) TakeOffers() (open, refunded []*htlc.Outgoing) {
	open, refunded, d.Offers, d.Refunded = d.Offers, d.Refunded, nil, nil
	return open, refunded
}

// Abandon takes an incoming HTLC that is not yet irrevocable, on a node that is about to stop.
func (d *Doubts) Abandon(id uint64) { d.AbandonedBelow = max(d.AbandonedBelow, id+1) }

// Rewind says that the peer will use the ids from next on again.
func (d *Doubts) Rewind(next uint64) { d.AbandonedBelow = min(d.AbandonedBelow, next) }

// Inherit takes one that was loaded before it was irrevocable. A peer's numbers are the same before and after it
// revokes, so they cannot show that a later state did not get that revocation, and forward it.
func (d *Doubts) Inherit(id uint64) {
	if !d.Abandoned(id) {
		d.InheritedBelow = max(d.InheritedBelow, id+1)
	}
}

// Inherited reports whether a lost state may have forwarded an incoming HTLC.
func (d *Doubts) Inherited(id uint64) bool { return id < d.InheritedBelow }

// Abandoned reports whether no state forwards it.
func (d *Doubts) Abandoned(id uint64) bool { return id < d.AbandonedBelow && !d.Inherited(id) }

// AddUnanswered takes an incoming HTLC that was loaded without an answer.
func (d *Doubts) AddUnanswered(id uint64) {
	if !slices.Contains(d.Unanswered, id) {
		d.Unanswered = append(d.Unanswered, id)
	}
}

// TakeUnanswered hands those over, once the disk is known to be stale.
func (d *Doubts) TakeUnanswered() (ids []uint64) {
	ids, d.Unanswered = d.Unanswered, nil
	return ids
}
