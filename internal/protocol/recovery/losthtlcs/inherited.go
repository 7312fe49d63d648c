package losthtlcs

import (
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A state that we have lost may already have made a forward. Such a forward leaves the switch's path at Inherited on the payer's
// shard, or at Doubts on the payee's. It is never made again, only looked for. What stands in a forward's way
// today, such as a near expiry or a chain that is out of sight, need not have stopped that state.

// Inherited is shown each incoming HTLC that was loaded from a disk that may be old, and whose payload can be read. It takes
// the forwards among them. Such a one has failed if there is a failure or a refusal.
func (rec *Recovery) Inherited(in *htlc.Incoming, p *switchkit.Peeling) (taken bool, _ *onion.Failure, refusal *op.Error) {
	(*lostRelays)(rec).unbook(in)
	if !p.IsForward() {
		return false, nil, nil
	}
	if f := rec.host.CheckForward(in, p.Payload); f != nil {
		return true, f, nil
	}
	if preimage := rec.lost.known(in.Channel, in.Hash); preimage != nil {
		rec.repeatPreimage(switchkit.IncomingID{Channel: in.Channel, ID: in.ID}, preimage)
		return true, nil, nil
	}
	return true, nil, rec.OfferDoubtful(rec.host.Onward(in, p))
}

// OfferDoubtful has the shard of a forward's channel look for it.
func (rec *Recovery) OfferDoubtful(o htlc.Outgoing) *op.Error {
	o.Doubtful, o.Onion = true, nil
	return rec.host.Offer(&o)
}

// Doubts reports whether a state that we have lost may have made an offer that has reached the shard of its channel.
func (rec *Recovery) Doubts(o *htlc.Outgoing) bool {
	return o.Doubtful || o.Resumed && rec.channels.MayBeOld(o.Channel, o.Peer)
}

// RepeatKept answers a doubtful forward whose preimage this shard keeps, and reports whether it has.
func (rec *Recovery) RepeatKept(o *htlc.Outgoing) bool { return rec.carrier.repeatKept(o) }
