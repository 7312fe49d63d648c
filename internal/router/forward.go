package router

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// Committed takes incoming HTLCs. It must be told of each one once, in the Step that stores that it
// is irrevocably committed.
func (r *Router) Committed(htlcs []htlc.Incoming) {
	peeled := r.peel(htlcs)
	defer clear(peeled)
	for i := range htlcs {
		in, layer, code := &htlcs[i], peeled[i].layer, peeled[i].code
		from := upstream{HTLC: htlcID{Channel: in.Channel, ID: in.ID}, Secret: layer.Secret}
		if code.Malformed() {
			r.answer(from, htlc.Outcome{Malformed: uint16(code), OnionHash: sha256.Sum256(in.Onion)})
			continue
		}
		if f := r.dispatch(from, in, layer); f != nil {
			if layer.Next != nil {
				r.cfg.Meter.Forwarded(false, time.Time{}, r.env.Now())
			}
			r.fail(from, *f)
		}
	}
}

// peeling is what came of one onion.
type peeling struct {
	layer onion.Layer
	code  onion.Code
}

// peel takes our layer off each onion, in one batch. The result is good until the next call.
func (r *Router) peel(htlcs []htlc.Incoming) []peeling {
	peeled, b := slices.Grow(r.peeled[:0], len(htlcs))[:len(htlcs)], r.env.Curve()
	b.Each(len(htlcs), func(i int) { peeled[i].layer, peeled[i].code = onion.Peel(b, r.key, htlcs[i].Onion, htlcs[i].Hash[:]) })
	r.peeled = peeled
	return peeled
}

// dispatch passes an HTLC on, or returns why not. Only the onion decides whether it is for us: the
// hash of a forwarded HTLC is never looked up among our invoices.
func (r *Router) dispatch(from upstream, in *htlc.Incoming, layer onion.Layer) *onion.Failure {
	p, err := onion.DecodePayload(layer.Payload)
	switch {
	case err != nil:
		return &onion.Failure{Code: onion.InvalidPayload}
	case r.channels.Blind() != "":
		return new(blindFailure)
	case layer.Next == nil:
		return r.arrive(from, in, p)
	case p.Channel == nil:
		return &onion.Failure{Code: onion.InvalidPayload}
	case in.Amount-p.Amount < r.cfg.Policy.Fee(p.Amount):
		return &onion.Failure{Code: onion.FeeInsufficient, Amount: uint64(in.Amount)}
	case int64(in.Expiry)-int64(p.Expiry) < int64(r.cfg.Policy.ExpiryDelta):
		return &onion.Failure{Code: onion.IncorrectExpiry, Height: p.Expiry}
	case r.blocksLeft(p.Expiry) < minOfferDelta:
		return &onion.Failure{Code: onion.ExpiryTooSoon}
	case r.blocksLeft(in.Expiry) > MaxExpiry:
		return &onion.Failure{Code: onion.ExpiryTooFar}
	case p.Amount == 0:
		return &onion.Failure{Code: onion.AmountBelowMinimum}
	case *p.Channel == 0:
		return &onion.Failure{Code: onion.UnknownNextPeer}
	case in.Refuse:
		return &onion.Failure{Code: onion.TemporaryChannelFailure, Cause: onion.CauseBusy}
	}
	if refusal := r.forward(from, in, layer, p); refusal != nil {
		return new(failureFor(refusal, p.Amount))
	}
	return nil
}

// onward is the HTLC that an incoming one asks us to offer. Its origin is appended to room.
func onward(from upstream, in *htlc.Incoming, layer onion.Layer, p *onion.Payload, room []byte) htlc.Offer {
	return htlc.Offer{
		Channel: *p.Channel, Amount: p.Amount, Hash: in.Hash, Expiry: p.Expiry, Onion: layer.Next,
		Origin: from.appendOrigin(room, p.Amount, in.Amount-p.Amount),
	}
}

// forward is offer for an HTLC that passes through.
func (r *Router) forward(from upstream, in *htlc.Incoming, layer onion.Layer, p *onion.Payload) *op.Error {
	o, to := onward(from, in, layer, p, r.draft.origin[:0]), r.shardOfOffer(*p.Channel, ln.NodeID{})
	if to == r.env.Self() || r.congested(to) {
		o.Origin = bytes.Clone(o.Origin)
		return r.offer(&o)
	}
	r.draft.offer, r.draft.stub = offer{o}, forwardStub(from.HTLC)
	r.box.SendDerived(to, &r.draft.offer, &r.draft.stub)
	return nil
}

// offer returns a refusal that is known at once. Otherwise the outcome comes through Resolved.
func (r *Router) offer(o *htlc.Offer) *op.Error {
	to := r.shardOfOffer(o.Channel, o.Peer)
	switch {
	case to == r.env.Self():
		return r.offerHere(o)
	case r.congested(to):
		return op.Errorf(op.Busy, "too many payments are waiting for the channel's shard")
	}
	r.draft.offer = offer{*o}
	r.box.Send(to, &r.draft.offer)
	return nil
}

func (r *Router) shardOfOffer(channel ln.ShortID, peer ln.NodeID) group.Index {
	if to, ok := r.shardOfChannel(channel, peer); ok {
		return to
	}
	return r.shardOfPlace(channel)
}

// shardOfChannel returns false for a channel that is named by its place in the chain.
func (r *Router) shardOfChannel(channel ln.ShortID, peer ln.NodeID) (group.Index, bool) {
	if channel == 0 {
		return r.shardOf(peer[:]), true
	}
	return r.shardOfAlias(channel)
}

func (r *Router) offerHere(o *htlc.Offer) *op.Error {
	if err := r.blind(); err != nil {
		return err
	}
	// The letter may have waited out an outage, and an HTLC that is about to expire would close the channel.
	if r.blocksLeft(o.Expiry) < minOfferDelta {
		return op.Errorf(op.Unavailable, "the payment waited too long for its channel")
	}
	if _, alias := r.shardOfAlias(o.Channel); !alias && o.Channel != 0 {
		return r.offerByPlace(*o)
	}
	refusal := r.channels.Offer(*o)
	if refusal == nil && htlc.IsForward(o.Origin) {
		r.offeredAt[incomingOf(o.Origin)] = r.env.Now()
	}
	return refusal
}

func (r *Router) forwardEnded(from upstream, amount ln.Msat, o htlc.Outcome) {
	r.cfg.Meter.Forwarded(o.Preimage != nil, r.offeredAt[from.HTLC], r.env.Now())
	delete(r.offeredAt, from.HTLC)
	switch {
	case o.Preimage != nil:
		r.answer(from, htlc.Outcome{Preimage: o.Preimage})
	case o.Local != nil:
		r.fail(from, failureFor(o.Local, amount))
	case onion.Code(o.Malformed).Malformed():
		r.fail(from, onion.Failure{Code: onion.Code(o.Malformed), OnionHash: o.OnionHash})
	case len(o.Reason) > 0:
		r.answer(from, htlc.Outcome{Reason: onion.Wrap(from.Secret, o.Reason)})
	default:
		r.fail(from, onion.Failure{Code: onion.TemporaryChannelFailure})
	}
}

func (r *Router) fail(from upstream, f onion.Failure) {
	r.answer(from, htlc.Outcome{Reason: onion.Fail(from.Secret, f)})
}

func (r *Router) answer(from upstream, o htlc.Outcome) {
	to, _ := r.shardOfAlias(from.HTLC.Channel)
	r.draft.resolution = resolution{HTLC: from.HTLC, Outcome: o}
	r.deliver(to, &r.draft.resolution)
}
