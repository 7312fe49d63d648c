package htlcswitch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/risk"
)

// Committed takes incoming HTLCs. It must be told of each one once, in the Step that stores that it
// is irrevocably committed.
func (sw *Switch) Committed(htlcs []htlc.Incoming) {
	peeled := sw.peel(htlcs)
	defer clear(peeled)
	for i := range htlcs {
		in, layer, code := &htlcs[i], peeled[i].layer, peeled[i].code
		from := upstream{HTLC: htlcID{Channel: in.Channel, ID: in.ID}, Secret: layer.Secret}
		if code.Malformed() {
			sw.answer(from, htlc.Outcome{Malformed: uint16(code), OnionHash: sha256.Sum256(in.Onion)})
			continue
		}
		if f := sw.dispatch(from, in, &peeled[i]); f != nil {
			if layer.Next != nil {
				sw.cfg.Meter.Failed(causeOf(f), sw.env.Now())
				sw.cfg.History.Add(sw.refusedForward(in, peeled[i].payload, f))
			}
			sw.refuse(from, peeled[i].payload, *f, nil)
		}
	}
}

// peeling is what came of one onion.
type peeling struct {
	layer onion.Layer
	code  onion.Code
	// payload is nil if it could not be read.
	payload *onion.Payload
	// inner is our layer of a trampoline onion. It is nil if there is none, or if it could not be opened.
	inner *onion.Layer
}

func (p *peeling) isTrampoline() bool {
	return p.layer.Next == nil && p.payload != nil && p.payload.Trampoline != nil
}

// peel takes our layer off each onion, in one batch. The result is good until the next call.
func (sw *Switch) peel(htlcs []htlc.Incoming) []peeling {
	peeled, b := slices.Grow(sw.peeled[:0], len(htlcs))[:len(htlcs)], sw.env.Curve()
	b.Each(len(htlcs), func(i int) {
		p := &peeled[i]
		p.layer, p.code = onion.PeelPayment(b, sw.key, htlcs[i].Onion, htlcs[i].Hash[:])
		p.payload, _ = onion.DecodePayload(p.layer.Payload)
		if p.isTrampoline() {
			p.inner = sw.peelInner(*p.payload.Trampoline, &htlcs[i].Hash)
		}
	})
	sw.peeled = peeled
	return peeled
}

// dispatch passes an HTLC on, or returns why not. Only the onion decides whether it is for us: the
// hash of a forwarded HTLC is never looked up among our invoices.
func (sw *Switch) dispatch(from upstream, in *htlc.Incoming, peeled *peeling) *onion.Failure {
	layer, p := peeled.layer, peeled.payload
	if p == nil {
		return &onion.Failure{Code: onion.InvalidPayload}
	}
	if in.Inherited {
		(*lostRelays)(sw).unbook(in)
	}
	// What stands in a forward's way today need not have stopped a state that we have lost.
	doubtful := in.Inherited && layer.Next != nil && p.Channel != nil
	switch {
	case peeled.isTrampoline():
		return sw.relay(from, in, p, peeled.inner)
	case sw.unable() != nil && !doubtful:
		return new(blindFailure)
	case layer.Next == nil:
		return sw.arrive(from, in, p)
	case in.Abandoned:
		return &onion.Failure{Code: onion.TemporaryNodeFailure, Cause: onion.CauseBusy}
	case p.Channel == nil:
		return &onion.Failure{Code: onion.InvalidPayload}
	case in.Amount < p.Amount: // These two are floors. See checkPolicy.
		return &onion.Failure{Code: onion.FeeInsufficient}
	case int64(in.Expiry)-int64(p.Expiry) < risk.MinExpiryDelta:
		return &onion.Failure{Code: onion.IncorrectExpiry, Height: p.Expiry}
	case sw.blocksLeft(p.Expiry) < minOfferDelta && !doubtful:
		return &onion.Failure{Code: onion.ExpiryTooSoon}
	case sw.blocksLeft(in.Expiry) > MaxExpiry:
		return &onion.Failure{Code: onion.ExpiryTooFar}
	case p.Amount == 0:
		return &onion.Failure{Code: onion.AmountBelowMinimum}
	case *p.Channel == 0:
		return &onion.Failure{Code: onion.UnknownNextPeer}
	case doubtful:
		if preimage := sw.lost.known(in.Channel, in.Hash); preimage != nil {
			sw.repeatPreimage(from.HTLC, preimage)
			return nil
		}
		if refusal := sw.offerDoubtful(sw.onward(from, in, layer, p, nil)); refusal != nil {
			return new(failureFor(refusal, p.Amount))
		}
		return nil
	case !sw.cfg.Hub && sw.onlyLeadsBack(in.Channel, sw.aliasOf(*p.Channel)):
		return &onion.Failure{Code: onion.UnknownNextPeer}
	case in.Refuse || in.OnTrust:
		return &onion.Failure{Code: onion.TemporaryChannelFailure, Cause: refusalCause(in)}
	}
	if refusal := sw.forward(from, in, layer, p); refusal != nil {
		return new(failureFor(refusal, p.Amount))
	}
	return nil
}

// onlyLeadsBack reports whether a forward could reach no peer but the one that it came from.
// That is true of every forward through a merchant of one hub, which must not take a hub's risks unasked.
func (sw *Switch) onlyLeadsBack(in, out ln.ShortID) bool {
	if to, alias := sw.shardOfAlias(out); !alias || to != sw.env.Self() {
		return false
	}
	from, _ := sw.channels.PeerOf(in)
	if next, _ := sw.channels.PeerOf(out); next != (ln.NodeID{}) && next != from {
		return false
	}
	return !slices.ContainsFunc(sw.channels.Outlets(), func(o op.Outlet) bool { return o.Peer != from })
}

// onward is the HTLC that an incoming one asks us to offer. Its origin is made in room.
func (sw *Switch) onward(from upstream, in *htlc.Incoming, layer onion.Layer, p *onion.Payload, room []byte) htlc.Offer {
	return htlc.Offer{
		Channel: sw.aliasOf(*p.Channel), Amount: p.Amount, Hash: in.Hash, Expiry: p.Expiry, Onion: layer.Next, Quota: in.Quota,
		Origin: from.origin(room, p.Amount, in.Amount-p.Amount, in.Expiry-p.Expiry),
	}
}

// forward is offer for an HTLC that passes through.
func (sw *Switch) forward(from upstream, in *htlc.Incoming, layer onion.Layer, p *onion.Payload) *op.Error {
	o := sw.onward(from, in, layer, p, sw.draft.origin[:])
	if !in.Asked && sw.Sheds(o.Channel, o.Amount) {
		if sw.cfg.Shed != nil {
			sw.cfg.Shed(in.Channel)
		}
		return errChannelFull
	}
	to := sw.shardOfOffer(o.Channel, ln.NodeID{})
	if to == sw.env.Self() || sw.congested(to) {
		o.Origin = bytes.Clone(o.Origin)
		return sw.offer(&o)
	}
	sw.draft.offer, sw.draft.stub = offer{o}, forwardStub(from.HTLC)
	sw.box.SendDerived(to, &sw.draft.offer, &sw.draft.stub)
	return nil
}

// offer returns a refusal that is known at once. Otherwise the outcome comes through Resolved.
func (sw *Switch) offer(o *htlc.Offer) *op.Error {
	to := sw.shardOfOffer(o.Channel, o.Peer)
	switch {
	case to == sw.env.Self():
		return sw.admitOffer(o)
	case sw.congested(to) && !o.Doubtful:
		return op.Errorf(op.Busy, "too many payments are waiting for the channel's shard")
	}
	sw.draft.offer = offer{*o}
	sw.box.Send(to, &sw.draft.offer)
	return nil
}

func (sw *Switch) offerDoubtful(o htlc.Offer) *op.Error {
	o.Doubtful, o.Onion = true, nil
	return sw.offer(&o)
}

func (sw *Switch) shardOfOffer(channel ln.ShortID, peer ln.NodeID) group.Index {
	if to, ok := sw.shardOfChannel(channel, peer); ok {
		return to
	}
	return sw.shardOfPlace(channel)
}

// shardOfChannel returns false for a channel that is named by its place in the chain.
func (sw *Switch) shardOfChannel(channel ln.ShortID, peer ln.NodeID) (group.Index, bool) {
	if channel == 0 {
		return sw.shardOf(peer[:]), true
	}
	return sw.shardOfAlias(channel)
}

// admitOffer takes an offer that has just reached this shard.
func (sw *Switch) admitOffer(o *htlc.Offer) *op.Error {
	if to, alias := sw.shardOfAlias(o.Channel); alias && to != sw.env.Self() {
		return sw.offer(o) // It was mailed here by its place, and made again by a leader that has since learned its alias.
	}
	if sw.isPlace(o.Channel) {
		return sw.offerByPlace(*o)
	}
	if refusal := sw.checkPolicy(o); refusal != nil && !sw.doubtful(o) { // a lost state may have had another policy
		return refusal
	}
	return sw.offerHere(o)
}

// doubtful reports whether a state that we have lost may have made an offer.
func (sw *Switch) doubtful(o *htlc.Offer) bool {
	return o.Doubtful || o.Resumed && sw.channels.MayBeOld(o.Channel, o.Peer)
}

// offerHere takes an offer that has been admitted, now or before it was held back.
func (sw *Switch) offerHere(o *htlc.Offer) *op.Error {
	o.Doubtful = sw.doubtful(o)
	if (!sw.cfg.Forwards || sw.cfg.NoForwards && !o.Doubtful) && htlc.IsForward(o.Origin) {
		return op.Errorf(op.NotFound, "this node does not forward")
	}
	answered := o.Doubtful && sw.carrier.repeatKept(o)
	if answered {
		return nil
	}
	if err := sw.blind(); err != nil && !o.Doubtful {
		return err
	}
	// The letter may have waited out an outage, and an HTLC that is about to expire would close the channel.
	if sw.blocksLeft(o.Expiry) < minOfferDelta && !o.Doubtful {
		return op.Errorf(op.Unavailable, "the payment waited too long for its channel")
	}
	if o.Channel.IsOrder() {
		return sw.channels.HoldForOrder(*o)
	}
	refusal := sw.channels.Offer(*o)
	if o.Origin[0] == htlc.OriginForward {
		sw.countOffer(o, refusal)
	}
	if refusal == nil && o.Origin[0] == htlc.OriginForward {
		sw.offeredAt[readForward(o.Origin).htlc] = sw.env.Now()
	}
	return refusal
}

// forwardEnded takes the channel that has refused the forward, or zero.
func (sw *Switch) forwardEnded(offered *htlc.Offer, o htlc.Outcome, refuser ln.ShortID) {
	f := readForward(offered.Origin)
	sw.cfg.History.Add(endedForward(offered, &f, &o))
	switch {
	case o.Preimage != nil:
		sw.cfg.Meter.Settled(sw.offeredAt[f.htlc], sw.env.Now())
	case o.Local != nil:
		sw.cfg.Meter.Failed(o.Local.Code, sw.env.Now())
	default:
		sw.cfg.Meter.Failed(op.Rejected, sw.env.Now())
	}
	delete(sw.offeredAt, f.htlc)
	switch {
	case o.Preimage != nil:
		here := sw.slotOf(offered.Channel)
		sw.sendResolution(resolution{HTLC: f.htlc, Outcome: htlc.Outcome{Preimage: o.Preimage}, Amount: f.amount, Fee: f.fee, Voucher: sw.clearer.remit(here, f.amount+f.fee)})
		sw.cfg.Feed.Forwarded(f.amount, f.fee)
		sw.clearer.fold(here, f.fee)
	case len(f.secret) == 0, o.Local != nil && carriesUpdate(failureFor(o.Local, f.amount).Code): // only the onion names the payer's channel
		sw.sendErrand(&unsealed{HTLC: f.htlc, Amount: f.amount, Outcome: o, Terms: sw.ownTerms(refuser)})
	default:
		sw.failForward(upstream{HTLC: f.htlc, Secret: onion.Secret(f.secret)}, nil, f.amount, o, nil)
	}
}

var lostOnionHash = sha256.Sum256(htlc.LostOnion)

// failForward tells the payer how the outgoing HTLC failed. p and terms may be nil.
func (sw *Switch) failForward(from upstream, p *onion.Payload, amount ln.Msat, o htlc.Outcome, terms *htlc.Terms) {
	switch {
	case o.OnionHash == lostOnionHash:
		sw.fail(from, onion.Failure{Code: onion.TemporaryChannelFailure, Cause: onion.CauseOffline})
	case o.Local != nil:
		sw.refuse(from, p, failureFor(o.Local, amount), terms)
	case onion.Code(o.Malformed).Malformed():
		sw.fail(from, onion.Failure{Code: onion.Code(o.Malformed), OnionHash: o.OnionHash})
	case len(o.Reason) > 0:
		sw.answer(from, htlc.Outcome{Reason: onion.Wrap(from.Secret, o.Reason)})
	default:
		sw.fail(from, onion.Failure{Code: onion.TemporaryChannelFailure})
	}
}

// refuse is fail for an HTLC whose payload, unless that is nil, may have named a channel to say our terms for.
// terms are those that another shard has sent for that channel, or nil.
func (sw *Switch) refuse(from upstream, p *onion.Payload, f onion.Failure, terms *htlc.Terms) {
	if carriesUpdate(f.Code) && p != nil && p.Channel != nil {
		f.Update, f.Height = sw.updateFor(*p.Channel, cmp.Or(terms, sw.ownTerms(*p.Channel))), p.Expiry
	}
	if f.Code == onion.FeeInsufficient { // BOLT 4 wants the incoming amount here
		in, _ := sw.channels.Unanswered(from.HTLC.Channel, from.HTLC.ID)
		f.Amount = uint64(in.Amount)
	}
	sw.fail(from, f)
}

func (sw *Switch) fail(from upstream, f onion.Failure) {
	sw.answer(from, htlc.Outcome{Reason: onion.Fail(from.Secret, f)})
}

func (sw *Switch) answer(from upstream, o htlc.Outcome) {
	sw.sendResolution(resolution{HTLC: from.HTLC, Outcome: o})
}

func (sw *Switch) sendResolution(r resolution) {
	to, _ := sw.shardOfAlias(r.HTLC.Channel)
	sw.draft.resolution = r
	sw.deliver(to, &sw.draft.resolution)
}
